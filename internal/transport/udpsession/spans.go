package udpsession

import (
	"slices"
	"sort"
)

// span is the packet numbers or stream offsets from start up to, but not including, end.
type span struct{ start, end uint64 }

// spanSet is sorted. Its spans are not empty, and neither overlap nor touch.
type spanSet []span

// findIndex returns the index of the first span that ends at or after value.
func (s spanSet) findIndex(value uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end >= value })
}

func (s *spanSet) addSpan(added span) {
	if added.start >= added.end {
		return
	}
	if last := len(*s) - 1; last >= 0 && (*s)[last].end == added.start {
		(*s)[last].end = added.end
		return
	}
	first := s.findIndex(added.start)
	last := first
	for ; last < len(*s) && (*s)[last].start <= added.end; last++ {
		added = span{min(added.start, (*s)[last].start), max(added.end, (*s)[last].end)}
	}
	*s = slices.Replace(*s, first, last, added)
}

// findGap returns the first part of within that is not in the set. It is empty, at within.end, if there is none.
func (s spanSet) findGap(within span) span {
	index := s.findIndex(within.start)
	if index < len(s) && s[index].start <= within.start {
		within.start = min(s[index].end, within.end)
		index++
	}
	if index < len(s) {
		within.end = min(within.end, s[index].start)
	}
	return within
}

func (s *spanSet) removeBelow(value uint64) {
	if *s = (*s)[s.findIndex(value+1):]; len(*s) > 0 {
		(*s)[0].start = max((*s)[0].start, value)
	}
}
