package linkdriver

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/station"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const recorderName = "gs-1-recorder"

// addRecorder gives gs-1 a recorder.
func (f *fixture) addRecorder() *recorder.Core {
	records := f.registry.Records
	records.Recorders = []fleet.Recorder{{Name: recorderName, Stations: []string{"gs-1"}}}
	f.registry = fleet.NewRegistry(records)
	f.memory.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		if protocol == transport.ProtocolRecording {
			return 200 * time.Microsecond, true
		}
		return f.routeMessage(from, to, protocol, message)
	}
	nodeLoop, network := f.addNode(recorderName, fleet.RoleRecorder)
	core, err := recorder.NewCore(recorder.CoreConfig{Name: recorderName, Loop: nodeLoop, Network: network, Clock: f, Control: f, FS: vfs.NewMemory(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		f.t.Fatal(err)
	}
	return core
}

func (f *fixture) cutOffSite() {
	f.cutBackhaul("gs-1")
	f.cutBackhaul(recorderName)
}

func TestSiteThatIsCutOffLongBeforeAOSRecordsItsPass(t *testing.T) {
	t.Parallel()
	const passBytes = 10 * downlinkBPS / 8 * (1 - defaultLoss)
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 400, 410))
	f.addRecorder()
	f.runUntil(10)
	f.restartStation(station.CoreConfig{Name: "gs-1"}) // It loses its permits, and is sent them again.
	f.runUntil(80)
	f.cutOffSite()
	f.addBacklog(f.spaceStore, 3, 1e9)
	f.uplinkTotals = channel.Totals{}
	f.runUntil(420)
	f.assertRange("uplink bytes of the station's receipts", float64(f.uplinkTotals.TransmittedBytes), 1e3, 1e6)
	f.assertRange("bytes on the ground before the backhaul returns", float64(f.groundStore.ReceivedBytes), 0, 0)
	clear(f.backhauls)
	f.runUntil(440)
	f.assertRange("radio yield", float64(f.groundStore.ReceivedBytes)/passBytes, 0.95, 1)
}

func TestOperatorsLimitOfAutonomyAppliesToReservedPermits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 200, 205))
	f.addRecorder()
	f.restartStation(station.CoreConfig{Name: "gs-1", MaxAutonomy: time.Minute})
	f.runUntil(70)
	f.cutOffSite()
	f.addBacklog(f.spaceStore, 1, 1e9)
	f.uplinkTotals = channel.Totals{}
	f.runUntil(210)
	f.assertRange("uplink bytes of the second pass", float64(f.uplinkTotals.TransmittedBytes), 0, 0)
}

func TestP2RecorderTakesNothingAfterLOS(t *testing.T) {
	t.Parallel()
	for _, paused := range []string{"gs-1", recorderName} {
		f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 15))
		core := f.addRecorder()
		f.runUntil(5)
		f.cutOffSite()
		f.addBacklog(f.spaceStore, 1, 1e9)
		f.runUntil(14.5)
		f.loops[paused].Pause()
		f.runUntil(17)
		recordedBytes := float64(core.Store.Counters.ReceivedBytes)
		f.loops[paused].Resume()
		f.runUntil(20)
		f.assertRange("bytes recorded in the pass", recordedBytes, 20e6, 30e6)
		f.assertRange("bytes recorded after the pause of "+paused, float64(core.Store.Counters.ReceivedBytes)-recordedBytes, 0, 0)
	}
}

func TestSilentRecorderDelaysNoCommandAndIsBypassed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 40))
	f.addRecorder()
	f.runUntil(5)
	f.addBacklog(f.spaceStore, 3, 1e9)
	f.runUntil(15)
	f.loops[recorderName].Pause()
	f.runUntil(15.5)
	f.assertRange("delay of a reply", f.measureArrival(f.groundStore, f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 200)), 0, 0.4)
	_, downlink := f.measureGoodput(25, 35)
	f.assertRange("downlink utilization without the recorder", downlink/downlinkBPS, 0.9, 1.1)
}

func TestSlowPassDoesNotRepeatWhatAFastOneRecordedJustBeforeLOS(t *testing.T) {
	t.Parallel()
	const slowBPS = 8e6
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 11.5, uplinkBPS, 200e6, 60, 0}, pass{"gs-1", 15, 25, uplinkBPS, slowBPS, 10, 0})
	f.backhauls[recorderName] = transport.Conditions{RateBytesPerSecond: 1.5e6}
	f.addRecorder()
	f.runUntil(5)
	for range 50 {
		f.spaceStore.UpdateStream(f.openStream(f.spaceStore, 1, fleet.PriorityBulk, 1e6), func(stream *linktest.Stream) { stream.IsForInbox, stream.Report.End = true, custody.EndFIN })
	}
	f.runUntil(60)
	var carriedBytes int
	for _, record := range f.records[slices.IndexFunc(f.records, func(record channel.Record) bool { return record.Downlink.TransmittedBytes > 1e6 }):] {
		carriedBytes += record.Downlink.TransmittedBytes - record.Downlink.LostBytes
	}
	f.assertRange("unique share of the carried bytes", float64(f.groundStore.ReceivedBytes)/float64(carriedBytes), 0.979, 1)
}

func TestRepairsOfADistantFastPassDoNotStopItsCredit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 12, uplinkBPS, 1.6e9, 60, defaultLoss})
	core := f.addRecorder()
	f.runUntil(5)
	f.cutOffSite()
	f.addBacklog(f.spaceStore, 3, 1e9)
	f.runUntil(14)
	f.assertRange("recorded share", float64(core.Store.Counters.ReceivedBytes)/(2*1.6e9/8), 0.8, 1)
}

func TestGigabitPassLosesLittleAirtimeAtItsEnds(t *testing.T) {
	t.Parallel()
	const rateBPS, seconds = 1e9, 1.5
	f := newFixture(t, 0, earlierPass, pass{"gs-1", 10, 10 + seconds, uplinkBPS, rateBPS, 45, defaultLoss})
	core := f.addRecorder()
	f.runUntil(5)
	f.cutOffSite()
	f.addBacklog(f.spaceStore, 3, 1e9)
	f.runUntil(13)
	f.assertRange("lost seconds", seconds-float64(core.Store.Counters.ReceivedBytes)/(rateBPS/8*(1-defaultLoss)*0.986), 0, 0.22)
}
