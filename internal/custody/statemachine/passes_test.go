package statemachine

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// newLockedPass returns a contact of 100 s at 1000 bit/s that starts now.
func (p *testPair) newLockedPass(station string) passlog.PassObservation {
	return passlog.PassObservation{IsLocked: true, IsStationReachable: true, UplinkBPS: 1000, Contact: &fleet.Contact{
		ID: fleet.ContactID(fmt.Sprint(station, p.now)), Station: station, Start: p.now, End: p.now.Add(100 * time.Second),
		Rates: []fleet.RatePeriod{{Start: p.now, UplinkBPS: 1000}},
	}}
}

func buildTally(contact *fleet.Contact, byteCount uint64) passlog.Tally {
	return passlog.Tally{ContactTag: passlog.ComputeContactTag(contact.ID), StationTag: passlog.ComputeStationTag(contact.Station), ContactStart: contact.Start, Customer: 1, Bytes: byteCount}
}

func (p *testPair) observePasses(isNewLeader bool, passes ...passlog.PassObservation) {
	p.ground.apply(0, custody.Command{Operation: &custody.ObservePasses{Passes: passes, IsNewLeader: isNewLeader}}, 0)
}

func TestPassRecordsFollowHandoverAndLeaderChange(t *testing.T) {
	pair := newTestPair(t)
	first := pair.newLockedPass("gs-01")
	getTime := func(seconds time.Duration) fleet.Time { return first.Contact.Start.Add(seconds * time.Second) }
	pair.now = getTime(5)
	pair.observePasses(false, first)
	pair.now = getTime(15)
	number := pair.saveUpload(700)
	pair.now = getTime(18)
	pair.observePasses(true, first)
	pair.ground.release(number, 700)
	pair.exchangeReports(number) // It repeats each report, which must count once.

	pair.now = getTime(90)
	second := pair.newLockedPass("gs-02")
	second.UplinkBPS = 400
	pair.observePasses(false, first, second)
	pair.now = getTime(100)
	pair.observePasses(false, second)
	pair.now = getTime(191)
	pair.observePasses(false)
	pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 50)
	pair.space.release(number, 50)
	pair.exchangeReports(number)

	expected := []passlog.PassRecord{{
		PassObservation: first, FirstObservedAt: getTime(5), AccountedAt: getTime(100), IsEnded: true,
		Locks: []passlog.Interval{{Start: getTime(5), End: getTime(100)}}, Traffic: []passlog.Traffic{{Customer: 1, UplinkBytes: 700, DownlinkBytes: 0}},
		LeaderChangeCount: 1, LeaderChangeBits: 3000, IdleBits: 92_000,
	}, {
		PassObservation: second, FirstObservedAt: getTime(90), AccountedAt: getTime(190), IsEnded: true,
		Locks: []passlog.Interval{{Start: getTime(90), End: getTime(190)}}, Traffic: []passlog.Traffic{{Customer: 1, UplinkBytes: 0, DownlinkBytes: 50}},
		ReducedRateBits: 60_000, StandbyBits: 4000, IdleBits: 36_000,
	}}
	if difference := cmp.Diff(expected, pair.ground.GetQueue(1).ListPasses(0, pair.now, pair.now)); difference != "" {
		t.Errorf("pass records (-expected +actual):\n%s", difference)
	}
}

func TestOnlyANewerPlanReopensAPass(t *testing.T) {
	pair := newTestPair(t)
	passes := []passlog.PassObservation{pair.newLockedPass("gs-01")}
	for index, step := range []struct {
		passes         []passlog.PassObservation
		planVersion    uint64
		expectedIsOpen bool
	}{{passes, 1, true}, {nil, 2, false}, {passes, 1, false}, {passes, 3, true}, {passes, 1, true}} {
		pair.ground.apply(0, custody.Command{Operation: &custody.ObservePasses{Passes: step.passes, PlanVersion: step.planVersion}}, 0)
		queue := pair.ground.GetQueue(1)
		if record := queue.passLog.Passes[0]; record.IsEnded == step.expectedIsOpen || queue.HasOpenPass() != step.expectedIsOpen {
			t.Fatalf("after step %d IsEnded is %t and HasOpenPass %t", index, record.IsEnded, queue.HasOpenPass())
		}
	}
}

