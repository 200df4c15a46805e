package plan

import (
	"slices"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// FindVolumeWindow returns a time, at or after from, from which the plan carries bytes to a spacecraft within
// duration, or 0 if it has none. It tries from, and each window that starts or ends with an interval.
func (p *Plan) FindVolumeWindow(spacecraft string, from fleet.Time, duration time.Duration, bytes uint64) fleet.Time {
	intervals, starts, volumesBefore := slices.Collect(p.iterateIntervals(spacecraft, from)), []fleet.Time{from}, []float64{0}
	for index, current := range intervals {
		starts = append(starts, current.Start, max(current.End.Add(-duration), from))
		volumesBefore = append(volumesBefore, volumesBefore[index]+current.getVolume())
	}
	sumVolumeUntil := func(end fleet.Time) float64 {
		index := sort.Search(len(intervals), func(index int) bool { return intervals[index].End > end })
		if index == len(intervals) || end <= intervals[index].Start {
			return volumesBefore[index]
		}
		return volumesBefore[index] + intervals[index].getByteRate()*end.Sub(intervals[index].Start).Seconds()
	}
	slices.Sort(starts)
	for _, start := range starts {
		if sumVolumeUntil(start.Add(duration))-sumVolumeUntil(start) >= float64(bytes) {
			return start
		}
	}
	return 0
}
