package image

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/mikelolasagasti/xz"
)

// This file reverses a chain of xz filters of which package xz lacks one. The ARM64 and RISC-V algorithms are those of XZ Embedded (0BSD).

const (
	deltaFilterID = 0x03
	arm64FilterID = 0x0a
	riscvFilterID = 0x0b
	lzma2FilterID = 0x21
)

// filterReader reverses one filter of one block.
type filterReader struct {
	input io.Reader
	// decode converts the start of data, which is at position, and returns its length. The rest needs more input.
	decode   func(data []byte, position uint32) int
	position uint32
	// The first decodedBytes of pending are converted.
	pending      []byte
	decodedBytes int
	err          error
}

// newFilterReader returns input for LZMA2.
func newFilterReader(input io.Reader, filterID uint64, properties []byte) io.Reader {
	r := &filterReader{input: input}
	if len(properties) == 4 {
		r.position = binary.LittleEndian.Uint32(properties)
	}
	switch {
	case filterID == deltaFilterID && len(properties) == 1:
		r.decode = newDeltaDecoder(uint32(properties[0]) + 1)
	case filterID == arm64FilterID:
		r.decode = decodeARM64
	case filterID == riscvFilterID:
		r.decode = decodeRISCV
	case filterID == lzma2FilterID:
		return input
	default:
		return newLibraryFilterReader(input, byte(filterID), properties)
	}
	return r
}

func (r *filterReader) Read(buffer []byte) (byteCount int, _ error) {
	for r.decodedBytes == 0 && len(buffer) > 0 {
		if r.err != nil {
			return 0, r.err
		}
		byteCount, r.err = r.input.Read(buffer)
		r.pending = append(r.pending, buffer[:byteCount]...)
		if r.decodedBytes = r.decode(r.pending, r.position); r.err != nil {
			r.decodedBytes = len(r.pending) // The last bytes of a block are no instruction.
		}
		r.position += uint32(r.decodedBytes)
	}
	byteCount = copy(buffer, r.pending[:r.decodedBytes])
	r.pending, r.decodedBytes = r.pending[byteCount:], r.decodedBytes-byteCount
	return byteCount, nil
}

func newDeltaDecoder(distance uint32) func([]byte, uint32) int {
	var history [256]byte
	return func(data []byte, position uint32) int {
		for index := range data {
			data[index] += history[byte(position-distance)]
			history[byte(position)] = data[index]
			position++
		}
		return len(data)
	}
}

func decodeARM64(data []byte, position uint32) (index int) {
	for ; index+4 <= len(data); index += 4 {
		instruction, programCounter := binary.LittleEndian.Uint32(data[index:]), position+uint32(index)
		address := instruction>>29&3 | instruction>>3&0x1ffffc
		if instruction>>26 == 0x25 { // BL
			instruction = 0x94000000 | (instruction-programCounter>>2)&0x03ffffff
		} else if instruction&0x9f000000 == 0x90000000 && (address+0x020000)&0x1c0000 == 0 { // ADRP within 512 MiB
			address -= programCounter >> 12
			instruction = instruction&0x9000001f | address&3<<29 | address&0x03fffc<<3 | -(address&0x020000)&0xe00000
		}
		binary.LittleEndian.PutUint32(data[index:], instruction)
	}
	return index
}

func decodeRISCV(data []byte, position uint32) (index int) {
	for index+8 <= len(data) {
		index += decodeRISCVInstruction(data[index:], position+uint32(index))
	}
	return index
}

// decodeRISCVInstruction needs 8 bytes of data, and returns how many it has consumed.
func decodeRISCVInstruction(data []byte, programCounter uint32) int {
	const auipcOpcode = 0x17
	first, second := binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])
	switch {
	case first&0x0dff == 0xef: // JAL to x1 or x5
		address := (uint32(data[1])&0xf0<<13 | uint32(data[2])<<9 | uint32(data[3])<<1) - programCounter
		data[1] = data[1]&0x0f | byte(address>>8&0xf0)
		data[2] = byte(address>>16&0x0f | address>>7&0x10 | address<<4&0xe0)
		data[3] = byte(address>>4&0x7f | address>>13&0x80)
		return 4
	case first&0x7f != auipcOpcode:
		return 2
	case first&0xe80 != 0: // AUIPC to neither x0 nor x2
		if (first<<8^(second-3))&0xf8003 != 0 {
			return 6
		}
		first, second = auipcOpcode|2<<7|second<<12, first&0xfffff000+second>>20
	case (first-0x3117)<<18 >= first>>27&0x1d:
		return 4
	default: // An encoded pair of AUIPC and the instruction that uses its register
		address := binary.BigEndian.Uint32(data[4:]) - programCounter
		first, second = auipcOpcode|first>>27<<7|(address+0x800)&0xfffff000, first>>12|address<<20
	}
	binary.LittleEndian.PutUint32(data, first)
	binary.LittleEndian.PutUint32(data[4:], second)
	return 8
}

// uncompressedBlock wraps input in uncompressed LZMA2 chunks. err is the error of input.
type uncompressedBlock struct {
	input   io.Reader
	pending bytes.Buffer
	err     error
}

func (b *uncompressedBlock) Read(buffer []byte) (byteCount int, _ error) {
	const chunkType, maxChunkBytes = 1, 64 << 10
	for b.pending.Len() == 0 && b.err == nil && len(buffer) > 0 {
		if byteCount, b.err = b.input.Read(buffer[:min(len(buffer), maxChunkBytes)]); byteCount > 0 {
			b.pending.Write(binary.BigEndian.AppendUint16([]byte{chunkType}, uint16(byteCount-1)))
			b.pending.Write(buffer[:byteCount])
		}
		if b.err != nil {
			b.pending.WriteByte(0)
		}
	}
	return b.pending.Read(buffer)
}

// libraryFilterReader has package xz reverse a filter, in a stream of one block without an index.
type libraryFilterReader struct {
	block   uncompressedBlock
	decoder *xz.Reader
}

func newLibraryFilterReader(input io.Reader, filterID byte, properties []byte) io.Reader {
	const hasTwoFilters, dictionaryOf64KiB = 1, 8
	appendCheck := func(data []byte) []byte { return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)) }
	header := slices.Concat([]byte{0, hasTwoFilters, filterID, byte(len(properties))}, properties, []byte{lzma2FilterID, 1, dictionaryOf64KiB})
	header = append(header, make([]byte, -len(header)&3)...)
	header[0] = byte(len(header) / 4)
	r := &libraryFilterReader{block: uncompressedBlock{input: input}}
	r.block.pending.Write(slices.Concat([]byte("\xfd7zXZ\x00"), appendCheck([]byte{0, 0}), appendCheck(header)))
	r.decoder, _ = xz.NewReader(&r.block, 0) // Read repeats an error of the header.
	return r
}

func (r *libraryFilterReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.decoder.Read(buffer)
	if err != nil && r.block.err != nil {
		err = r.block.err
	}
	return byteCount, err
}
