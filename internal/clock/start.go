package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file selects the time with which control gateways start when none of them has cluster time.

// startTimeout is how long they wait for the last sources and stations, unless wall clocks and resumed times agree.
const startTimeout = 5 * time.Second

// minStartTime keeps cluster time far from 0 if the wall clocks are unset. Custody takes small times for durations.
const minStartTime = fleet.Time(1_500_000_000 * time.Second)

// startTime sets the time from the clocks that have kept running: the gateways' boot clocks, or else the stations.
// Only without those does it take the wall clocks. If those all contradict the time, they give a new UTC offset.
func (c *Clock) startTime(collected readings) {
	sourceCount, now := len(c.config.ListSources()), c.config.Loop.Now()
	if len(collected.wall) <= sourceCount/2 || collected.hasSynchronizedPeer {
		c.startDeadline = 0
		return
	}
	c.startDeadline = cmp.Or(c.startDeadline, now+startTimeout)
	wall, hasWall := findMajority(collected.wall, sourceCount)
	offset, utcOffset := wall-collected.stored.UTCOffset, collected.stored.UTCOffset
	kept, isKept := c.findKeptOffset(collected, offset, hasWall)
	isFirstStart := collected.stored.Time == 0 && !isKept
	isIncomplete := len(collected.wall) < sourceCount || collected.hasSilentStation
	switch {
	case hasWall && (isFirstStart || isKept && kept.isNear(offset)):
	case isIncomplete && now < c.startDeadline:
		return
	case isKept:
		offset = kept.offset
	case !hasWall:
		return
	}
	offset = max(offset, time.Duration(max(collected.stored.Time, minStartTime))-now)
	if hasWall && !slices.ContainsFunc(collected.wall, func(other reading) bool { return other.isNear(offset + utcOffset) }) {
		utcOffset = wall - offset
	}
	c.setIntendedUTCOffset(utcOffset)
	c.time.stepForward(offset)
}

// findKeptOffset prefers the gateways' boot clocks, unless both the stations and the wall clocks show that those have stopped.
func (c *Clock) findKeptOffset(collected readings, wallOffset time.Duration, hasWall bool) (kept reading, isKept bool) {
	station, hasStation := c.findStationMajority(collected)
	if len(collected.resumed) == 0 {
		return station, hasStation
	}
	kept = collected.resumed[len(collected.resumed)/2]
	if hasStation && hasWall && station.isNear(wallOffset) && station.offset > kept.offset {
		return station, true
	}
	return kept, true
}

func (r reading) isNear(offset time.Duration) bool {
	return (r.offset - offset).Abs() <= maxSlewedError+r.maxError
}
