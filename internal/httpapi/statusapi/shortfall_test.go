package statusapi

import (
	"maps"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

func getPassTime(seconds time.Duration) fleet.Time {
	return fleet.Time(time.Hour + seconds*time.Second)
}

// newEndedPass returns a contact with 50 s at 100 B/s, then 50 s at 200 B/s.
func newEndedPass() *passlog.PassRecord {
	contact := &fleet.Contact{Start: getPassTime(0), End: getPassTime(100), Rates: []fleet.RatePeriod{
		{Start: getPassTime(0), UplinkBPS: 800, DownlinkBPS: 800}, {Start: getPassTime(50), UplinkBPS: 1600, DownlinkBPS: 800},
	}}
	return &passlog.PassRecord{
		PassObservation: passlog.PassObservation{Contact: contact, IsStationReachable: true},
		FirstObservedAt: contact.Start, AccountedAt: contact.End, IsEnded: true,
	}
}

func expectShortfalls(t *testing.T, report api.PassReport, state api.PassState, expected map[string]uint64) {
	t.Helper()
	actual := map[string]uint64{}
	for _, shortfall := range report.Shortfalls {
		actual[shortfall.Cause] += shortfall.UplinkBytes
	}
	if report.State != state || !maps.Equal(actual, expected) {
		t.Errorf("state %s with shortfalls %v, expected %s with %v", report.State, actual, state, expected)
	}
}

func TestShortfallsAddUpToPlannedVolume(t *testing.T) {
	record := newEndedPass()
	record.Locks = []passlog.Interval{{Start: getPassTime(10), End: getPassTime(45)}, {Start: getPassTime(55), End: getPassTime(80)}}
	record.AccountedAt, record.IdleBits = getPassTime(95), 8000
	record.Traffic = []passlog.Traffic{{Customer: 1, UplinkBytes: 5000}, {Customer: 2, UplinkBytes: 1000}}
	record.BackhaulBits, record.DownlinkLimitedFor = 4000, time.Minute
	expected := map[string]uint64{"late_lock": 1000, "lock_interrupted": 1500, "early_loss": 3000, "plan_changed": 1000}

	report := buildPassReport((&call.Request{Registry: &fleet.Registry{}}), record, 2, getPassTime(200))
	if expectShortfalls(t, report, api.PassCompleted, expected); report.UplinkBytes != 1000 || report.UplinkYield != nil {
		t.Errorf("customer 2 sees another customer's traffic: %+v", report)
	}
	expected["queue_empty"], expected["link_overhead"], expected["backhaul_uplink"], expected["backhaul_downlink"] = 1000, 1000, 500, 0
	report = buildPassReport((&call.Request{Registry: &fleet.Registry{}}), record, 0, getPassTime(200))
	if expectShortfalls(t, report, api.PassCompleted, expected); report.PlannedUplinkBytes != 15_000 || *report.UplinkYield != 0.4 {
		t.Errorf("planned %d bytes with yield %g, expected 15000 and 0.4", report.PlannedUplinkBytes, *report.UplinkYield)
	}
}

func TestMissedPassNamesItsCause(t *testing.T) {
	record := newEndedPass()
	expectShortfalls(t, buildPassReport((&call.Request{Registry: &fleet.Registry{}}), record, 0, getPassTime(200)), api.PassMissed, map[string]uint64{"no_lock": 15_000})
	record.IsStationReachable = false
	expectShortfalls(t, buildPassReport((&call.Request{Registry: &fleet.Registry{}}), record, 0, getPassTime(200)), api.PassMissed, map[string]uint64{"station_unreachable": 15_000})
}

func TestUplinkOnlyPassIsNoFault(t *testing.T) {
	record := newEndedPass()
	record.Locks = []passlog.Interval{{Start: getPassTime(0), End: getPassTime(100)}}
	record.Contact.Rates[0].DownlinkBPS, record.Contact.Rates[1].DownlinkBPS = 0, 0
	report := buildPassReport((&call.Request{Registry: &fleet.Registry{}}), record, 0, getPassTime(200))
	if expectShortfalls(t, report, api.PassCompleted, map[string]uint64{"uplink_only": 15000}); report.Shortfalls[0].IsFault {
		t.Error("the shortfall is a fault")
	}
}

func TestRecordedPassIsNotMissed(t *testing.T) {
	record := newEndedPass()
	record.IsStationReachable, record.Traffic = false, []passlog.Traffic{{Customer: 1, DownlinkBytes: 5000}}
	for _, customer := range []fleet.CustomerID{0, 1, 2} {
		report := buildPassReport((&call.Request{Registry: &fleet.Registry{}}), record, customer, getPassTime(200))
		expectShortfalls(t, report, api.PassCompleted, map[string]uint64{"station_unreachable": 15_000})
	}
}

type recorderMonitor struct {
	call.Monitor
	held []segment.Held
}

func (m recorderMonitor) ListRecorders() map[string]backhaul.RecorderState {
	return map[string]backhaul.RecorderState{"site": {Report: segment.Report{Held: m.held}}}
}

func TestPassThatARecorderStillHoldsIsNotMissed(t *testing.T) {
	r := &call.Request{
		Handler: &call.Handler{Config: call.Config{Monitor: recorderMonitor{held: []segment.Held{{Spacecraft: 1, Customer: 1, Contact: "recorded", ByteCount: 5000}}}}},
		Account: &fleet.Engineer{ID: 1, Role: fleet.AccessOperator},
		Registry: fleet.NewRegistry(fleet.Records{
			Engineers:  []fleet.Engineer{{ID: 1}},
			Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-001"}}, Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1}}, Recorders: []fleet.Recorder{{Name: "site"}},
		}),
	}
	reports := []api.PassReport{{Spacecraft: "sat-001", ContactID: "recorded", State: api.PassMissed}, {Spacecraft: "sat-001", ContactID: "other", State: api.PassMissed}}
	if addPassRecordings(r, reports); reports[0].State != api.PassCompleted || reports[1].State != api.PassMissed {
		t.Errorf("the states are %s and %s, expected completed and missed", reports[0].State, reports[1].State)
	}
}
