package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/station"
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

func TestUplinkOnlyUploadContinuesAfterTheRemovalOfAnOverlappingContact(t *testing.T) {
	second := pass{"gs-2", 24, 54, uplinkBPS, 0, 10, defaultLoss}
	for seed := range uint64(3) {
		f := newFixture(t, seed, earlierPass, pass{"gs-1", 12, 42, uplinkBPS, 0, 10, defaultLoss}, second)
		f.runUntil(4)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 6e6)
		f.runUntil(26 + float64(seed))
		f.plan = newFixture(t, seed, earlierPass, pass{"gs-1", 12, 13, uplinkBPS, 0, 10, 0}, second).plan // The contact IDs follow the indexes.
		f.runUntil(55)
		f.assertRange(fmt.Sprintf("seed %d: durable bytes", seed), f.countDurableBytes(upload), 6e6, 6e6)
	}
}

func TestUplinkOnlyPassContinuesABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		applied         conditions
		start, deadline float64
		byteCount       uint64
		// laterBytes are saved during the second pass.
		laterBytes uint64
	}{
		"large upload":               {defaultConditions, 24, 10_000, 6.5e6, 0},
		"large upload, live":         {conditionsWithoutStaging, 40, 10_000, 7e6, 0},
		"deadline before LOS":        {defaultConditions, 24, 46, 5e6, 0},
		"upload that is still saved": {defaultConditions, 24, 10_000, 5e6, 1.5e6},
	} {
		f := newFixtureWithConditions(t, 1, test.applied, earlierPass,
			pass{"gs-1", 12, 26, uplinkBPS, 0, 10, 0}, pass{"gs-2", test.start, test.start + 30, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 9000, 9100))
		f.runUntil(11)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, test.byteCount)
		f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) {
			if stream.StageableUntil = toTime(test.deadline); test.laterBytes == 0 {
				stream.Report.End = custody.EndFIN
			}
		})
		f.runUntil(30)
		f.groundStore.AppendBytes(upload, test.laterBytes)
		f.runUntil(min(test.start+31, test.deadline))
		expectedBytes := float64(test.byteCount + test.laterBytes)
		f.assertRange(name+": durable bytes", f.countDurableBytes(upload), expectedBytes, expectedBytes)
	}
}

func TestUplinkOnlyHandoverLeavesAirtimeForLaterTraffic(t *testing.T) {
	for name, test := range map[string]struct {
		applied conditions
		start   float64
	}{
		"overlap":   {defaultConditions, 26},
		"handover":  {defaultConditions, 28},
		"gap, live": {conditionsWithoutStaging, 40},
	} {
		f := newFixtureWithConditions(t, 1, test.applied, earlierPass,
			pass{"gs-1", 12, 28, uplinkBPS, 0, 10, 0}, pass{"gs-2", test.start, test.start + 24, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 9000, 9100))
		f.runUntil(11)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 4e6)
		f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) {
			stream.StageableUntil, stream.Report.End = toTime(10_000), custody.EndFIN
		})
		f.runUntil(test.start + 4)
		later := f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 2.5e6)
		f.runUntil(test.start + 25)
		f.assertRange(name+": durable bytes", f.countDurableBytes(upload)+f.countDurableBytes(later), 6.5e6, 6.5e6)
	}
}

func TestLiveUploadContinuesInTheNextUplinkOnlyPass(t *testing.T) {
	f := newFixtureWithConditions(t, 1, conditionsWithoutStaging, earlierPass,
		pass{"gs-1", 12, 112, 256_000, 0, 10, 0}, pass{"gs-2", 130, 330, 256_000, 0, 10, 0}, buildPass("gs-1", 9000, 9100))
	f.runUntil(11)
	upload := f.openLiveStream(1, 7e6, 10_000)
	f.runUntil(331)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 7e6, 7e6)
}