func TestPassRecordsAndUsageAreBounded(t *testing.T) {
	pair := newTestPair(t)
	for range passlog.MaxPassCount + 5 {
		pair.advanceTime(passlog.DayLength)
		pair.observePasses(false, pair.newLockedPass("gs-01"))
		number := pair.saveUpload(10)
		pair.ground.release(number, 10)
		pair.exchangeReports(number)
	}
	queue := pair.ground.GetQueue(1)
	passes, usage := queue.ListPasses(0, pair.now+1, pair.now), queue.ListUsageRecords()
	if len(passes) != passlog.MaxPassCount || usage[len(usage)-1].Day.Sub(usage[0].Day) != passlog.UsageRetention || usage[0].UplinkBytes != 10 {
		t.Errorf("%d passes, and usage %+v", len(passes), usage)
	}
}

func TestPassRecordAccountsForASaturatedBackhaul(t *testing.T) {
	pair := newTestPair(t)
	pass, saturated := pair.newLockedPass("gs-01"), passlog.BackhaulDirection{RateBPS: 400, IsSaturated: true}
	for _, pass.Backhaul = range []passlog.Backhaul{{Uplink: saturated}, {Downlink: saturated}, {Transport: "udp"}, {}} {
		pair.observePasses(false, pass)
		pair.now = pair.now.Add(10 * time.Second)
	}
	if record := pair.ground.GetQueue(1).ListPasses(0, pair.now, pair.now)[0]; record.BackhaulBits != 6000 || record.DownlinkLimitedFor != 10*time.Second || record.Backhaul.Transport != "udp" {
		t.Errorf("record is %+v, expected 6000 bits and 10 s lost to the backhaul, and its last measurement", record)
	}
}

func TestTalliedBytesCountTowardTheirOwnPass(t *testing.T) {
	pair := newTestPair(t)
	number, queue := pair.saveUpload(700), pair.ground.GetQueue(1)
	pair.ground.release(number, 700)
	cutOff := passlog.PassObservation{Contact: pair.newLockedPass("gs-01").Contact, StagedBytes: 700, IsCutOff: true}
	pair.observePasses(false, cutOff)
	pair.now = cutOff.Contact.End
	pair.observePasses(false)
	if actual := queue.CountUnheardBytes(); actual != 700 {
		t.Errorf("CountUnheardBytes is %d after the outage, expected 700", actual)
	}

	pair.observePasses(false, pair.newLockedPass("gs-02"))
	day := pair.now - pair.now%fleet.Time(passlog.DayLength)
	queue.passLog.GetUsage(day.Add(passlog.DayLength), "gs-03", 1)
	tally := buildTally(cutOff.Contact, 500)
	tally.IsAutonomous = true
	pair.ground.apply(0, custody.Command{Operation: &custody.SaveReports{Tallies: []passlog.Tally{tally, tally, {ContactTag: 1, Customer: 1, Bytes: 9}}}}, 0)
	pair.exchangeReports(number)
	expected := []passlog.UsageRecord{{Day: day, Station: "gs-01", Traffic: passlog.Traffic{Customer: 1, UplinkBytes: 500, DownlinkBytes: 0}}, {Day: day, Station: "gs-02", Traffic: passlog.Traffic{Customer: 1, UplinkBytes: 200, DownlinkBytes: 0}}, {Day: day.Add(passlog.DayLength), Station: "gs-03", Traffic: passlog.Traffic{Customer: 1}}}
	if difference := cmp.Diff(expected, queue.ListUsageRecords()); difference != "" {
		t.Errorf("usage (-expected +actual):\n%s", difference)
	}
	if record := queue.ListPasses(0, pair.now, pair.now)[0]; !record.IsAutonomous || record.IsUnheard || record.Traffic[0].UplinkBytes != 500 {
		t.Errorf("record is %+v, expected 500 confirmed bytes without a backhaul", record)
	}
}

func TestRebookedContactIDGetsANewRecord(t *testing.T) {
	for name, test := range map[string]struct {
		station       string
		delay         time.Duration
		expectedCount int
	}{"shifted": {"gs-01", time.Second, 1}, "later": {"gs-01", time.Hour, 2}, "other station": {"gs-02", 0, 2}} {
		pair := newTestPair(t)
		first := pair.newLockedPass("gs-01")
		pair.observePasses(false, first)
		pair.now = pair.now.Add(test.delay)
		second := pair.newLockedPass(test.station)
		second.Contact.ID = first.Contact.ID
		pair.observePasses(false, second)
		pair.observePasses(false, second)
		if log := pair.ground.GetQueue(1).passLog; len(log.Passes) != test.expectedCount || log.OpenCount != 1 {
			t.Errorf("%s: %d records of which %d are open, expected %d and 1", name, len(log.Passes), log.OpenCount, test.expectedCount)
		}
	}
}
