package clock

import (
	"slices"
	"time"
)

// This file keeps the epoch across a reboot of all control gateways, if the stations' clocks show that cluster time has not stepped.
// A station only confirms or contradicts the time of the wall clocks, and never supplies one.

// listWitnesses returns the stations that can confirm the previous epoch. It is empty once the time is set.
func (c *Clock) listWitnesses() []string {
	if c.config.ListStations == nil || c.config.PreviousState.Epoch == 0 || c.resumedOffset != 0 || c.Now() != 0 || !c.isSource() {
		return nil
	}
	return c.config.ListStations()
}

// hasStationAhead reports whether a station's clock shows that cluster time steps back to offset.
// One station suffices, because a correction only makes the shards distrust connect locks.
func (c *Clock) hasStationAhead(offset time.Duration) bool {
	return slices.ContainsFunc(c.listWitnesses(), func(name string) bool {
		return slices.ContainsFunc(c.listFreshSamples(name), func(reply sample) bool {
			return reply.hasClusterTime && reply.clusterOffset > offset+maxSlewedError+reply.roundTrip/2
		})
	})
}

// confirmPreviousEpoch reports whether a majority of the stations has the previous epoch at offset, and none has another time or epoch.
// isPending says that further replies can still confirm it.
func (c *Clock) confirmPreviousEpoch(offset time.Duration) (isConfirmed, isPending bool) {
	stations, confirmedCount, silentCount := c.listWitnesses(), 0, 0
	for _, name := range stations {
		samples := c.listFreshSamples(name)
		if len(samples) < minSampleCount {
			silentCount++
			continue
		}
		best := selectBestSample(samples)
		if !best.hasClusterTime {
			continue
		}
		step, maxError := (offset - best.clusterOffset).Abs(), best.roundTrip/2
		if best.epoch.name != c.config.PreviousState.Epoch || step > AgreementBound+maxError {
			return false, false
		}
		if step+maxError <= maxSlewedError {
			confirmedCount++
		}
	}
	isConfirmed = confirmedCount > len(stations)/2
	return isConfirmed, !isConfirmed && confirmedCount+silentCount > len(stations)/2
}
