package clock

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file tells which cluster times are comparable, and derives timestamps that increase across a correction.
//
// An epoch begins when the control gateways take cluster time from their wall clocks, unless a clock that kept running confirms it, and is named by that time.
// Times of different epochs say nothing about the order of events. Epochs themselves have no order either.

// timestampRateDivisor slows a timestamp that is ahead of cluster time, so that cluster time catches up with it.
const timestampRateDivisor = 1024

// State is what a gateway's clock needs from its previous process, even after a reboot.
type State struct {
	Epoch  fleet.Time        `cbor:",omitempty"`
	Origin fleet.ClockOrigin `cbor:",omitzero"`
	// TimestampFloor is an upper bound on the timestamps of earlier epochs, and TimestampLimit on those of Epoch.
	TimestampFloor, TimestampLimit fleet.Time `cbor:",omitempty"`
}

// epochRecord keeps an epoch and its origin together, so that nodes that agree on the name agree on both.
type epochRecord struct {
	name   fleet.Time
	origin fleet.ClockOrigin
}

// GetEpoch returns the epoch of cluster time, or 0 before there is one. Read it before Now.
// Gateways that started at the same time can differ by their startup skew, until their next probes.
func (c *Clock) GetEpoch() fleet.Time { return c.epoch.Load().name }

// GetOrigin returns the origin of the epoch. Read it after GetEpoch.
func (c *Clock) GetOrigin() fleet.ClockOrigin { return c.epoch.Load().origin }

// GetTimestamp returns cluster time, or a later value while that is below the timestamps of an earlier epoch. It is 0 while Now is.
func (c *Clock) GetTimestamp() fleet.Time {
	epoch, now := c.GetEpoch(), c.Now()
	if now == 0 {
		return 0
	}
	return max(now, c.getTimestampFloor().Add(now.Sub(epoch)/timestampRateDivisor))
}

// GetState returns the state whose TimestampLimit is the current timestamp. The caller adds the time until it stores the next one.
func (c *Clock) GetState() State {
	return State{Epoch: c.GetEpoch(), Origin: c.GetOrigin(), TimestampFloor: c.getTimestampFloor(), TimestampLimit: c.GetTimestamp()}
}

func (c *Clock) getTimestampFloor() fleet.Time { return fleet.Time(c.timestampFloor.Load()) }

func (c *Clock) raiseTimestampFloor(floor fleet.Time) {
	c.timestampFloor.Store(int64(max(c.getTimestampFloor(), floor)))
}

// startEpoch sets the process's first epoch, before the time is set.
func (c *Clock) startEpoch(epoch epochRecord) {
	if c.epoch.Store(&epoch); epoch.name != c.config.PreviousState.Epoch {
		c.raiseTimestampFloor(c.config.PreviousState.TimestampLimit)
	}
}

// followEpoch takes the highest epoch of the sources that have this node's time, so that all nodes agree on one.
func (c *Clock) followEpoch(cluster []reading) {
	offset, isSet := c.time.readOffset()
	epoch := findHighestEpoch(cluster, offset)
	if isSet && epoch.name != 0 && (!c.isSource() || epoch.name > c.GetEpoch()) {
		c.epoch.Store(&epoch)
	}
}

// findHighestEpoch considers the readings near offset, and returns the zero value without any.
func findHighestEpoch(candidates []reading, offset time.Duration) (epoch epochRecord) {
	for _, candidate := range candidates {
		if candidate.isNear(offset) && candidate.epoch.name > epoch.name {
			epoch = candidate.epoch
		}
	}
	return epoch
}

// measureOrigin returns the origin of a new epoch at offset, if most of the sorted resumed readings agree on the previous time.
func measureOrigin(resumed []reading, offset time.Duration) fleet.ClockOrigin {
	if _, hasMajority := findMajority(resumed, len(resumed)); !hasMajority {
		return fleet.ClockOrigin{}
	}
	previous := getMedian(resumed)
	origin := previous.epoch.origin.ResolveEpoch(previous.epoch.name)
	origin.Step += offset - previous.offset
	return origin
}
