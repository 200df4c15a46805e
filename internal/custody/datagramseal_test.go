package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const sealTestTime = fleet.Time(1 << 60)

var sealTestClass = Class{Customer: 1}

// testBoot is one process of a spacecraft without a counter.
type testBoot struct {
	*Machine
	own       PeerBoot
	lastIndex uint64
}

// startBoot starts boot id on a copy of the disk of previous, or on an empty disk.
func startBoot(t *testing.T, id uint64, previous *testBoot) *testBoot {
	boot := &testBoot{Machine: NewMachine(1, true), own: PeerBoot{ID: id}}
	if previous != nil {
		machine, err := RestoreMachine(1, true, previous.Snapshot()())
		if err != nil {
			t.Fatal(err)
		}
		boot.Machine, boot.lastIndex = machine, previous.lastIndex
	}
	boot.applyCommand(Command{ResumeDatagrams: &id}, 0)
	return boot
}

func (b *testBoot) applyCommand(command Command, payloadBytes int) *Result {
	command.Stream.Spacecraft, command.ProcessID = 1, b.own.ID
	b.lastIndex++
	return b.Apply(b.lastIndex, &command, payloadBytes)
}

func (b *testBoot) saveDatagram(deadline fleet.Time) {
	b.applyCommand(Command{SaveDatagram: &SaveDatagram{Incarnation: b.own.ID, Counter: b.lastIndex, Class: sealTestClass, Datagram: Datagram{Deadline: deadline}}}, 100)
}

func (b *testBoot) sealDatagrams(isOpen bool) {
	seal := b.BuildDatagramSeal(b.GetQueue(1), b.own)
	if isOpen {
		seal.MaxCheckedIndex = b.lastIndex
		seal = b.GetQueue(1).BuildOpenDatagramSeal(*seal)
	}
	b.applyCommand(Command{SealDatagrams: seal}, 0)
}

// runWithEachSeal runs test with the open seal of an orderly stop, and with the closed one that earlier releases logged.
func runWithEachSeal(t *testing.T, test func(t *testing.T, isOpen bool)) {
	t.Run("open", func(t *testing.T) { test(t, true) })
	t.Run("closed", func(t *testing.T) { test(t, false) })
}

// startSession returns the number of datagrams that the boot may then send.
func (b *testBoot) startSession(ground *Machine, groundEpoch uint64) int {
	b.own.GroundEpoch = groundEpoch
	for range 2 { // A new leader saves the boot again.
		ground.Apply(1, &Command{Stream: fleet.StreamID{Spacecraft: 1}, SaveBoot: &KnownBoot{ID: b.own.ID}}, 0)
	}
	if b.HasSealedDatagrams(b.GetQueue(1)) {
		b.applyCommand(Command{UnsealDatagrams: &PeerBoot{ID: ground.GetQueue(1).GetLastBoot().PreviousID, GroundEpoch: groundEpoch}}, 0)
	}
	return len(b.GetQueue(1).ListDatagrams(sealTestClass))
}

func (b *testBoot) hasOnlyUnknownOutcomes() bool {
	events := b.outbox.Events
	return len(events) > 0 && !slices.ContainsFunc(events, func(event LocalEvent) bool { return event.Kind != EventOutcomeUnknown })
}

// startFirstBoot returns a boot that had a session, and then saved a datagram.
func startFirstBoot(t *testing.T) (first *testBoot, ground *Machine) {
	first, ground = startBoot(t, 10, nil), NewMachine(1, false)
	first.startSession(ground, 1)
	first.saveDatagram(sealTestTime)
	return first, ground
}

