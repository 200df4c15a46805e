package leader

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// One closedWord covers the 64 even numbers among 1<<closedWordShift.
	closedWordShift = 7
	// maxClosedWordCount covers 2^24 consecutive streams in 4 MiB.
	maxClosedWordCount = 1 << 18
)

// ClosedSet holds the numbers of closed streams that the ground opened. It never loses a member:
// at its capacity, it evicts its lowest word, and contains every number up to that word's from then on.
type ClosedSet struct {
	// words is sorted by index, and has none below minIndex.
	words    []closedWord
	minIndex uint64
}

type closedWord struct{ index, bits uint64 }

func (s *ClosedSet) findWord(number uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.words, number>>closedWordShift, func(word closedWord, index uint64) int { return cmp.Compare(word.index, index) })
}

func getClosedBit(number uint64) uint64 { return 1 << (number >> 1 % 64) }

func (s *ClosedSet) ContainsNumber(number uint64) bool {
	if (fleet.StreamID{Number: number}).IsFromSpace() {
		return false
	}
	position, isFound := s.findWord(number)
	return number>>closedWordShift < s.minIndex || isFound && s.words[position].bits&getClosedBit(number) != 0
}

// AddNumber ignores a payload's stream, which no report can create on board.
func (s *ClosedSet) AddNumber(number uint64) {
	if (fleet.StreamID{Number: number}).IsFromSpace() || s.ContainsNumber(number) {
		return
	}
	position, isFound := s.findWord(number)
	if !isFound {
		s.words = slices.Insert(s.words, position, closedWord{index: number >> closedWordShift})
	}
	if s.words[position].bits |= getClosedBit(number); len(s.words) > maxClosedWordCount {
		s.minIndex, s.words = s.words[0].index+1, s.words[1:]
	}
}
