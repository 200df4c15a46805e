package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// addSite samples the station's counters each second. Its recorder writes recordedBytes evenly during recording, and getSendRate gives its bytes a second.
func (f *fixture) addSite(recording interval, recordedBytes float64, getSendRate func(time float64) float64) {
	sentBytes := 0.0
	for time := 0.0; time <= 200; time++ {
		share := min(1, max(0, time-recording.start)/recording.getLength())
		f.addRecord(history.Record{Type: history.TypeSite, Time: time, Site: &history.Site{Station: testStation, RecordedBytes: int64(share * recordedBytes), SentBytes: int64(sentBytes)}})
		sentBytes += getSendRate(time)
	}
}

func (f *fixture) addIdleSite(recordedBytes float64) {
	f.addSite(interval{10, 110}, recordedBytes, func(float64) float64 { return 0 })
}

func (f *fixture) limitBackhaul(bytesPerSecond int64) {
	f.addRecord(history.Record{Type: history.TypePath, Path: &history.Path{A: testStation, B: workload.Gateways, End: 200, RateBPS: 8 * bytesPerSecond}})
}

// storeObject adds a file that the inbox has saved at 50 s, and the bucket at each of times.
func (f *fixture) storeObject(objectBytes int64, times ...float64) {
	f.header.HasBucket = true
	file := f.storeFile(1e6, interval{10, 50})
	for _, time := range times {
		file.addObservation(history.TypeReceived, time, objectBytes).addObservation(history.TypeObject, time, objectBytes)
	}
}

// expectViolation requires a valid report if detail is empty.
func expectViolation(t *testing.T, report *Report, detail string) {
	t.Helper()
	isFound := slices.ContainsFunc(report.Violations, func(violation Violation) bool { return strings.Contains(violation.Detail, detail) })
	if report.IsValid != (detail == "") || !report.IsValid && !isFound {
		t.Errorf("the violations are %v and the invalid reasons %v, expected %q", report.Violations, report.InvalidReasons, detail)
	}
}

func TestRecordersAndBuckets(t *testing.T) {
	storeLate := func(f *fixture, byteCount int64) { f.storeFile(byteCount, interval{190, 199}).sendReply(210, 211) }
	wipeRecording := func(f *fixture, time float64) {
		storeLate(f, 1e6)
		f.addContact(testStation, 130, 180)
		f.addIdleSite(1e6)
		f.addFault(history.ActionWipe, workload.FormatRecorderName(testStation), time, time+1)
	}
	storeForBucket := func(f *fixture, window interval) {
		f.header.HasBucket = true
		f.storeFile(20e6, window).addObservation(history.TypeReceived, 190, 20e6).addObservation(history.TypeObject, 190, 20e6)
	}
	for name, test := range map[string]struct {
		expectedDetail string
		build          func(f *fixture)
	}{
		"recording uses the pass":     {"", func(f *fixture) { storeLate(f, 20e6); f.addIdleSite(9e6) }},
		"recording too little":        {"downlink bytes of row 1 (file", func(f *fixture) { storeLate(f, 20e6); f.addIdleSite(2e6) }},
		"recording every file":        {"", func(f *fixture) { storeLate(f, 1e6); f.addContact(testStation, 120, 180); f.addIdleSite(1e6) }},
		"recording on a wiped disk":   {"waited from 130.000 s to 180.000 s", func(f *fixture) { wipeRecording(f, 112) }},
		"wipe just before the pass":   {"", func(f *fixture) { wipeRecording(f, 125) }},
		"a recorder's log is no file": {"downlink bytes of row 1 (file", func(f *fixture) { storeLate(f, 500); f.addIdleSite(9000) }},
		"later pass that records nothing": {"waited from 120.000 s to 180.000 s", func(f *fixture) {
			storeLate(f, 20e6)
			f.addContact(testStation, 120, 180)
			f.addIdleSite(9e6)
		}},
		"recording of an earlier file": {"waited from 120.000 s to 180.000 s", func(f *fixture) {
			f.storeFile(9e6, interval{10, 110}).sendReply(210, 211)
			f.startRow(history.KindFile, 5e6, 115).transferBytes(history.TypeStored, interval{190, 199}, 0, 5e6).addObservation(history.TypePayloadFIN, 199, 0).sendReply(210, 211)
			f.addContact(testStation, 120, 180)
			f.addIdleSite(9e6)
		}},
		"recording does not serve a reply": {"downlink bytes of row 1 (pull", func(f *fixture) {
			f.saveRow(history.KindPull, 1e6, 1).deliverBytes(11, 11).sendReply(190, 191)
			f.addIdleSite(9e6)
		}},
		"bytes that wait for a bucket": {"", func(f *fixture) { storeForBucket(f, interval{113, 114}) }},
		"bytes that are saved later":   {"waited from 10.000 s to 110.000 s", func(f *fixture) { storeForBucket(f, interval{117, 118}) }},
		"late bytes without a bucket": {"waited from 10.000 s to 110.000 s", func(f *fixture) {
			f.storeFile(20e6, interval{113, 114}).sendReply(210, 211)
		}},
		"bytes of the next pass": {"waited from 10.000 s to 110.000 s", func(f *fixture) {
			storeForBucket(f, interval{113, 114})
			f.addContact(testStation, 112.5, 116)
		}},
		"bytes of an earlier recording": {"waited from 120.000 s to 180.000 s", func(f *fixture) {
			storeForBucket(f, interval{183, 184})
			f.addContact(testStation, 120, 180)
			f.addIdleSite(19e6)
		}},
		"one object":     {"", func(f *fixture) { f.storeObject(1e6, 60) }},
		"missing object": {"but 0 bytes were collected", func(f *fixture) { f.storeObject(1e6) }},
		"short object":   {"but 999 bytes were collected", func(f *fixture) { f.storeObject(999, 60) }},
		"two objects":    {"was stored 2 times", func(f *fixture) { f.storeObject(1e6, 60, 70) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.build(f)
			expectViolation(t, f.buildReport(t), test.expectedDetail)
		})
	}
}

