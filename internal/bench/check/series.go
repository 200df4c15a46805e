package check

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

type sample struct {
	time  float64
	value int64
}

// series is a step function of time that starts at 0. Its samples are sorted by time.
type series []sample

func (s series) sortByTime() {
	slices.SortFunc(s, func(a, b sample) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.value, b.value)) })
}

// normalizeCounter sorts the samples of a counter, and makes them non-decreasing.
func (s series) normalizeCounter() {
	s.sortByTime()
	for i := 1; i < len(s); i++ {
		s[i].value = max(s[i].value, s[i-1].value)
	}
}

// accumulateDeltas turns unsorted changes into their running sum.
func (s series) accumulateDeltas() {
	s.sortByTime()
	for i := 1; i < len(s); i++ {
		s[i].value += s[i-1].value
	}
}

// countUntil returns the number of samples at or before time.
func (s series) countUntil(time float64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].time > time })
}

func (s series) getValueAt(time float64) int64 { return s[:s.countUntil(time)].getLastValue() }

func (s series) computeGrowth(window interval) int64 {
	return s.getValueAt(window.end) - s.getValueAt(window.start)
}

func (s series) getLastValue() int64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].value
}

// findTime returns when a non-decreasing series reached value, or never.
func (s series) findTime(value int64) float64 {
	index := sort.Search(len(s), func(i int) bool { return s[i].value >= value })
	if index == len(s) {
		return never
	}
	return s[index].time
}

func (s series) findPeak() sample {
	var peak sample
	for _, next := range s {
		if next.value > peak.value {
			peak = next
		}
	}
	return peak
}

// iterateChanges yields each sample with its difference from the previous one.
func (s series) iterateChanges() iter.Seq2[sample, int64] {
	return func(yield func(sample, int64) bool) {
		for i, next := range s {
			if !yield(next, next.value-s[:i].getLastValue()) {
				return
			}
		}
	}
}

// iterateGaps yields the parts into which the samples' times divide windows.
func (s series) iterateGaps(windows intervalSet) iter.Seq[interval] {
	return func(yield func(interval) bool) {
		for _, window := range windows {
			for _, next := range s[s.countUntil(window.start):s.countUntil(window.end)] {
				if !yield(interval{window.start, next.time}) {
					return
				}
				window.start = next.time
			}
			if !yield(window) {
				return
			}
		}
	}
}
