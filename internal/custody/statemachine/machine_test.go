package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func listEventKinds(machine *Machine) (kinds []custody.EventKind) {
	for _, event := range machine.GetRecentHistory().Events {
		kinds = append(kinds, event.Kind)
	}
	return kinds
}

func TestP1RepeatedAndOverlappingAppendsAddEachByteOnce(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	for _, write := range []struct{ offset, length, expectedSaved int }{{0, 100, 100}, {0, 100, 100}, {50, 100, 150}, {200, 10, 150}} {
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: uint64(write.offset)}}, write.length)
		if saved := pair.ground.getStream(number).Out.Saved; saved != uint64(write.expectedSaved) {
			t.Fatalf("after %+v, %d bytes are saved", write, saved)
		}
	}
	if len(pair.ground.retained) != 2 {
		t.Fatalf("%d bodies are retained, expected 2", len(pair.ground.retained))
	}
}

func TestP1GroundKeepsBytesUntilThePayloadHasThem(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	if out := pair.ground.getStream(number).Out; out.Durable != 100 || out.CountHeldBytes() != 100 {
		t.Fatalf("with the bytes on board but undelivered, the ground has %+v", out)
	}
	pair.deliverToPayload(number, 100)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateDelivered, 100, 0)
}

func TestP1StreamThatAnEarlierBootMayHaveRunIsNotSentAgain(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.rebootWithEmptyDisk()
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 0, 100)
	if pair.space.getStream(number) != nil {
		t.Fatal("the new boot received the stream")
	}
	retried := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{}}, 0).Stream
	if again := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{}}, 0).Stream; retried.Out.CountHeldBytes() != 100 || again != retried {
		t.Fatalf("retry gave %+v, then %+v", retried, again)
	}
}

func TestP1SpacecraftOnAnOldDiskDoesNotConnectAgain(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	oldDisk, _ := RestoreMachine(1, true, pair.space.Snapshot()())
	pair.deliverToPayload(number, 40)
	pair.exchangeReports(number)
	pair.space.Machine = oldDisk
	pair.ground.transmit(number, pair.space)
	if delivered := pair.deliverToPayload(number, 100); delivered != 0 {
		t.Fatalf("%d bytes were delivered a second time", delivered)
	}
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 40, 60)
}

func TestP5UnreleasedStreamExpiresAtItsDeadline(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.advanceTime(testLifetime - time.Second)
	pair.requireState(number, custody.StateQueued, 0, 0)
	pair.advanceTime(time.Second)
	pair.requireState(number, custody.StateExpired, 0, 0)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	if kinds := listEventKinds(pair.ground.Machine); pair.space.getStream(number) != nil || !slices.Equal(kinds, []custody.EventKind{custody.EventExpired}) {
		t.Fatalf("the spacecraft has %+v, and the events are %v", pair.space.getStream(number), kinds)
	}
}

func TestP5ReleasedBytesAreUnconfirmedUntilTheSpacecraftAcceptsTheCut(t *testing.T) {
	for delivered, expected := range map[uint64]custody.State{40: custody.StateExpired, 100: custody.StateDelivered} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		pair.ground.release(number, 100)
		pair.ground.transmit(number, pair.space)
		pair.deliverToPayload(number, delivered)
		pair.advanceTime(testLifetime)
		pair.requireState(number, custody.StateUnconfirmed, 0, 100)
		pair.ground.transmit(number, pair.space)
		pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopCut, Delivered: delivered, Sent: delivered}}, 0)
		pair.exchangeReports(number)
		pair.requireState(number, expected, delivered, 0)
	}
}

func TestDependentStreamFollowsItsDependency(t *testing.T) {
	pair := newTestPair(t)
	firmware, cancelled := pair.saveUpload(100), pair.saveUpload(100)
	activate, orphan := pair.ground.openStream(firmware), pair.ground.openStream(cancelled)
	if pair.ground.release(activate, 1); pair.ground.getStream(activate).IsReleased {
		t.Fatal("the stream overtook its dependency")
	}
	pair.ground.apply(cancelled, custody.Command{Operation: &custody.Cancel{}}, 0)
	pair.requireState(orphan, custody.StateFailed, 0, 0)
	pair.ground.release(firmware, 100)
	pair.exchangeReports(firmware)
	pair.deliverToPayload(firmware, 100)
	pair.exchangeReports(firmware)
	if !pair.ground.getStream(activate).NeedsLink() {
		t.Fatal("the stream is still held")
	}
}

func TestReleaseOpensEarlierStreamsFirst(t *testing.T) {
	pair := newTestPair(t)
	first, second := pair.saveUpload(10*custody.OpeningBytes), pair.saveUpload(10)
	pair.ground.release(second, 10)
	report := pair.ground.BuildLinkStream(pair.ground.getStream(second), pair.boot).Report
	if limit := pair.ground.getStream(first).Out.SendLimit; limit != custody.OpeningBytes || report.After != first {
		t.Fatalf("the first stream's limit is %d, and the second follows %d", limit, report.After)
	}
}