func TestRadioYieldIgnoresTheBackhaul(t *testing.T) {
	f := newFixture()
	f.limitBackhaul(testRate / 4)
	f.addLoss(10, 110, 0.2)
	f.startRow(history.KindFile, 20e6, 1).transferBytes(history.TypeStored, interval{10, 110}, 0, 2.5e6).
		addObservation(history.TypeStored, 250, 20e6).addObservation(history.TypePayloadFIN, 250, 0).sendReply(260, 261)
	report := f.buildValidReport(t)
	expectNear(t, "downlink_yield", report.DownlinkYield.Mean, 1)
	expectNear(t, "downlink_radio_yield", report.DownlinkRadioYield, 2.5/8)
	expectNear(t, "file_age_p90_s", report.FileAgeP90, 249)
}

func TestFileCountsOnceItIsInTheBucket(t *testing.T) {
	for storedAt, expectedYield := range map[float64]float64{60: 1, 205: 0} {
		f := newFixture()
		f.storeObject(1e6, storedAt)
		report := f.buildValidReport(t)
		expectNear(t, "downlink_radio_yield", report.DownlinkRadioYield, expectedYield)
		expectNear(t, "file_age_p90_s", report.FileAgeP90, storedAt-1)
	}
}

func TestExpeditedDelayStartsWithTheBackhaul(t *testing.T) {
	f := newFixture()
	f.addRecord(history.Record{Type: history.TypePath, Path: &history.Path{A: testStation, B: workload.Gateways, End: 30, Loss: 1}})
	f.storeFile(1e5, interval{30, 33}).setPriority(history.PriorityExpedited).sendReply(210, 211)
	f.storeFile(11e6, interval{33, 109}).setPriority(history.PriorityExpedited).sendReply(210, 211)
	expectNear(t, "expedited_file_delay_p99_s", f.buildValidReport(t).ExpeditedFileDelayP99, 3)
}

func TestBackhaulUtilizationCoversTheRecordersBacklog(t *testing.T) {
	const rate = 50_000
	for name, test := range map[string]struct {
		expected float64
		sending  intervalSet
	}{
		"continuous":     {1, intervalSet{{10, 170}}},
		"idle after LOS": {0.8, intervalSet{{10, 110}, {130, 190}}},
	} {
		f := newFixture()
		f.limitBackhaul(rate)
		f.addSite(interval{10, 110}, 7.2e6, func(time float64) float64 {
			if test.sending.containsTime(time) {
				return rate
			}
			return 100
		})
		if actual := f.buildValidReport(t).BackhaulUtilization; actual == nil || *actual < test.expected-0.05 || *actual > test.expected+0.05 {
			t.Errorf("%s: backhaul_utilization is %v, expected about %g", name, *actual, test.expected)
		}
	}
}

func TestDownlinkYieldLeavesOutALaterHandOver(t *testing.T) {
	f := newFixture()
	f.limitBackhaul(testRate / 2)
	f.addContact(testStation, 150, 170)
	f.addIdleSite(4e6)
	f.storeFile(9e6, interval{10, 190}).sendReply(210, 211)
	report := f.buildValidReport(t)
	expectNear(t, "downlink_yield", report.DownlinkYield.Mean, 1.02)
	expectNear(t, "downlink_radio_yield", report.DownlinkRadioYield, 1)
}
