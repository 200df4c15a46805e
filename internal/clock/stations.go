package clock

import (
	"slices"
)

// This file reads the stations' clocks, which keep cluster time while all control gateways reboot or are frozen.
// They supply it only at such a start. To a running gateway they can only confirm the wall clocks.

// listProbedStations is empty while the time is set and not behind the wall clocks.
func (c *Clock) listProbedStations() []string {
	if c.config.ListStations == nil || !c.isSource() || c.Now() != 0 && !c.isBehindWallClocks {
		return nil
	}
	return c.config.ListStations()
}

// findStationMajority returns a reading that a majority of all stations confirms.
func (c *Clock) findStationMajority(collected readings) (reading, bool) {
	if len(collected.stations) == 0 {
		return reading{}, false
	}
	median := getMedian(collected.stations)
	agreeing := slices.DeleteFunc(slices.Clone(collected.stations), func(other reading) bool { return !other.isNear(median.offset) })
	return median, len(agreeing) > len(c.listProbedStations())/2
}
