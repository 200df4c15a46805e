package custody

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Seeds cycle through measured steps only, reboots that do not step forward, and arbitrary reboots.
// A forward step at a reboot equals downtime, so with arbitrary reboots only lifetimes that began at a clock error no lower than the current one are checked.
func TestChainOfStepsKeepsRemainingLifetimes(t *testing.T) {
	type savedItem struct {
		number       uint64
		trueDeadline fleet.Time
		// maxExtension sums the true time between the commands around each reboot.
		clockError, maxExtension time.Duration
	}
	for seed := range uint64(90) {
		random, pair, class := rand.New(rand.NewPCG(seed, 0)), newTestPair(t), Class{Customer: 1}
		pair.startClockEpoch(0)
		var items []savedItem
		var clockError time.Duration
		epochs := map[fleet.Time]bool{pair.now: true}
		for stepIndex := range 12 {
			items = append(items, savedItem{pair.saveUpload(100), pair.now.Add(testLifetime - clockError), clockError, 0})
			pair.ground.apply(0, Command{SaveDatagram: &SaveDatagram{Counter: uint64(stepIndex + 1), Class: class, Datagram: Datagram{Deadline: pair.now.Add(testLifetime)}}}, 10)
			elapsed, step := time.Duration(1+random.IntN(30))*2*time.Second, time.Duration(random.IntN(7)-3)*47*time.Minute-clockError
			isReboot := random.IntN(2) == 0 && (seed%3 == 2 || seed%3 == 1 && step <= 0)
			for epochs[pair.now.Add(elapsed+step)] { // The start time identifies an epoch.
				elapsed += 2 * time.Second
			}
			if pair.now, clockError = pair.now.Add(elapsed), clockError+step; isReboot {
				pair.now = pair.now.Add(step)
				pair.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(pair.now, false)}, 0)
			} else {
				pair.correctClock(step)
			}
			epochs[pair.now] = true
			for index := range items {
				item := &items[index]
				if isReboot {
					item.maxExtension += elapsed
				}
				stream := pair.ground.getStream(item.number)
				for _, deadline := range []fleet.Time{stream.Out.getDeadline(), stream.Spec.ConnectDeadline, pair.ground.GetQueue(1).ListDatagrams(class)[index].Deadline} {
					extension := deadline.Sub(item.trueDeadline) - clockError
					if extension > item.maxExtension || extension < 0 && (seed%3 != 2 || clockError <= item.clockError) {
						t.Fatalf("seed %d, step %d: lifetime %d changed by %s, expected 0 to %s", seed, stepIndex, index, extension, item.maxExtension)
					}
				}
			}
		}
	}
}

func TestBackwardStepLowersNoDeadlineOnBoard(t *testing.T) {
	for _, isOnBoardFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isOnBoardFirst=", isOnBoardFirst), func(t *testing.T) {
			const byteCount = OpeningBytes + 1
			pair := newTestPair(t)
			pair.startClockEpoch(0)
			number, deadline := pair.saveUpload(byteCount), pair.now.Add(testLifetime)
			if isOnBoardFirst {
				pair.ground.release(number, byteCount)
				pair.exchangeReports(number)
			}
			pair.correctClock(-time.Hour)
			pair.ground.release(number, byteCount)
			pair.exchangeReports(number)
			onboard := pair.space.getStream(number)
			marks := append(pair.ground.getStream(number).ListOutboundDeadlines(0, byteCount, 0), DeadlineMark{Deadline: onboard.Spec.ConnectDeadline})
			for _, mark := range append(marks, onboard.In.PeerDeadlines...) {
				if mark.Deadline < deadline {
					t.Errorf("the spacecraft gets the deadline %s, expected at least %s", mark.Deadline, deadline)
				}
			}
		})
	}
}

func TestBackwardStepLowersNoDeadlineFromTheSpacecraft(t *testing.T) {
	pair := newTestPair(t)
	pair.startClockEpoch(0)
	number, mark := pair.saveUpload(100), DeadlineMark{End: 10, Deadline: pair.now.Add(testLifetime)}
	pair.correctClock(testLifetime / 2)
	pair.ground.apply(number, Command{SaveDeadlines: []DeadlineMark{mark}}, 0)
	for _, step := range []time.Duration{-testLifetime / 2, testLifetime / 2} {
		pair.correctClock(step)
		if actual := pair.ground.getStream(number).In.PeerDeadlines[0]; actual != mark {
			t.Errorf("after a step of %s, the mark is %v, expected %v", step, actual, mark)
		}
	}
}

// A mark also covers all earlier bytes, so it stays raised while a byte from before the step is undelivered.
func TestBytesSavedAfterBackwardStepHaveExactDeadlineOnBoard(t *testing.T) {
	for deliveredBytes, expectedExtension := range map[uint64]time.Duration{100: 0, 99: time.Hour} {
		pair := newTestPair(t)
		pair.startClockEpoch(0)
		number := pair.ground.openStream(0)
		pair.ground.apply(number, Command{Append: &Append{}}, 100)
		pair.ground.release(number, 100)
		pair.exchangeReports(number)
		pair.correctClock(-time.Hour)
		pair.deliverToPayload(number, deliveredBytes)
		pair.exchangeReports(number)
		pair.ground.apply(number, Command{Append: &Append{Offset: 100}}, 10)
		pair.ground.release(number, 110)
		pair.exchangeReports(number)
		marks, expected := pair.space.getStream(number).In.PeerDeadlines, DeadlineMark{End: 110, Deadline: roundDeadline(pair.now.Add(testLifetime + expectedExtension))}
		if len(marks) != 1 || marks[0] != expected {
			t.Errorf("with %d bytes delivered, the marks on board are %v, expected only %v", deliveredBytes, marks, expected)
		}
	}
}

func TestRepeatedMarkDoesNotUndoForwardStep(t *testing.T) {
	pair := newTestPair(t)
	pair.startClockEpoch(0)
	number := pair.saveDownlink(100)
	pair.space.release(number, 100)
	pair.exchangeReports(number)
	mark := pair.ground.getStream(number).In.PeerDeadlines[0]
	expected := mark
	for _, step := range []time.Duration{testLifetime / 2, -testLifetime / 2} {
		pair.correctClock(step)
		pair.ground.apply(number, Command{SaveDeadlines: []DeadlineMark{mark}}, 0)
		expected.Deadline = expected.Deadline.Add(step)
		if actual := pair.ground.getStream(number).In.PeerDeadlines[0]; actual != expected {
			t.Errorf("after a step of %s, the mark is %v, expected %v", step, actual, expected)
		}
	}
}
