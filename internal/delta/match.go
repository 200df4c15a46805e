package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	shortKeyBytes = 8
	longKeyBytes  = 32
	// A longer base is indexed at every stride-th offset.
	maxIndexedCount = 1 << 24
	maxChainLength  = 24
	// Equal blocks of this length are skipped without a search.
	blockBytes    = 128
	maxMatchBytes = 512
	// A new alignment must match this many more bytes than the current one.
	minGainBytes = 10
	// Unmatched input is searched at growing steps. A prime step meets every stride.
	maxStepBytes   = 61
	hashMultiplier = 0x9e3779b97f4a7c15
)

// matchIndex finds exact matches in a base. Its tables hold offset/stride + 1, or 0 for none.
type matchIndex struct {
	base                         []byte
	stride, hashShift            int
	shortHeads, longHeads, chain []uint32
}

func newMatchIndex(base []byte) *matchIndex {
	stride := len(base)/maxIndexedCount + 1
	hashBits := bits.Len(uint(len(base) / stride))
	index := &matchIndex{
		base: base, stride: stride, hashShift: 64 - hashBits,
		shortHeads: make([]uint32, 1<<hashBits), longHeads: make([]uint32, 1<<hashBits), chain: make([]uint32, len(base)/stride+2),
	}
	for offset, entry := 0, uint32(1); offset+longKeyBytes <= len(base); offset, entry = offset+stride, entry+1 {
		shortHash, longHash := index.hashKeys(base[offset:])
		index.chain[entry], index.shortHeads[shortHash], index.longHeads[longHash] = index.shortHeads[shortHash], entry, entry
	}
	return index
}

func (m *matchIndex) hashKeys(data []byte) (shortHash, longHash uint64) {
	shortHash = binary.LittleEndian.Uint64(data) * hashMultiplier
	longHash = shortHash
	for offset := shortKeyBytes; offset < longKeyBytes; offset += shortKeyBytes {
		longHash = (bits.RotateLeft64(longHash, 31) ^ binary.LittleEndian.Uint64(data[offset:])) * hashMultiplier
	}
	return shortHash >> m.hashShift, longHash >> m.hashShift
}

// findMatch returns the longest match that it finds for the start of data.
func (m *matchIndex) findMatch(data []byte) (baseOffset, length int) {
	if len(data) < longKeyBytes {
		return 0, 0
	}
	data = data[:min(len(data), maxMatchBytes)]
	compareEntry := func(entry uint32) {
		offset, count := int(entry-1)*m.stride, 0
		for candidate := m.base[offset:]; count < len(data) && count < len(candidate) && candidate[count] == data[count]; {
			count++
		}
		if count > length {
			baseOffset, length = offset, count
		}
	}
	shortHash, longHash := m.hashKeys(data)
	if entry := m.longHeads[longHash]; entry != 0 {
		compareEntry(entry)
	}
	for entry, depth := m.shortHeads[shortHash], 0; entry != 0 && depth < maxChainLength && length < len(data); entry, depth = m.chain[entry], depth+1 {
		compareEntry(entry)
	}
	return baseOffset, length
}

// alignment pairs target[offset] with base[offset+shift].
type alignment struct {
	base, target []byte
	shift        int
}

// scoreByte returns 1 if the bytes at offset are equal, and otherwise 0.
func (a *alignment) scoreByte(offset int) int {
	if baseOffset := offset + a.shift; uint(baseOffset) < uint(len(a.base)) && a.base[baseOffset] == a.target[offset] {
		return 1
	}
	return 0
}

func (a *alignment) isBlockEqual(offset int) bool {
	baseOffset := offset + a.shift
	return offset+blockBytes <= len(a.target) && uint(baseOffset) < uint(len(a.base)) && bytes.HasPrefix(a.base[baseOffset:], a.target[offset:offset+blockBytes])
}

// extendMatch returns the length, from start in direction 1 or -1, at which equal bytes most exceed unequal ones.
func (a *alignment) extendMatch(start, direction, maxLength int) (bestLength int) {
	for length, score, bestScore := 0, 0, 0; length < maxLength && len(a.base) > 0; length++ {
		if score += 2*a.scoreByte(start+direction*length) - 1; score > bestScore {
			bestScore, bestLength = score, length+1
		}
	}
	return bestLength
}

type window struct{ control, literals, differences []byte }

func (w *window) encodeTarget(index *matchIndex, target []byte) {
	current, start := alignment{base: index.base, target: target}, 0
	for offset, missCount := 0, 0; offset < len(target); {
		if current.isBlockEqual(offset) {
			offset, missCount = offset+blockBytes, 0
			continue
		}
		baseOffset, length := index.findMatch(target[offset:])
		if length < shortKeyBytes {
			missCount++
			offset += min(1+missCount/512, maxStepBytes)
			continue
		}
		missCount = 0
		equalCount, equalPrefixBytes := 0, 0
		for position := range length {
			if equalCount += current.scoreByte(offset + position); equalCount > position {
				equalPrefixBytes++
			}
		}
		if length-equalCount < minGainBytes {
			offset += max(1, equalPrefixBytes)
			continue
		}
		next := alignment{index.base, target, baseOffset - offset}
		start = w.appendEntry(current, next, start, offset)
		current, offset = next, offset+length
	}
	w.appendEntry(current, alignment{target: target, shift: current.shift}, start, len(target))
}

// appendEntry encodes target[start:end] as a match under current, then literals.
// It leaves the suffix that fits next, and returns that suffix's offset.
func (w *window) appendEntry(current, next alignment, start, end int) (nextStart int) {
	matchEnd, nextStart := start+current.extendMatch(start, 1, end-start), end-next.extendMatch(end-1, -1, end-start)
	if matchEnd > nextStart {
		for offset, score, bestScore := nextStart, 0, 0; offset < matchEnd; offset++ {
			if score += current.scoreByte(offset) - next.scoreByte(offset); score > bestScore {
				bestScore, nextStart = score, offset+1
			}
		}
		matchEnd = nextStart
	}
	for offset := start; offset < matchEnd; offset++ {
		w.differences = append(w.differences, current.target[offset]-current.base[offset+current.shift])
	}
	w.literals = append(w.literals, current.target[matchEnd:nextStart]...)
	w.control = binary.AppendUvarint(binary.AppendUvarint(w.control, uint64(matchEnd-start)), uint64(nextStart-matchEnd))
	w.control = binary.AppendVarint(w.control, int64(nextStart+next.shift-matchEnd-current.shift))
	return nextStart
}
