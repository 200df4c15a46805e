package chunk

import (
	"slices"
	"sort"
)

const MaxReceiptRanges = 1024

// NumberRange is the segment numbers from start up to, but not including, end.
type NumberRange struct{ Start, End uint64 }

// RangeSet holds the numbers of the received segments, highest first.
type RangeSet []NumberRange

// ContainsNumber reports whether the segment was received.
func (s RangeSet) ContainsNumber(number uint64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].Start <= number })
	return index < len(s) && number < s[index].End
}

// AddNumber takes a number that is not in the set. Forgetting the lowest range costs only a retransmission.
func (s RangeSet) AddNumber(number uint64) RangeSet {
	index := 0
	for index < len(s) && s[index].Start > number {
		index++
	}
	if index < len(s) && s[index].End == number {
		s[index].End++
	} else {
		s = slices.Insert(s, index, NumberRange{number, number + 1})
	}
	if index > 0 && s[index-1].Start == number+1 {
		s[index-1].Start = s[index].Start
		s = slices.Delete(s, index, index+1)
	}
	return s[:min(len(s), MaxReceiptRanges)]
}