func TestP4OnlyOneBootSendsSealedDatagrams(t *testing.T) {
	runWithEachSeal(t, func(t *testing.T, isOpen bool) {
		first, ground := startFirstBoot(t)
		first.sealDatagrams(isOpen)
		unheard := startBoot(t, 11, first)
		unheard.saveDatagram(sealTestTime)
		unheard.sealDatagrams(isOpen)
		if count := startBoot(t, 12, unheard).startSession(ground, 1); count != 2 {
			t.Errorf("the next boot has %d datagrams, expected 2", count)
		}
		for index, disk := range []*testBoot{unheard, first} {
			boot := startBoot(t, uint64(13+index), disk)
			if boot.saveDatagram(sealTestTime); !boot.HasSealedDatagrams(boot.GetQueue(1)) {
				t.Errorf("old disk %d may send before the ground's answer", index)
			}
			if count := boot.startSession(ground, 1); count != 1 || !boot.hasOnlyUnknownOutcomes() {
				t.Errorf("old disk %d has %d datagrams and the events %+v, expected its own and unknown outcomes", index, count, boot.outbox.Events)
			}
		}
	})
}

func TestP4DatagramsWithoutAValidSealAreDiscarded(t *testing.T) {
	runWithEachSeal(t, func(t *testing.T, isOpen bool) {
		for name, change := range map[string]func(first *testBoot) (disk *testBoot, groundEpoch uint64){
			"crash": func(first *testBoot) (*testBoot, uint64) { return first, 1 },
			"later crash": func(first *testBoot) (*testBoot, uint64) {
				first.sealDatagrams(isOpen)
				return startBoot(t, 11, first), 1
			},
			"restored ground": func(first *testBoot) (*testBoot, uint64) {
				first.sealDatagrams(isOpen)
				return first, 2
			},
			"lost removal": func(first *testBoot) (*testBoot, uint64) {
				seal := first.BuildDatagramSeal(first.GetQueue(1), first.own)
				first.saveDatagram(sealTestTime)
				first.applyCommand(Command{SealDatagrams: seal}, 0)
				return first, 1
			},
		} {
			first, ground := startFirstBoot(t)
			disk, groundEpoch := change(first)
			if boot := startBoot(t, 12, disk); boot.startSession(ground, groundEpoch) != 0 || !boot.hasOnlyUnknownOutcomes() {
				t.Errorf("%s: the datagrams are kept, or the events are %+v", name, boot.outbox.Events)
			}
		}
	})
}

func TestP4SealedDatagramIsNotReportedExpired(t *testing.T) {
	runWithEachSeal(t, func(t *testing.T, isOpen bool) {
		first, _ := startFirstBoot(t)
		first.sealDatagrams(isOpen)
		boot := startBoot(t, 11, first)
		if result := boot.applyCommand(Command{Now: sealTestTime, Expire: true}, 0); len(result.ExpiredDatagrams) > 0 || !boot.hasOnlyUnknownOutcomes() {
			t.Errorf("there are %d ICMP errors and the events %+v, expected an unknown outcome", len(result.ExpiredDatagrams), boot.outbox.Events)
		}
	})
}

func TestDatagramLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	runWithEachSeal(t, func(t *testing.T, isOpen bool) {
		first, _ := startFirstBoot(t)
		if first.saveDatagram(fleet.Time(time.Hour)); !first.GetQueue(1).HasRelativeDeadline() {
			t.Error("HasRelativeDeadline is false")
		}
		first.applyCommand(Command{SaveUptime: new(uint64(10)), Uptime: 20 * time.Minute}, 0)
		first.sealDatagrams(isOpen)
		boot := startBoot(t, 11, first)
		boot.applyCommand(Command{SaveUptime: new(uint64(11))}, 0)
		if datagrams := boot.GetQueue(1).ListDatagrams(sealTestClass); len(datagrams) != 2 || datagrams[0].Deadline != sealTestTime || datagrams[1].Deadline != fleet.Time(40*time.Minute) {
			t.Errorf("the datagrams are %+v, expected the first unchanged, and 40 minutes for the second", datagrams)
		}
	})
}

