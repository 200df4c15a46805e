package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A signature lets a sender that lacks the base find its blocks in another file, as rsync does. It is the
// block size, then a rolling hash and a CRC-32C for each whole block, all as little-endian uint32 values.
// A false match only fails the receiver's SHA-256 check.

const (
	maxSignatureBlockCount = 4096
	minSignatureBlockBytes = 256
	// rollingMultiplier is odd, so that no byte of a block is shifted out of the hash.
	rollingMultiplier = 0x9e3779b97f4a7c15
	// filterBits of a rolling hash index a table that rejects most offsets without a map lookup.
	filterBits = 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeRollingHash returns the hash's state. Its upper half is the hash.
func computeRollingHash(block []byte) (state uint64) {
	for _, value := range block {
		state = (state + uint64(value)) * rollingMultiplier
	}
	return state
}

// ComputeSignature returns at most 32 KiB for the contentBytes of content.
func ComputeSignature(content io.Reader, contentBytes int64) ([]byte, error) {
	block := make([]byte, min(max(contentBytes/maxSignatureBlockCount, minSignatureBlockBytes), windowBytes/2))
	signature := binary.LittleEndian.AppendUint32(nil, uint32(len(block)))
	for range min(contentBytes/int64(len(block)), maxSignatureBlockCount) {
		if _, err := io.ReadFull(content, block); err != nil {
			return nil, err
		}
		signature = binary.LittleEndian.AppendUint32(signature, uint32(computeRollingHash(block)>>32))
		signature = binary.LittleEndian.AppendUint32(signature, crc32.Checksum(block, castagnoliTable))
	}
	return signature, nil
}

type blockIndex struct {
	blockBytes int
	// removalFactor is the weight of a block's first byte in the rolling hash.
	removalFactor uint64
	filter        []bool
	// offsets has each block's offset in the base, by rolling hash and CRC.
	offsets map[uint32]map[uint32]int64
}

func parseSignature(signature []byte) (*blockIndex, error) {
	if len(signature)%8 != 4 || binary.LittleEndian.Uint32(signature)-minSignatureBlockBytes > windowBytes/2-minSignatureBlockBytes {
		return nil, fmt.Errorf("%w: invalid signature of %d bytes", ErrMalformed, len(signature))
	}
	index := &blockIndex{blockBytes: int(binary.LittleEndian.Uint32(signature)), removalFactor: 1, filter: make([]bool, 1<<filterBits), offsets: map[uint32]map[uint32]int64{}}
	for range index.blockBytes {
		index.removalFactor *= rollingMultiplier
	}
	var offset int64
	for entry := range slices.Chunk(signature[4:], 8) {
		hash := binary.LittleEndian.Uint32(entry)
		if index.filter[hash>>(32-filterBits)] = true; index.offsets[hash] == nil {
			index.offsets[hash] = map[uint32]int64{}
		}
		index.offsets[hash][binary.LittleEndian.Uint32(entry[4:])] = offset
		offset += int64(index.blockBytes)
	}
	return index, nil
}

// findBlock returns the first offset in target at which a block of the base starts, or len(target).
func (x *blockIndex) findBlock(target []byte) (offset int, baseOffset int64) {
	if len(target) < x.blockBytes {
		return len(target), 0
	}
	for state := computeRollingHash(target[:x.blockBytes]); ; offset++ {
		end := offset + x.blockBytes
		if x.filter[state>>(64-filterBits)] && x.offsets[uint32(state>>32)] != nil {
			if baseOffset, isFound := x.offsets[uint32(state>>32)][crc32.Checksum(target[offset:end], castagnoliTable)]; isFound {
				return offset, baseOffset
			}
		}
		if end == len(target) {
			return end, 0
		}
		state = (state - uint64(target[offset])*x.removalFactor + uint64(target[end])) * rollingMultiplier
	}
}

// encodeWindow returns a window for target. Unless isLast, it leaves a remainder that a block may start in.
func (x *blockIndex) encodeWindow(target []byte, isLast bool) (encoded window, remainder []byte) {
	var matchBytes, totalMatchBytes int
	var baseEnd int64
	addEntry := func(literals []byte, seekBytes int64) {
		encoded.control = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(encoded.control, uint64(matchBytes)), uint64(len(literals))), seekBytes)
		encoded.literals, totalMatchBytes, matchBytes = append(encoded.literals, literals...), totalMatchBytes+matchBytes, 0
	}
	for offset, baseOffset := x.findBlock(target); offset < len(target); offset, baseOffset = x.findBlock(target) {
		if offset > 0 || baseOffset != baseEnd {
			addEntry(target[:offset], baseOffset-baseEnd)
		}
		matchBytes, baseEnd, target = matchBytes+x.blockBytes, baseOffset+int64(x.blockBytes), target[offset+x.blockBytes:]
	}
	literalBytes := len(target)
	if !isLast {
		literalBytes = max(literalBytes-x.blockBytes, 0)
	}
	addEntry(target[:literalBytes], 0)
	encoded.differences = make([]byte, totalMatchBytes)
	return encoded, target[literalBytes:]
}

// EncodeFromSignature is Encode for a base of which only a result of ComputeSignature is known.
func EncodeFromSignature(output Compressor, signature []byte, target io.Reader) error {
	index, err := parseSignature(signature)
	if err == nil {
		_, err = output.Write([]byte{0}) // no section spans
	}
	var buffer bytes.Buffer
	for isLast := false; err == nil && !isLast; {
		if _, err := buffer.ReadFrom(io.LimitReader(target, int64(windowBytes-buffer.Len()))); err != nil {
			return err
		}
		isLast = buffer.Len() < windowBytes
		encoded, remainder := index.encodeWindow(buffer.Bytes(), isLast)
		buffer.Next(buffer.Len() - len(remainder))
		err = encoded.writeSections(output)
	}
	return err
}
