package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/station"
)

func TestUplinkOnlyUploadContinuesInANewSpool(t *testing.T) {
	buildUplink := func(stationName string, start, end float64) pass {
		return pass{stationName, start, end, uplinkBPS, 0, 10, defaultLoss}
	}
	for name, passes := range map[string][]pass{
		"handover":             {earlierPass, buildUplink("gs-1", 12, 42), buildUplink("gs-2", 42, 72)},
		"overlapping handover": {earlierPass, buildUplink("gs-1", 12, 42), buildUplink("gs-2", 39, 72)},
		"extension":            {earlierPass, buildUplink("gs-1", 12, 50)},
		"restart":              {earlierPass, buildUplink("gs-1", 12, 72)},
	} {
		for seed := range uint64(3) {
			f := newFixture(t, seed, passes...)
			f.runUntil(4)
			upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 9e6)
			f.openStream(f.groundStore, 1, fleet.PriorityBulk, 1e9)
			f.runUntil(40 + float64(seed))
			switch name {
			case "extension":
				f.plan = newFixture(t, seed, earlierPass, buildUplink("gs-1", 12, 72)).plan
			case "restart":
				f.restartStation(station.CoreConfig{Name: "gs-1"})
			}
			f.runUntil(73)
			f.assertRange(fmt.Sprintf("%s, seed %d: durable bytes", name, seed), f.countDurableBytes(upload), 9e6, 9e6)
		}
	}
}

func TestRestartedUplinkOnlyStationRepeatsSkippedBytesWhenIdle(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 72, uplinkBPS, 0, 10, 0})
	f.addFade("gs-1", 14, 20)
	f.runUntil(4)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 4e6)
	f.runUntil(28)
	f.restartStation(station.CoreConfig{Name: "gs-1"})
	f.runUntil(73)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 4e6, 4e6)
}
