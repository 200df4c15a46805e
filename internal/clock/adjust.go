package clock

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// sourceSlewRate bounds how fast wall clocks can move cluster time: 1 ms a second.
	sourceSlewRate = 0.001
	// followerSlewRate is higher, because a follower only corrects its own measurement error.
	followerSlewRate = 0.05
	// maxSlewedError is the largest difference that counts as drift. A larger one means that a clock was set or has stopped.
	maxSlewedError = time.Second
)

// reading is one gateway's clock minus the local monotonic time.
type reading struct {
	gateway          string
	offset, maxError time.Duration
}

// readings holds the best sample of each source, sorted by offset.
type readings struct {
	wall, cluster, resumed, stations []reading
	// stored is that of a source with cluster time, or else the latest.
	stored           storedState
	hasSilentStation bool
	// hasSynchronizedPeer is set even if that peer has too few samples for a reading.
	hasSynchronizedPeer bool
}

func (c *Clock) collectReadings() readings {
	collected := readings{stored: c.getStoredState()}
	if c.isSource() {
		offset := time.Duration(c.config.ReadWallClock().UnixNano()) - c.config.Loop.Now()
		collected.wall = append(collected.wall, reading{gateway: c.config.Name, offset: offset})
		if c.resumedOffset != 0 {
			collected.resumed = append(collected.resumed, reading{gateway: c.config.Name, offset: c.resumedOffset})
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
			collected.wall = append(collected.wall, reading{name, best.wallOffset, best.roundTrip / 2})
		}
		if best.hasResumedTime {
			collected.resumed = append(collected.resumed, reading{name, best.resumedOffset, best.roundTrip / 2})
		}
		if best.hasClusterTime || len(collected.cluster) == 0 && best.stored.Time > collected.stored.Time {
			collected.stored = best.stored
		}
		if best.hasClusterTime {
			collected.cluster = append(collected.cluster, reading{name, best.clusterOffset, best.roundTrip / 2})
		}
	}
	for _, name := range c.listProbedStations() {
		if samples := c.listFreshSamples(name); len(samples) < minSampleCount {
			collected.hasSilentStation = true
		} else if best := selectBestSample(samples); best.hasClusterTime {
			collected.stations = append(collected.stations, reading{name, best.clusterOffset, best.roundTrip / 2})
		}
	}
	for _, list := range [][]reading{collected.wall, collected.cluster, collected.resumed, collected.stations} {
		slices.SortStableFunc(list, func(a, b reading) int { return cmp.Compare(a.offset, b.offset) })
	}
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
	if c.isSource() {
		hasReference = c.adjustSourceTime(collected)
	} else if hasReference {
		c.followRestart(collected)
		median := getMedian(collected.cluster)
		c.time.followOffset(median.offset, median.maxError)
	}
	c.publishStatus(collected, hasReference)
}

// followRestart steps a follower back if a majority of its sources is far behind it. If their wall clocks confirm
// the follower's time, the sources were frozen, and step forward instead.
func (c *Clock) followRestart(collected readings) {
	sourceCount := len(c.config.ListSources())
	current, _ := c.time.readOffset()
	wall, hasWall := findMajority(collected.wall, sourceCount)
	if sourceCount/2 >= len(collected.cluster) || hasWall && (wall-collected.stored.UTCOffset-current).Abs() <= maxSlewedError {
		return
	}
	previous, majority := c.Now(), collected.cluster[sourceCount/2]
	if c.time.stepBack(majority.offset, majority.maxError) {
		c.config.Logger.Warn("cluster time was set back", "previous_time", previous, "time", c.Now())
		if c.config.OnStepBack != nil {
			c.config.OnStepBack(fmt.Errorf("the control gateways have set cluster time back from %s to %s", previous, c.Now()))
		}
	}
}

// adjustSourceTime reports whether a majority of wall clocks agrees.
func (c *Clock) adjustSourceTime(collected readings) bool {
	wall, hasMajority := findMajority(collected.wall, len(c.config.ListSources()))
	current, isSet := c.time.readOffset()
	if isSet {
		c.isCorrecting.Store(hasMajority && c.requestCorrection(wall-current))
	}
	switch {
	case !isSet && len(collected.cluster) > 0:
		// Running peers carry cluster time across this restart, whatever the wall clocks say.
		c.setIntendedUTCOffset(collected.stored.UTCOffset)
		c.time.stepForward(getMedian(collected.cluster).offset)
	case !isSet:
		c.startTime(collected)
	case !hasMajority || c.isCorrecting.Load():
		c.time.slewToward(current, 0)
	default:
		c.followWallClocks(collected, wall-c.config.GetUTCOffset())
	}
	return hasMajority
}

// followWallClocks slews toward the offset target. It steps forward if a peer or most stations are already there,
// which shows that this node's monotonic clock has stopped, as in a frozen virtual machine.
func (c *Clock) followWallClocks(collected readings, target time.Duration) {
	current, _ := c.time.readOffset()
	witnesses := slices.DeleteFunc(slices.Clone(collected.cluster), func(peer reading) bool { return (peer.offset - target).Abs() > AgreementBound })
	if station, hasStation := c.findStationMajority(collected); hasStation && station.isNear(target) {
		witnesses = append(witnesses, station)
	}
	for _, witness := range witnesses {
		if earliest := min(witness.offset-witness.maxError, target); earliest > current+AgreementBound {
			c.time.stepForward(earliest)
		}
	}
	c.isBehindWallClocks = target > current+maxSlewedError
	c.time.slewToward(target, sourceSlewRate)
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
		if skew := wall.offset - current - c.config.GetUTCOffset(); skew.Abs() > AgreementBound+wall.maxError {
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
