package linkdriver

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestCommandDoesNotWaitForLostPacketsOfTheStagedBacklog(t *testing.T) {
	t.Parallel()
	const backhaulDelay = 300 * time.Millisecond
	f := newFixtureWithConditions(t, 1, conditions{backhaulDelay: backhaulDelay, burstFrames: 1}, pass{"gs-1", 5, 400, uplinkBPS, downlinkBPS, 10, 0})
	f.backhauls["gs-1"] = transport.Conditions{Loss: 0.004}
	f.runUntil(10)
	f.addBacklog(f.groundStore, 3, 100e6)
	var delays []float64
	for index := range 20 {
		f.runUntil(12 + 1.5*float64(index))
		delays = append(delays, f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 4, fleet.PriorityExpedited, 200))-backhaulDelay.Seconds())
	}
	slices.Sort(delays)
	f.assertRange("90th percentile of the delay beyond the backhaul's", delays[18], 0, 0.15)
}
