package custody

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestBytesWhoseTalliesARestartLostCountTowardTheEarlierPass(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		pair := newTestPair(t)
		number, earlier := pair.saveUpload(700), pair.newLockedPass("gs-01")
		pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: pair.boot.ID, Secret: fleet.Key{1}}}, 0)
		if pair.ground.release(number, 700); isCutOff {
			earlier = PassObservation{Contact: earlier.Contact, StagedBytes: 700, IsCutOff: true}
		}
		pair.observePasses(false, earlier)
		pair.now = earlier.Contact.End
		pair.observePasses(false)
		pair.now = pair.now.Add(time.Minute)
		pair.observePasses(false, pair.newLockedPass("gs-02"))
		pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: pair.boot.ID, Secret: fleet.Key{2}, StartedBefore: pair.now.Add(-time.Second)}}, 0)
		pair.exchangeReports(number)
		if usage := pair.ground.GetQueue(1).ListUsageRecords(); len(usage) != 1 || usage[0].Station != "gs-01" || usage[0].UplinkBytes != 700 {
			t.Errorf("usage is %+v with isCutOff %t, expected 700 bytes at gs-01", usage, isCutOff)
		}
	}
}

func TestOneWayProgressSurvivesASnapshotButNotARestartOnBoard(t *testing.T) {
	pair := newTestPair(t)
	pair.saveUpload(700)
	pair.ground.apply(0, Command{SaveOneWayProgress: &[]StreamPosition{{2, 300}}}, 0)
	restored, err := RestoreMachine(1, false, pair.ground.Snapshot()())
	if err != nil {
		t.Fatal(err)
	}
	if actual := restored.GetQueue(1).GetOneWayProgress(); len(actual) != 1 || actual[0] != (StreamPosition{2, 300}) {
		t.Errorf("the restored progress is %v, expected position 300 of stream 2", actual)
	}
	if pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: 1, Secret: fleet.Key{1}}}, 0); pair.ground.GetQueue(1).GetOneWayProgress() != nil {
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
		extended := Tally{ContactTag: ComputeContactTag(first.Contact.ID), Customer: 1, Bytes: 300, StationTag: ComputeStationTag("gs-01"), ContactEnd: first.Contact.End}
		original := extended
		original.Bytes, original.ContactEnd = 200, first.Contact.End.Add(-time.Second)
		pair.ground.apply(0, Command{SaveReports: &SaveReports{Tallies: []Tally{original, extended, extended}}}, 0)
		pair.exchangeReports(number)
		for index, expectedBytes := range []uint64{500, 200} {
			if traffic := pair.ground.GetQueue(1).passLog.Passes[index].Traffic; len(traffic) != 1 || traffic[0].UplinkBytes != expectedBytes {
				t.Errorf("pass %d has %+v after a rebooking at %s, expected %d bytes", index, traffic, station, expectedBytes)
			}
		}
	}
}
