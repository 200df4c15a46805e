package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/wire/fuzzinput"
)

// startFuzzPair returns a pair with streams that are delivered, in transit, queued, dependent and opened on board.
func startFuzzPair(t testing.TB) (pair *testPair, numbers []uint64) {
	pair = newTestPair(t)
	numbers = []uint64{pair.saveUpload(100), pair.saveUpload(100), pair.saveUpload(100), pair.space.openStream(0)}
	pair.ground.release(numbers[1], 50)
	pair.space.release(numbers[3], 0)
	pair.ground.transmit(numbers[0], pair.space)
	pair.ground.transmit(numbers[1], pair.space)
	pair.deliverToPayload(numbers[0], 100)
	pair.space.transmit(numbers[0], pair.ground)
	pair.space.transmit(numbers[3], pair.ground)
	incomplete := pair.ground.openStream(0)
	pair.ground.apply(incomplete, custody.Command{Operation: &custody.Append{}}, 100)
	return pair, append(numbers, pair.ground.openStream(numbers[1]), 1, 3, incomplete)
}

// FuzzApply applies any commands, a peer's reports among them. Besides what testSide.apply
// checks, an outcome must never change, and exactly the bodies that are indexed must be retained.
func FuzzApply(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(fuzzinput.GenerateSeed(seed, 200), seed%2 == 0)
	}
	f.Fuzz(func(t *testing.T, data []byte, isOnBoard bool) {
		pair, numbers := startFuzzPair(t)
		side, outcomes := map[bool]*testSide{false: pair.ground, true: pair.space}[isOnBoard], map[uint64]custody.State{}
		for input := (&fuzzinput.Reader{Data: data[:min(len(data), 300)]}); len(input.Data) > 0; {
			command, number := custody.Command{Operation: input.ReadOneOf(custody.OperationKinds[1:])}, uint64(0)
			if index := input.ReadIndex(2 * len(numbers)); index < len(numbers) && !custody.IsOperation[custody.SaveReports](&command) {
				number = numbers[index]
			}
			if custody.IsOperation[custody.Expire](&command) {
				pair.now = pair.now.Add(time.Duration(input.ReadIndex(100)) * testLifetime)
			}
			side.apply(number, command, input.ReadIndex(256))
			if stream := side.GetQueue(1).GetStream(number); stream != nil && input.ReadIndex(2) == 0 { // It may be a plain append.
				side.apply(number, custody.Command{OwnerEpoch: stream.OwnerEpoch, Operation: &custody.Append{Offset: stream.Out.Saved}}, 10)
			}
			indexedCount := side.GetQueue(1).countDatagrams() + len(side.ListHistoryBatches())
			for _, stream := range side.GetQueue(1).ListStreamsWithHistory(func(*custody.Stream) bool { return true }) {
				if outcome := outcomes[stream.Sequence]; outcome.IsOutcome() && outcome != stream.State {
					t.Fatalf("%+v changed the outcome %s of %+v", command, outcome, stream)
				}
				if view := side.BuildLinkStream(stream, pair.boot); view.SendStart > view.SendLimit || view.SendLimit > view.SendEnd {
					t.Fatalf("after %+v, the link's view is %+v, expected ascending send offsets", command, view)
				}
				outcomes[stream.Sequence], indexedCount = stream.State, indexedCount+len(stream.In.Extents)
				if stream.Out.Source == nil { // The extent of a Source has no body.
					indexedCount += len(stream.Out.Extents)
				}
			}
			if indexedCount != len(side.retained) {
				t.Fatalf("after %+v, %d bodies are indexed and %d are retained", command, indexedCount, len(side.retained))
			}
		}
	})
}

func (q *Queue) countDatagrams() (count int) {
	for _, datagrams := range q.datagrams {
		count += len(datagrams)
	}
	return count
}

func FuzzRestoredSnapshotSurvivesARoundTrip(f *testing.F) {
	pair, numbers := startFuzzPair(f)
	pair.ground.apply(numbers[2], custody.Command{Operation: &custody.Cancel{}}, 0)
	pair.ground.apply(numbers[2], custody.Command{Operation: &custody.Detach{}}, 0)
	pair.ground.apply(0, custody.Command{Operation: &custody.SaveDatagram{Counter: 1}}, 30)
	f.Add(pair.ground.Snapshot()())
	f.Fuzz(func(t *testing.T, data []byte) {
		machine, err := RestoreMachine(1, false, data)
		if err != nil {
			return
		}
		expected := machine.Snapshot()()
		if restored, err := RestoreMachine(1, false, expected); err != nil || len(restored.Snapshot()()) != len(expected) {
			t.Fatalf("the snapshot of a restored machine changed when it was restored; error %v", err)
		}
	})
}
