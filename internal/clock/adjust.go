package clock

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// sourceSlewRate bounds how fast wall clocks can move cluster time: 1 ms a second.
	sourceSlewRate = 0.001
	// followerSlewRate is higher, because a follower only corrects its own measurement error.
	followerSlewRate = 0.05
	// maxSlewedError is the largest difference that counts as drift. A larger one means that cluster time was set again.
	maxSlewedError = time.Second
)

// reading is one gateway's clock minus the local monotonic time.
type reading struct {
	gateway          string
	offset, maxError time.Duration
	epoch            epochRecord
}

// readings holds the best sample of each source, sorted by offset.
type readings struct {
	wall, cluster, resumed []reading
	// hasSynchronizedPeer is set even if that peer has too few samples for a reading.
	hasSynchronizedPeer bool
}

func (c *Clock) collectReadings() readings {
	var collected readings
	if c.isSource() {
		offset := time.Duration(c.config.ReadWallClock().UnixNano()) - c.config.Loop.Now()
		collected.wall = append(collected.wall, reading{gateway: c.config.Name, offset: offset})
		if c.resumedOffset != 0 {
			collected.resumed = append(collected.resumed, reading{gateway: c.config.Name, offset: c.resumedOffset, epoch: epochRecord{c.config.PreviousState.Epoch, c.config.PreviousState.Origin}})
		}
	}
	for _, name := range c.config.ListSources() {
		samples := c.listFreshSamples(name)
		if len(samples) > 0 && samples[0].hasClusterTime {
			collected.hasSynchronizedPeer = true
		}
		if len(samples) < minSampleCount {
			continue
		}
		best := selectBestSample(samples)
		if best.hasWallTime {
			collected.wall = append(collected.wall, reading{name, best.wallOffset, best.roundTrip / 2, epochRecord{}})
		}
		if best.hasResumedTime {
			collected.resumed = append(collected.resumed, reading{name, best.resumedOffset, best.roundTrip / 2, best.epoch})
		}
		if best.hasClusterTime {
			collected.cluster = append(collected.cluster, reading{name, best.clusterOffset, best.roundTrip / 2, best.epoch})
		}
	}
	compareOffsets := func(a, b reading) int { return cmp.Compare(a.offset, b.offset) }
	slices.SortStableFunc(collected.wall, compareOffsets)
	slices.SortStableFunc(collected.cluster, compareOffsets)
	slices.SortStableFunc(collected.resumed, compareOffsets)
	return collected
}

// selectBestSample returns the latest of the samples with the shortest round trip.
func selectBestSample(samples []sample) sample {
	return slices.MinFunc(samples, func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.roundTrip, b.roundTrip), cmp.Compare(b.receivedAt, a.receivedAt))
	})
}

// getMedian returns the lower median of sorted readings.
func getMedian(sorted []reading) reading { return sorted[(len(sorted)-1)/2] }

// findMajority returns the median of the largest set of sorted readings that
// agree, and whether that set is a majority of sourceCount.
func findMajority(sorted []reading, sourceCount int) (time.Duration, bool) {
	var largest []reading
	for first := range sorted {
		end := first
		for end < len(sorted) && sorted[end].offset <= sorted[first].offset+AgreementBound {
			end++
		}
		if end-first > len(largest) {
			largest = sorted[first:end]
		}
	}
	if len(largest) <= sourceCount/2 {
		return 0, false
	}
	return getMedian(largest).offset, true
}

func (c *Clock) adjustTime() {
	collected := c.collectReadings()
	hasReference := len(collected.cluster) > 0
	if hasReference && c.Now() == 0 {
		c.startEpoch(getMedian(collected.cluster).epoch)
	}
	if c.isSource() {
		hasReference = c.adjustSourceTime(collected)
	} else if hasReference {
		c.followCorrection(collected.cluster)
		median := getMedian(collected.cluster)
		c.time.followOffset(median.offset, median.maxError)
	}
	c.followEpoch(collected.cluster)
	c.publishStatus(collected, hasReference)
}

