package hop

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// This file computes Reed-Solomon parity. A request for "any n more" is far shorter
// than a list of blocks, and a sender that hears nothing can add parity unasked.

const (
	groupBlocks   = 128
	maxParityRows = 128
	maxSpanBlocks = 8 * groupBlocks
	// A shard is a block after its length, padded with zeros.
	shardLengthBytes = 2
)

var galoisField reedsolomon.LowLevel

// span is a run of blocks. Block i belongs to group i mod countGroups, which spreads a fade over the groups.
type span struct {
	start uint64
	count int
}

func (s span) countGroups() int { return (s.count + groupBlocks - 1) / groupBlocks }

func (s span) getEnd() uint64 { return s.start + uint64(s.count) }

// listGroup returns the numbers of a group's blocks.
func (s span) listGroup(group int) (numbers []uint64) {
	for index := group; index < s.count; index += s.countGroups() {
		numbers = append(numbers, s.start+uint64(index))
	}
	return numbers
}

// computeCoefficient returns an element of a Cauchy matrix, every square part of which is invertible.
func computeCoefficient(blockCount, row, index int) byte {
	return reedsolomon.Inv(byte((blockCount + row) ^ index))
}

// addBlocks adds a row's multiple of each block to shard, which must have room for the longest. A nil block adds nothing.
func addBlocks(shard []byte, row int, blocks [][]byte) {
	length := make([]byte, shardLengthBytes)
	for index, block := range blocks {
		coefficient := computeCoefficient(len(blocks), row, index)
		binary.BigEndian.PutUint16(length, uint16(len(block)))
		galoisField.GalMulSliceXor(coefficient, length, shard)
		galoisField.GalMulSliceXor(coefficient, block, shard[shardLengthBytes:])
	}
}

func computeShardBytes(blocks [][]byte) int {
	return shardLengthBytes + len(slices.MaxFunc(blocks, func(a, b []byte) int { return len(a) - len(b) }))
}

// computeParity returns one parity row of a group.
func computeParity(blocks [][]byte, row int) []byte {
	shard := make([]byte, computeShardBytes(blocks))
	addBlocks(shard, row, blocks)
	return shard
}

// recoverBlocks fills in the nil blocks of a group, if parity has enough distinct rows. It solves for the missing
// blocks alone: the library's decoder inverts the whole group's matrix, which costs more than decrypting the group.
func recoverBlocks(blocks [][]byte, parity []parityShard) {
	var missing []int
	for index, block := range blocks {
		if block == nil {
			missing = append(missing, index)
		}
	}
	shardBytes := len(parity[0].data)
	if len(parity) < len(missing) || shardBytes < computeShardBytes(blocks) ||
		slices.ContainsFunc(parity, func(shard parityShard) bool { return len(shard.data) != shardBytes }) {
		return
	}
	// An equation is the coefficients of the missing blocks, and then their sum.
	equations := make([][]byte, len(missing))
	for index, shard := range parity[:len(missing)] {
		for _, blockIndex := range missing {
			equations[index] = append(equations[index], computeCoefficient(len(blocks), shard.row, blockIndex))
		}
		equations[index] = append(equations[index], shard.data...)
		addBlocks(equations[index][len(missing):], shard.row, blocks)
	}
	solveEquations(equations)
	for index, equation := range equations {
		shard := equation[len(missing):]
		if end := shardLengthBytes + int(binary.BigEndian.Uint16(shard)); end <= len(shard) {
			blocks[missing[index]] = shard[shardLengthBytes:end]
		}
	}
}

// solveEquations is Gauss-Jordan elimination. A Cauchy matrix has no zero pivot.
func solveEquations(equations [][]byte) {
	for index, pivot := range equations {
		galoisField.GalMulSlice(reedsolomon.Inv(pivot[index]), pivot, pivot)
		for otherIndex, other := range equations {
			if otherIndex != index {
				galoisField.GalMulSliceXor(other[index], pivot, other)
			}
		}
	}
}
