package clock

import (
	"slices"
	"time"
)

// This file selects the time with which control gateways start when none of them has cluster time.

// startTimeout is how long they wait for the last sources, unless wall clocks and resumed times agree.
const startTimeout = 5 * time.Second

// selectStartOffset prefers the resumed time of a majority. Wall clocks replace it
// only if a majority of them agrees and none confirms it, as after an operator's correction.
func (c *Clock) selectStartOffset(collected readings) (offset time.Duration, isKnown bool) {
	sourceCount, now := len(c.config.ListSources()), c.config.Loop.Now()
	if len(collected.wall) <= sourceCount/2 {
		c.startDeadline = 0
		return 0, false
	}
	if c.startDeadline == 0 {
		c.startDeadline = now + startTimeout
	}
	wall, hasWall := findMajority(collected.wall, sourceCount)
	resumed, hasResumed := findMajority(collected.resumed, sourceCount)
	switch {
	case hasWall && !slices.ContainsFunc(collected.resumed, func(other reading) bool { return !other.isNear(wall) }):
		return wall, true
	case len(collected.wall) < sourceCount && now < c.startDeadline:
		return 0, false
	case hasResumed && (!hasWall || slices.ContainsFunc(collected.wall, func(other reading) bool { return other.isNear(resumed) })):
		return resumed, true
	}
	return wall, hasWall
}

func (r reading) isNear(offset time.Duration) bool {
	return (r.offset - offset).Abs() <= maxSlewedError+r.maxError
}
