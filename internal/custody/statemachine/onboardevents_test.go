package statemachine

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOnboardEventsReachTheGroundOnceAndStayBounded(t *testing.T) {
	const refusalCount = 5000
	space, ground, id := NewMachine(1, true), NewMachine(1, false), fleet.StreamID{Spacecraft: 1}
	for index := range refusalCount {
		event := custody.Event{
			Kind: custody.EventRefused, Customer: 1, Stream: id, PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(index)),
			DeviceAddress: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 144, byte(index >> 8), byte(index)}), 1),
		}
		space.Apply(0, &custody.Command{Stream: id, ProcessID: 7, Operation: &custody.AddEvent{Event: event}}, 0)
	}
	space, err := RestoreMachine(1, true, space.Snapshot()())
	if err != nil || len(space.outbox.Events) > 2*maxDetailedEventCount+1 {
		t.Fatalf("the snapshot gave error %v and %d events, expected at most %d", err, len(space.outbox.Events), 2*maxDetailedEventCount+1)
	}
	for batch := space.GetEventBatch(); len(batch) > 0; batch = space.GetEventBatch() {
		for range 2 { // The link repeats a batch and its confirmation.
			ground.Apply(0, &custody.Command{Stream: id, Now: 1, Operation: &custody.AddLocalEvents{Events: batch}}, 0)
			space.Apply(0, &custody.Command{Stream: id, Operation: &custody.ConfirmEvents{Last: batch[len(batch)-1].GetID()}}, 0)
		}
	}
	var count uint64
	for _, event := range ground.history.Events {
		count += event.Count
	}
	if count != refusalCount {
		t.Errorf("the ground's events count %d refusals, expected %d", count, refusalCount)
	}
}

func TestOnlyLockedDatagramsOfTheSameBootSurviveARestart(t *testing.T) {
	const bootID = 5
	for name, test := range map[string]struct {
		commands   []custody.Command
		nextBootID uint64
		isKept     bool
	}{
		"locked":       {nil, bootID, true},
		"locked again": {[]custody.Command{{Operation: &custody.UnlockDatagrams{}}, {Operation: &custody.LockDatagrams{BootID: uint64(bootID)}}}, bootID, true},
		"unlocked":     {[]custody.Command{{Operation: &custody.UnlockDatagrams{}}}, bootID, false},
		"old disk":     {nil, bootID + 1, false},
	} {
		machine, class := NewMachine(1, true), custody.Class{Customer: 1}
		applyCommand := func(command custody.Command, bodyBytes int) *custody.Result {
			command.Stream.Spacecraft, command.ProcessID = 1, 7
			return machine.Apply(1, &command, bodyBytes)
		}
		applyCommand(custody.Command{Operation: &custody.ResumeDatagrams{BootID: uint64(bootID)}}, 0)
		applyCommand(custody.Command{Operation: &custody.SaveDatagram{Incarnation: 1, Counter: 1, Class: class}}, 100)
		for _, command := range test.commands {
			if applyCommand(command, 0); custody.IsOperation[custody.UnlockDatagrams](&command) && !machine.IsCounted(&command) {
				t.Errorf("%s: the unlock is not counted", name)
			}
		}
		result, events := applyCommand(custody.Command{Operation: &custody.ResumeDatagrams{BootID: test.nextBootID}}, 0), machine.GetEventBatch()
		isKept, isReported := len(machine.GetQueue(1).ListDatagrams(class)) == 1, len(events) == 1 && events[0].Kind == custody.EventOutcomeUnknown
		if isKept != test.isKept || isReported == test.isKept || len(result.ExpiredDatagrams) > 0 {
			t.Errorf("%s: the datagram is kept: %t, with events %+v and %d ICMP errors", name, isKept, events, len(result.ExpiredDatagrams))
		}
	}
}
