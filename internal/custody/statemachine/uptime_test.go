package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const absoluteTestTime = fleet.Time(1 << 60)

// testBoot is one process of a spacecraft.
type testBoot struct {
	*Machine
	own       custody.PeerBoot
	lastIndex uint64
}

// startBoot starts boot id on a copy of the disk of previous, or on an empty disk.
func startBoot(t *testing.T, id uint64, previous *testBoot) *testBoot {
	boot := &testBoot{Machine: NewMachine(1, true), own: custody.PeerBoot{ID: id}}
	if previous != nil {
		machine, err := RestoreMachine(1, true, previous.Snapshot()())
		if err != nil {
			t.Fatal(err)
		}
		boot.Machine, boot.lastIndex = machine, previous.lastIndex
	}
	return boot
}

func (b *testBoot) applyCommand(command custody.Command, bodyBytes int) *custody.Result {
	command.Stream.Spacecraft, command.ProcessID = 1, b.own.ID
	b.lastIndex++
	return b.Apply(b.lastIndex, &command, bodyBytes)
}

func TestLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	pair := newTestPair(t)
	synchronizedAt := pair.now
	pair.now = 0
	number := pair.saveDownlink(10)
	for processID := range uint64(3) {
		pair.space.apply(0, custody.Command{Operation: &custody.SaveUptime{ProcessID: processID}}, 0)
		pair.space.apply(0, custody.Command{Operation: &custody.SaveUptime{ProcessID: processID}, Uptime: testLifetime / 8}, 0)
		pair.space.apply(0, custody.Command{Operation: &custody.SaveUptime{ProcessID: processID}, Uptime: testLifetime / 4}, 0)
	}
	pair.now = synchronizedAt
	pair.space.apply(0, custody.Command{Operation: &custody.Expire{}, Uptime: testLifetime / 4}, 0)
	if actual, expected := pair.space.getStream(number).Out.GetDeadline(), synchronizedAt.Add(testLifetime/4); actual != expected {
		t.Fatalf("the deadline is %s, expected %s", actual, expected)
	}
}

func TestInboundLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	boot, id := startBoot(t, 1, nil), fleet.StreamID{Spacecraft: 1, Number: 2}
	report := custody.Report{Number: id.Number, Saved: 10, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: absoluteTestTime}}
	boot.applyCommand(custody.Command{Operation: &custody.SaveReports{Reports: []custody.PeerReport{{Report: report}}}}, 0)
	boot.applyCommand(custody.Command{Stream: id, Operation: &custody.Receive{}}, 10)
	for processID := uint64(1); processID <= 2; processID++ {
		boot.applyCommand(custody.Command{Operation: &custody.SaveUptime{ProcessID: processID}, Uptime: 20 * time.Minute}, 0)
		boot = startBoot(t, processID+1, boot)
		boot.applyCommand(custody.Command{Operation: &custody.SaveUptime{ProcessID: processID + 1}}, 0)
	}
	for uptime, expected := range map[time.Duration]bool{20*time.Minute - 1: false, 20 * time.Minute: true} {
		if actual := boot.IsOverdueWithoutClock(boot.GetStream(id), 3, uptime); actual != expected {
			t.Errorf("IsOverdueWithoutClock = %t after 40 minutes and %s, expected %t", actual, uptime, expected)
		}
	}
}

func TestSavedUptimeAdvancesTheLastKnownTimeOnlyWithoutAClock(t *testing.T) {
	for now, expected := range map[fleet.Time]fleet.Time{0: absoluteTestTime.Add(time.Hour), absoluteTestTime + 1: absoluteTestTime + 1} {
		boot := startBoot(t, 1, nil)
		boot.applyCommand(custody.Command{Now: absoluteTestTime, Operation: &custody.Expire{}}, 0)
		boot.applyCommand(custody.Command{Now: now, Operation: &custody.SaveUptime{ProcessID: uint64(2)}, Uptime: time.Hour}, 0)
		if actual := boot.history.LatestTime; actual != expected {
			t.Errorf("Now = %d: LatestTime is %d, expected %d", now, actual, expected)
		}
	}
}

func TestDatagramLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	first, class := startBoot(t, 1, nil), custody.Class{Customer: 1}
	for index, deadline := range []fleet.Time{absoluteTestTime, fleet.Time(time.Hour)} {
		first.applyCommand(custody.Command{Operation: &custody.SaveDatagram{Counter: uint64(index + 1), Class: class, Datagram: custody.Datagram{Deadline: deadline}}}, 100)
	}
	if !first.GetQueue(1).HasRelativeDeadline() {
		t.Error("HasRelativeDeadline is false")
	}
	first.applyCommand(custody.Command{Operation: &custody.SaveUptime{ProcessID: uint64(10)}, Uptime: 20 * time.Minute}, 0)
	boot := startBoot(t, 1, first)
	boot.applyCommand(custody.Command{Operation: &custody.SaveUptime{ProcessID: uint64(11)}}, 0)
	if datagrams := boot.GetQueue(1).ListDatagrams(class); len(datagrams) != 2 || datagrams[0].Deadline != absoluteTestTime || datagrams[1].Deadline != fleet.Time(40*time.Minute) {
		t.Errorf("the datagrams are %+v, expected the first unchanged, and 40 minutes for the second", datagrams)
	}
}
