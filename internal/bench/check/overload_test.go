package check

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

const heavyCustomer, lightCustomer = "heavy", "light"

// startWriter connects a push that writes 100 bytes writesPerSecond times a second, from 120 s to 180 s. The drain delivers it.
func (f *fixture) startWriter(customer string, writesPerSecond int64) *rowFixture {
	row := f.startRow(history.KindPush, 60*100*writesPerSecond, 120).setCustomer(customer).connectClient(120)
	row.WriteBytes, row.RateBPS = 100, 800*writesPerSecond
	return row.deliverBytes(210, 211)
}

// acknowledgeWrites adds an ACK each second of window, which covers the writes that are delay seconds old.
func (r *rowFixture) acknowledgeWrites(window interval, delay float64) *rowFixture {
	for time := window.start; time <= window.end; time++ {
		r.addObservation(history.TypeAcknowledged, time+delay, min(r.Bytes, int64(time-120)*r.RateBPS/8+100))
	}
	return r
}

func (r *rowFixture) pauseWrites(window interval) *rowFixture {
	r.acknowledgeWrites(interval{120, window.start}, 0).addObservation(history.TypeZeroWindow, window.start, 0)
	return r.addObservation(history.TypeWindowOpen, window.end, 0).acknowledgeWrites(interval{window.end, 180}, 0)
}

func (r *rowFixture) reportOverload(time float64) {
	event := r.reportEvent(kindRefused, time+1, 0).getLastNotice()
	event.Reason, event.Customer, event.OccurredAt = reasonOverloaded, r.Customer, time
}

// newOverloadFixture has a heavy and a light customer whose writes are all saved, and CPUs that are saturated during saturation.
func newOverloadFixture(saturation interval) *fixture {
	f := newFixture()
	f.startWriter(heavyCustomer, 100).acknowledgeWrites(interval{120, 180}, 0)
	f.startWriter(lightCustomer, 10).acknowledgeWrites(interval{120, 180}, 0)
	for time := 1.0; time <= 200; time++ {
		share := 0.7
		if saturation.start < time && time <= saturation.end {
			share = 0.95
		}
		f.addRecord(history.Record{Type: history.TypeCPULoad, Time: time, Gateway: "gateway-1", Share: share})
	}
	return f
}

func TestOverloadRefusals(t *testing.T) {
	refuseSYN := func(f *fixture, customer string, time float64) *rowFixture {
		return f.startRow(history.KindCommand, 200, time).setCustomer(customer).addObservation(history.TypeRefused, time, 0)
	}
	for name, test := range map[string]struct {
		expectedDetail string // Empty for a valid run.
		build          func(f *fixture)
	}{
		"SYN above the share": {"", func(f *fixture) { refuseSYN(f, heavyCustomer, 140).reportOverload(140) }},
		"window above the share": {"", func(f *fixture) {
			f.startWriter(heavyCustomer, 100).pauseWrites(interval{135, 150}).reportOverload(135)
		}},
		"SYN within the share": {"when light was within its share", func(f *fixture) { refuseSYN(f, lightCustomer, 140).reportOverload(140) }},
		"short window within the share": {"when light was within its share", func(f *fixture) {
			f.startWriter(lightCustomer, 1).pauseWrites(interval{135, 136}).reportOverload(135)
		}},
		"SYN without saturation": {"no gateway's CPUs were saturated", func(f *fixture) { refuseSYN(f, heavyCustomer, 170).reportOverload(170) }},
		"SYN with another reason": {"was refused at 140.000 s with quorum", func(f *fixture) {
			refuseSYN(f, heavyCustomer, 140).reportEvent(kindRefused, 141, 0)
		}},
		"window that outlasts the saturation": {"had a zero window from 154.000 s", func(f *fixture) {
			f.startWriter(heavyCustomer, 100).pauseWrites(interval{135, 175}).reportOverload(135)
		}},
		"short window without an event": {"without a refused event", func(f *fixture) { f.startWriter(heavyCustomer, 100).pauseWrites(interval{135, 139}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOverloadFixture(interval{130, 150})
			test.build(f)
			report := f.buildReport(t)
			expectViolation(t, report, test.expectedDetail)
			if isCounted := report.RefusalsWithinShareCount == 1; isCounted != strings.Contains(name, "within the share") {
				t.Errorf("%d refusals are within their share", report.RefusalsWithinShareCount)
			}
		})
	}
}

func TestAnswerDelay(t *testing.T) {
	for name, test := range map[string]struct {
		expected float64
		build    func(f *fixture)
	}{
		"late SYN-ACK": {3, func(f *fixture) {
			f.startRow(history.KindCommand, 200, 1).connectClient(4).addObservation(history.TypeAcknowledged, 4.1, 200).deliverBytes(11, 11)
		}},
		"steady ACKs that are late": {4, func(f *fixture) {
			writer := f.startWriter(heavyCustomer, 1)
			for index := range 9 {
				writer.acknowledgeWrites(interval{120 + 7*float64(index), 126 + 7*float64(index)}, 0.5*float64(index))
			}
		}},
		"zero window is an answer": {0, func(f *fixture) { f.startWriter(heavyCustomer, 1).pauseWrites(interval{130, 138}) }},
		"10 s after a gateway fault are left out": {2, func(f *fixture) {
			f.addFault(history.ActionKill, "gateway-1", 1, 50)
			f.startRow(history.KindCommand, 200, 1).connectClient(13).addObservation(history.TypeAcknowledged, 13.1, 200).deliverBytes(14, 14)
		}},
	} {
		f := newFixture()
		test.build(f)
		expectNear(t, name, &f.buildValidReport(t).AnswerDelayMax, test.expected)
	}
}

func TestPhasesShowCollapseRecoveryAndLeaderChanges(t *testing.T) {
	f := newFixture()
	for _, phase := range []history.Phase{{Name: "peak", Start: 121, End: 140}, {Name: "collapse", Start: 141, End: 160}, {Name: "after", Start: 180, End: 200}} {
		f.addRecord(history.Record{Type: history.TypePhase, Phase: &phase})
	}
	f.startWriter(heavyCustomer, 1000).acknowledgeWrites(interval{120, 140}, 0).transferBytes(history.TypeAcknowledged, interval{140, 190}, 2e6, 4.5e6).
		addObservation(history.TypeAcknowledged, 191, 6e6)
	f.saveCommand(130).deliverBytes(220, 220)
	f.startRow(history.KindCommand, 200, 186.5).connectClient(186.5).addObservation(history.TypeAcknowledged, 187, 200).deliverBytes(221, 221)
	f.saveCommand(195).deliverBytes(222, 222)
	f.addFault(history.ActionKill, "gateway-2", 50, 60)
	for time, gateway := range map[float64]string{0: "gateway-2", 51: "gateway-1", 100: "gateway-2", 150: "gateway-3"} {
		f.addRecord(history.Record{Type: history.TypeLeader, Time: time, Gateway: gateway, Detail: "group 1"})
	}
	report := f.buildValidReport(t)
	expectNear(t, "goodput_ratio_min", report.GoodputRatioMin, 0.5)
	expectNear(t, "latency_recovery_s", report.LatencyRecovery, 7)
	if *report.LeaderChangeCount != 1 || report.Phases[1].LeaderChangeCount != 1 || report.Phases[1].OfferedRate != 1000 {
		t.Errorf("the report has %d leader changes and the phases %+v, expected one change in the second, which offers 1000 writes a second", *report.LeaderChangeCount, report.Phases)
	}
}