func TestP4OpenSealCoversLaterDatagramsUntilTheNextUnlock(t *testing.T) {
	for unlockCount, expectedCount := range map[uint64]int{0: 0, 1: 2, 2: 0} {
		first, ground := startFirstBoot(t)
		first.applyCommand(Command{SealDatagrams: first.GetQueue(1).BuildOpenDatagramSeal(DatagramSeal{BootID: first.own.ID + 1, GroundEpoch: 1})}, 0)
		first.saveDatagram(sealTestTime)
		for _, unlock := range []DatagramUnlock{{first.own.ID, unlockCount}, {first.own.ID, 0}, {99, 5}} {
			ground.Apply(1, &Command{Stream: fleet.StreamID{Spacecraft: 1}, SaveDatagramUnlock: &unlock}, 0)
		}
		first.startSession(ground, 1)
		if count := startBoot(t, 20, first).startSession(ground, 1); count != expectedCount {
			t.Errorf("after %d unlocks, the next boot may send %d datagrams, expected %d", unlockCount, count, expectedCount)
		}
		if copied := startBoot(t, 30, first); copied.startSession(ground, 1) != 0 || !copied.hasOnlyUnknownOutcomes() {
			t.Errorf("after %d unlocks, a second start from the disk did not discard its datagrams with unknown outcomes", unlockCount)
		}
	}
}

func TestP4OpenSealFailsInALogThatLacksARemoval(t *testing.T) {
	first, ground := startFirstBoot(t)
	sealOfEmptyQueue := NewMachine(1, true).GetQueue(1).BuildOpenDatagramSeal(DatagramSeal{BootID: first.own.ID, GroundEpoch: 1})
	if failure := first.applyCommand(Command{SealDatagrams: sealOfEmptyQueue}, 0).Failure; failure != FailureConflict {
		t.Errorf("the seal's failure is %v, expected FailureConflict", failure)
	}
	if count := startBoot(t, 20, first).startSession(ground, 1); count != 0 {
		t.Errorf("the next boot may send %d datagrams, expected 0", count)
	}
}

func TestP4OpenSealChecksRemovalsThroughMaxCheckedIndex(t *testing.T) {
	first, _ := startFirstBoot(t)
	seal := first.GetQueue(1).BuildOpenDatagramSeal(DatagramSeal{BootID: first.own.ID, GroundEpoch: 1})
	first.saveDatagram(sealTestTime)
	seal.MaxCheckedIndex, _ = first.GetQueue(1).summarizeDatagrams()
	if failure := first.applyCommand(Command{SealDatagrams: seal}, 0).Failure; failure != FailureConflict {
		t.Errorf("in a log that lacks a removal, the seal's failure is %v, expected FailureConflict", failure)
	}
	seal.MaxCheckedIndex = seal.LastIndex
	if first.applyCommand(Command{SealDatagrams: seal}, 0); !first.HasDatagramSeal() {
		t.Error("a save above MaxCheckedIndex prevented the seal")
	}
}

func TestP4OpenSealExpiresTheDatagramsThatItDoesNotCheck(t *testing.T) {
	for _, deadline := range []fleet.Time{sealTestTime, sealTestTime + 1, fleet.Time(time.Hour)} {
		boot := startBoot(t, 10, nil)
		seal := boot.GetQueue(1).BuildOpenDatagramSeal(DatagramSeal{BootID: 10, GroundEpoch: 1, BuiltAt: sealTestTime})
		boot.saveDatagram(deadline) // The log lacks its removal.
		boot.applyCommand(Command{Now: sealTestTime, SealDatagrams: seal}, 0)
		if isOverdue := deadline == sealTestTime; boot.HasDatagramSeal() != isOverdue || boot.GetQueue(1).HasDatagrams() == isOverdue {
			t.Errorf("deadline %d: HasDatagramSeal = %t and HasDatagrams = %t", deadline, boot.HasDatagramSeal(), boot.GetQueue(1).HasDatagrams())
		}
	}
}

func TestP4InheritedDatagramsStayInDoubtUnderAnOpenSeal(t *testing.T) {
	runWithEachSeal(t, func(t *testing.T, isOpen bool) {
		first, _ := startFirstBoot(t)
		first.sealDatagrams(isOpen)
		boot := startBoot(t, 11, first)
		queue := boot.GetQueue(1)
		boot.applyCommand(Command{SealDatagrams: queue.BuildOpenDatagramSeal(*boot.BuildDatagramSeal(queue, boot.own))}, 0)
		if boot.applyCommand(Command{Now: sealTestTime, Expire: true}, 0); !boot.hasOnlyUnknownOutcomes() {
			t.Errorf("the events are %+v, expected an unknown outcome", boot.outbox.Events)
		}
	})
}