// followCorrection steps a follower back if a majority of its sources is far behind it.
func (c *Clock) followCorrection(sorted []reading) {
	index := len(c.config.ListSources()) / 2
	if index >= len(sorted) {
		return
	}
	previous, timestamp := c.Now(), c.GetTimestamp()
	if c.time.stepBack(sorted[index].offset, sorted[index].maxError) {
		c.raiseTimestampFloor(timestamp)
		c.config.Logger.Warn("cluster time was set back", "previous_time", previous, "time", c.Now())
		if c.config.OnStepBack != nil {
			c.config.OnStepBack(fmt.Errorf("the control gateways have set cluster time back from %s to %s", previous, c.Now()))
		}
	}
}

// adjustSourceTime reports whether a majority of wall clocks agrees.
func (c *Clock) adjustSourceTime(collected readings) bool {
	majority, hasMajority := findMajority(collected.wall, len(c.config.ListSources()))
	current, isSet := c.time.readOffset()
	switch {
	case !isSet && len(collected.cluster) > 0:
		// Running peers carry cluster time across this restart, whatever the wall clocks say.
		c.time.stepForward(getMedian(collected.cluster).offset)
	case !isSet:
		if offset, isKnown := c.selectStartOffset(collected); isKnown && !collected.hasSynchronizedPeer {
			isCorrection := len(collected.resumed) > 0 || c.hasStationAhead(offset)
			newEpoch := epochRecord{fleet.BuildClockEpoch(fleet.Time(c.config.Loop.Now()+offset), isCorrection), measureOrigin(collected.resumed, offset)}
			if len(collected.resumed) == 0 {
				if isConfirmed, isPending := c.confirmPreviousEpoch(offset); isConfirmed {
					newEpoch = epochRecord{c.config.PreviousState.Epoch, c.config.PreviousState.Origin}
				} else if isPending && c.config.Loop.Now() < c.startDeadline {
					break
				}
			}
			c.startEpoch(cmp.Or(findHighestEpoch(collected.resumed, offset), newEpoch))
			c.time.stepForward(offset)
		}
	case !hasMajority:
		c.time.slewToward(current, 0)
	default:
		// A peer whose cluster time is already at the majority shows that this
		// node's monotonic clock stopped, as in a frozen virtual machine.
		for _, peer := range collected.cluster {
			if earliest := min(peer.offset-peer.maxError, majority); (peer.offset-majority).Abs() <= AgreementBound && earliest > current+AgreementBound {
				c.time.stepForward(earliest)
			}
		}
		c.time.slewToward(majority, sourceSlewRate)
	}
	return hasMajority
}

func (c *Clock) publishStatus(collected readings, hasReference bool) {
	current, isSet := c.time.readOffset()
	now := c.config.Loop.Now()
	if hasReference || !isSet {
		c.referencedAt = now
	}
	if !isSet {
		return
	}
	status := &Status{IsSynchronized: true, IsHoldover: now-c.referencedAt > sampleLifetime}
	for _, wall := range collected.wall {
		if skew := wall.offset - current; skew.Abs() > AgreementBound+wall.maxError {
			status.SkewedGateways = append(status.SkewedGateways, Skew{wall.gateway, skew.Round(time.Millisecond)})
		}
	}
	previous := c.status.Swap(status)
	if status.IsHoldover && !previous.IsHoldover {
		c.config.Logger.Warn("cluster time is in holdover: no majority of control gateways is reachable and in agreement", "skewed_gateways", status.SkewedGateways)
	} else if previous.IsHoldover && !status.IsHoldover {
		c.config.Logger.Info("cluster time left holdover")
	}
	for _, callback := range c.readyCallbacks {
		c.config.Loop.Post(callback)
	}
	c.readyCallbacks = nil
}
