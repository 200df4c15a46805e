package custody

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOnboardEventsReachTheGroundOnceAndStayBounded(t *testing.T) {
	const refusalCount = 5000
	space, ground, id := NewMachine(1, true), NewMachine(1, false), fleet.StreamID{Spacecraft: 1}
	for index := range refusalCount {
		event := Event{
			Kind: EventRefused, Customer: 1, Stream: id, PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(index)),
			DeviceAddress: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 144, byte(index >> 8), byte(index)}), 1),
		}
		space.Apply(0, &Command{Stream: id, ProcessID: 7, Operation: &AddEvent{Event: event}}, 0)
	}
	space, err := RestoreMachine(1, true, space.Snapshot()())
	if err != nil || len(space.outbox.Events) > 2*maxDetailedEventCount+1 {
		t.Fatalf("the snapshot gave error %v and %d events, expected at most %d", err, len(space.outbox.Events), 2*maxDetailedEventCount+1)
	}
	for batch := space.GetEventBatch(); len(batch) > 0; batch = space.GetEventBatch() {
		for range 2 { // The link repeats a batch and its confirmation.
			ground.Apply(0, &Command{Stream: id, Now: 1, Operation: &AddLocalEvents{Events: batch}}, 0)
			space.Apply(0, &Command{Stream: id, Operation: &ConfirmEvents{Last: batch[len(batch)-1].GetID()}}, 0)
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
		commands   []Command
		nextBootID uint64
		isKept     bool
	}{
		"locked":       {nil, bootID, true},
		"locked again": {[]Command{{Operation: &UnlockDatagrams{}}, {Operation: &LockDatagrams{BootID: uint64(bootID)}}}, bootID, true},
		"unlocked":     {[]Command{{Operation: &UnlockDatagrams{}}}, bootID, false},
		"old disk":     {nil, bootID + 1, false},
	} {
		machine, class := NewMachine(1, true), Class{Customer: 1}
		applyCommand := func(command Command, payloadBytes int) *Result {
			command.Stream.Spacecraft, command.ProcessID = 1, 7
			return machine.Apply(1, &command, payloadBytes)
		}
		applyCommand(Command{Operation: &ResumeDatagrams{BootID: uint64(bootID)}}, 0)
		applyCommand(Command{Operation: &SaveDatagram{Incarnation: 1, Counter: 1, Class: class}}, 100)
		for _, command := range test.commands {
			if applyCommand(command, 0); IsOperation[UnlockDatagrams](&command) && !machine.IsCounted(&command) {
				t.Errorf("%s: the unlock is not counted", name)
			}
		}
		result, events := applyCommand(Command{Operation: &ResumeDatagrams{BootID: test.nextBootID}}, 0), machine.GetEventBatch()
		isKept, isReported := len(machine.GetQueue(1).ListDatagrams(class)) == 1, len(events) == 1 && events[0].Kind == EventOutcomeUnknown
		if isKept != test.isKept || isReported == test.isKept || len(result.ExpiredDatagrams) > 0 {
			t.Errorf("%s: the datagram is kept: %t, with events %+v and %d ICMP errors", name, isKept, events, len(result.ExpiredDatagrams))
		}
	}
}