func TestOldEdgeIsFenced(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	pair.ground.apply(number, custody.Command{OwnerEpoch: 2, Operation: &custody.Attach{}}, 0)
	result := pair.ground.apply(number, custody.Command{OwnerEpoch: 1, Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	if result.Failure != custody.FailureFenced || result.Stream.IsDetached {
		t.Fatalf("the old edge's detach gave %+v", result)
	}
}

func TestBytesSavedWithoutTheTimeAgeFromWhenItIsKnown(t *testing.T) {
	pair := newTestPair(t)
	synchronizedAt := pair.now
	pair.now = 0
	number := pair.space.openStream(0)
	pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 100)
	pair.now = synchronizedAt
	pair.space.apply(0, custody.Command{Operation: &custody.Expire{}}, 0)
	if deadline := pair.space.getStream(number).Out.GetDeadline(); deadline != synchronizedAt.Add(testLifetime) {
		t.Fatalf("the deadline is %s", deadline)
	}
}

// applyRandomStep performs one action of a client, the link, the payload or time on a stream.
func applyRandomStep(pair *testPair, random *rand.Rand, number uint64, received map[uint64]uint64) {
	side, peer := pair.ground, pair.space
	if random.IntN(2) == 0 {
		side, peer = peer, side
	}
	stream := side.getStream(number)
	switch action := random.IntN(40); {
	case stream == nil:
	case action < 8 && stream.IsEstablished:
		side.apply(number, custody.Command{Operation: &custody.Append{Offset: stream.Out.Saved, IsFIN: action < 2}}, random.IntN(100))
	case action < 16:
		side.release(number, random.Uint64N(400))
	case action < 30:
		side.transmit(number, peer)
	case action < 36:
		received[number] = max(received[number], pair.deliverToPayload(number, random.Uint64N(400)))
	case action == 36 && side.isOnBoard:
		side.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: received[number], Sent: received[number]}}, 0)
	case action == 36:
		side.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	case action == 37 && !side.isOnBoard:
		side.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
	default:
		pair.now = pair.now.Add(testLifetime / 4)
		side.apply(0, custody.Command{Operation: &custody.Expire{}}, 0)
	}
}

func TestRandomHistoriesEndWithOneTrueOutcomeAndNoLeak(t *testing.T) {
	for seed := range uint64(60) {
		pair, random, received := newTestPair(t), rand.New(rand.NewPCG(seed, 0)), map[uint64]uint64{}
		numbers := []uint64{pair.ground.openStream(0), pair.ground.openStream(0), pair.space.openStream(0)}
		for range 150 {
			applyRandomStep(pair, random, numbers[random.IntN(len(numbers))], received)
		}
		for range 2 {
			pair.advanceTime(idleTimeout)
			for _, number := range numbers {
				pair.space.release(number, 0)
				pair.exchangeReports(number)
				pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopCut, Delivered: received[number]}}, 0)
				pair.exchangeReports(number)
			}
		}
		requireTrueOutcomes(pair, seed, numbers, received)
	}
}

func requireTrueOutcomes(pair *testPair, seed uint64, numbers []uint64, received map[uint64]uint64) {
	t := pair.t
	for _, number := range numbers {
		outcomes := slices.DeleteFunc(slices.Clone(pair.ground.GetRecentHistory().Events), func(event custody.Event) bool {
			return event.Stream.Number != number || !custody.State(event.Kind).IsOutcome()
		})
		stream := pair.ground.getStream(number)
		if len(outcomes) != 1 || !isFinished(stream) || pair.space.getStream(number) != nil {
			t.Fatalf("seed %d: outcomes %+v, ground %+v, spacecraft %+v", seed, outcomes, stream, pair.space.getStream(number))
		}
		if !stream.ID.IsFromSpace() && outcomes[0].DeliveredBytes != received[number] {
			t.Fatalf("seed %d: the payload has %d bytes, but the outcome is %+v", seed, received[number], outcomes[0])
		}
	}
	if len(pair.ground.retained)+len(pair.space.retained) > 0 {
		t.Fatalf("seed %d: bodies %v and %v were never released", seed, pair.ground.retained, pair.space.retained)
	}
}

func TestP1OldDiskDoesNotRepeatADeliveryThatTheGroundNeverHeardOf(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	oldDisk, _ := RestoreMachine(1, true, pair.space.Snapshot()())
	pair.deliverToPayload(number, 40)
	pair.space.Machine = oldDisk
	pair.startProcess(pair.boot.ID + 2*maxRollbackCount)
	pair.ground.transmit(number, pair.space)
	if delivered := pair.deliverToPayload(number, 100); delivered != 0 {
		t.Fatalf("%d bytes were delivered a second time", delivered)
	}
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 0, 100)
}

func TestP5ReleasedEmptyStreamIsUnconfirmedUntilTheSpacecraftAcceptsTheCut(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(0)
	pair.ground.release(number, 0)
	pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
	pair.requireState(number, custody.StateUnconfirmed, 0, 0)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateCancelled, 0, 0)
}
