package segment

import (
	"cmp"
	"slices"
)

// RangeSet is sorted by stream and start, and its ranges neither overlap nor touch.
type RangeSet []Range

// NewRangeSet sorts and joins ranges in place, and drops the empty ones.
func NewRangeSet(ranges []Range) RangeSet {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Start, b.Start)) })
	set := ranges[:0]
	for _, next := range ranges {
		if last := len(set) - 1; last >= 0 && set[last].Stream == next.Stream && next.Start <= set[last].End {
			set[last].End = max(set[last].End, next.End)
		} else if next.Start < next.End {
			set = append(set, next)
		}
	}
	return set
}

// AppendMissing appends the parts of expected that the set lacks.
func (s RangeSet) AppendMissing(missing []Range, expected Range) []Range {
	index, _ := slices.BinarySearchFunc(s, expected, func(held, target Range) int {
		return cmp.Or(cmp.Compare(held.Stream, target.Stream), cmp.Compare(held.End, target.Start))
	})
	for ; index < len(s) && s[index].Stream == expected.Stream && s[index].Start < expected.End; index++ {
		if expected.Start < s[index].Start {
			missing = append(missing, Range{Stream: expected.Stream, Start: expected.Start, End: s[index].Start})
		}
		expected.Start = s[index].End
	}
	if expected.Start < expected.End {
		missing = append(missing, expected)
	}
	return missing
}
