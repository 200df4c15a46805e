package statemachine

import (
	"maps"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestBytesWhoseTalliesARestartLostCountTowardTheEarlierPass(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		pair := newTestPair(t)
		number, earlier := pair.saveUpload(700), pair.newLockedPass("gs-01")
		pair.ground.apply(0, custody.Command{Operation: &custody.SaveBoot{Boot: custody.KnownBoot{ID: pair.boot.ID, Secret: fleet.Key{1}}}}, 0)
		if pair.ground.release(number, 700); isCutOff {
			earlier = passlog.PassObservation{Contact: earlier.Contact, StagedBytes: 700, IsCutOff: true}
		}
		pair.observePasses(false, earlier)
		pair.now = earlier.Contact.End
		pair.observePasses(false)
		pair.now = pair.now.Add(time.Minute)
		pair.observePasses(false, pair.newLockedPass("gs-02"))
		pair.ground.apply(0, custody.Command{Operation: &custody.SaveBoot{Boot: custody.KnownBoot{ID: pair.boot.ID, Secret: fleet.Key{2}, StartedBefore: pair.now.Add(-time.Second)}}}, 0)
		pair.exchangeReports(number)
		if usage := pair.ground.GetQueue(1).ListUsageRecords(); len(usage) != 1 || usage[0].Station != "gs-01" || usage[0].UplinkBytes != 700 {
			t.Errorf("usage is %+v with isCutOff %t, expected 700 bytes at gs-01", usage, isCutOff)
		}
	}
}

func TestOneWayProgressSurvivesASnapshotButNotARestartOnBoard(t *testing.T) {
	pair := newTestPair(t)
	pair.saveUpload(700)
	pair.ground.apply(0, custody.Command{Operation: &custody.SaveOneWayProgress{Positions: []custody.StreamPosition{{Stream: 2, Position: 300}}}}, 0)
	restored, err := RestoreMachine(1, false, pair.ground.Snapshot()())
	if err != nil {
		t.Fatal(err)
	}
	if actual := restored.GetQueue(1).GetOneWayProgress(); len(actual) != 1 || actual[0] != (custody.StreamPosition{Stream: 2, Position: 300}) {
		t.Errorf("the restored progress is %v, expected position 300 of stream 2", actual)
	}
	if pair.ground.apply(0, custody.Command{Operation: &custody.SaveBoot{Boot: custody.KnownBoot{ID: 1, Secret: fleet.Key{1}}}}, 0); pair.ground.GetQueue(1).GetOneWayProgress() != nil {
		t.Error("the progress remains after a restart of the spacecraft")
	}
}

func TestTalliedBytesCountTowardTheirOwnBookingOfAContactID(t *testing.T) {
	for _, station := range []string{"gs-01", "gs-02"} {
		pair := newTestPair(t)
		number, first := pair.saveUpload(700), pair.newLockedPass("gs-01")
		pair.ground.release(number, 700)
		if pair.observePasses(false, first); station == "gs-01" {
			pair.now = first.Contact.End.Add(time.Minute)
		}
		second := pair.newLockedPass(station)
		second.Contact.ID = first.Contact.ID
		pair.observePasses(false, second)
		shifted, original := buildTally(first.Contact, 300), buildTally(first.Contact, 200)
		original.ContactStart = first.Contact.Start.Add(-time.Second)
		pair.ground.apply(0, custody.Command{Operation: &custody.SaveReports{Tallies: []passlog.Tally{original, shifted, shifted}}}, 0)
		pair.exchangeReports(number)
		for index, expectedBytes := range []uint64{500, 200} {
			if traffic := pair.ground.GetQueue(1).passLog.Passes[index].Traffic; len(traffic) != 1 || traffic[0].UplinkBytes != expectedBytes {
				t.Errorf("pass %d has %+v after a rebooking at %s, expected %d bytes", index, traffic, station, expectedBytes)
			}
		}
	}
}

func TestRecordedBytesCountTowardTheirOwnStation(t *testing.T) {
	pair := newTestPair(t)
	recorded, unobserved, live := pair.saveUpload(1), pair.saveUpload(1), pair.saveUpload(1)
	passes := []passlog.PassObservation{pair.newLockedPass("gs-01"), pair.newLockedPass("gs-02")}
	pair.observePasses(false, passes[0])
	pair.now = pair.now.Add(10 * time.Second)
	pair.observePasses(false, passes[1])
	pair.ground.apply(0, custody.Command{Operation: &custody.SetDownlinkSource{Contact: passes[1].Contact.ID}}, 0)
	pair.ground.apply(recorded, custody.Command{Operation: &custody.SetCarrier{Carrier: passlog.Carrier{Station: "gs-01", Contact: passes[0].Contact.ID}}}, 0)
	pair.ground.apply(unobserved, custody.Command{Operation: &custody.SetCarrier{Carrier: passlog.Carrier{Station: "gs-03", Contact: "unknown"}}}, 0)
	for number, byteCount := range map[uint64]int{recorded: 100, live: 200, unobserved: 300} {
		pair.ground.apply(number, custody.Command{Operation: &custody.Receive{}}, byteCount)
	}
	actual := map[string]uint64{}
	for _, usage := range pair.ground.GetQueue(1).ListUsageRecords() {
		actual[usage.Station] = usage.DownlinkBytes
	}
	if expected := (map[string]uint64{"gs-01": 100, "gs-02": 200, "gs-03": 300}); !maps.Equal(actual, expected) {
		t.Errorf("the usage is %v, expected %v", actual, expected)
	}
}

func TestDownlinkBytesCountTowardTheContactThatCarriedThem(t *testing.T) {
	for name, test := range map[string]struct {
		source         int
		receiveOnlyBPS uint64
		// sinceLOS, unless 0, is how long before the commit the receive-only contact lost lock.
		sinceLOS time.Duration
		expected [2]uint64
	}{
		"the preferred route hears nothing":  {1, 800, 0, [2]uint64{0, 500}},
		"it hears the faster contact's rate": {0, 800, 0, [2]uint64{100, 400}},
		"the faster contact has just ended":  {0, 800, time.Second, [2]uint64{100, 400}},
		"that ended earlier":                 {0, 800, 9 * time.Second, [2]uint64{500, 0}},
		"its radio exceeds the plan":         {0, 40, 0, [2]uint64{500, 0}},
	} {
		pair := newTestPair(t)
		number, passes := pair.saveUpload(700), []passlog.PassObservation{pair.newLockedPass("gs-01"), pair.newLockedPass("gs-02")}
		passes[0].Contact.Rates[0].DownlinkBPS, passes[1].Contact.Rates[0].DownlinkBPS = 80, test.receiveOnlyBPS
		pair.observePasses(false, passes...)
		if pair.now = pair.now.Add(10*time.Second - test.sinceLOS); test.sinceLOS > 0 {
			pair.observePasses(false, passes[0])
		}
		pair.now = pair.now.Add(test.sinceLOS)
		pair.ground.apply(0, custody.Command{Operation: &custody.SetDownlinkSource{Contact: passes[test.source].Contact.ID}}, 0)
		pair.ground.apply(number, custody.Command{Operation: &custody.Receive{}}, 300)
		pair.ground.apply(number, custody.Command{Operation: &custody.Receive{Offset: 300}}, 200)
		actual := map[string]uint64{}
		for _, usage := range pair.ground.GetQueue(1).ListUsageRecords() {
			actual[usage.Station] = usage.DownlinkBytes
		}
		if [2]uint64{actual["gs-01"], actual["gs-02"]} != test.expected {
			t.Errorf("%s: the usage is %v, expected %v", name, actual, test.expected)
		}
	}
}
