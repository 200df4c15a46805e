package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	longQueueStreamCount = 2000
	testSliceLength      = 100
)

// newLongQueue returns a machine with unreleased streams of one class and deadline, and a function that applies commands to it.
func newLongQueue() (*Machine, func(elapsed time.Duration, number uint64, command custody.Command, bodyBytes int) *custody.Result) {
	machine, index, start := NewMachine(1, false), uint64(0), fleet.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	apply := func(elapsed time.Duration, number uint64, command custody.Command, bodyBytes int) *custody.Result {
		command.Now, command.Stream, index = start.Add(elapsed), fleet.StreamID{Spacecraft: 1, Number: number}, index+1
		return machine.Apply(index, &command, bodyBytes)
	}
	for range longQueueStreamCount {
		stream := apply(0, 0, custody.Command{Operation: &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: testLifetime}}}, 0).Stream
		apply(0, stream.ID.Number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 200)
	}
	return machine, apply
}

func TestBulkCommandsChangeOneSliceAtATime(t *testing.T) {
	for name, test := range map[string]struct {
		elapsed       time.Duration
		number        uint64
		command       custody.Command
		expectedState custody.State
	}{
		"expiry":                     {testLifetime, 0, custody.Command{Operation: &custody.Expire{}}, custody.StateExpired},
		"release of the last stream": {0, 2 * longQueueStreamCount, custody.Command{Operation: &custody.Release{Limit: 200}}, custody.StateActive},
	} {
		t.Run(name, func(t *testing.T) {
			machine, apply := newLongQueue()
			switch operation := test.command.Operation.(type) {
			case *custody.Expire:
				operation.SliceLength = testSliceLength
			case *custody.Release:
				operation.SliceLength = testSliceLength
			}
			for isIncomplete := true; isIncomplete; {
				result := apply(test.elapsed, test.number, test.command, 0)
				if isIncomplete = result.IsIncomplete; len(result.Changed) > 2*testSliceLength {
					t.Fatalf("a command with SliceLength %d reported %d changes", testSliceLength, len(result.Changed))
				}
			}
			for number := uint64(2); number <= 2*longQueueStreamCount; number += 2 {
				if state := machine.GetQueue(1).GetStream(number).State; state != test.expectedState {
					t.Fatalf("stream %d is %s, expected %s", number, state, test.expectedState)
				}
			}
		})
	}
}

func TestEndOfAStreamReportsOnlyItsReleasedSuccessor(t *testing.T) {
	machine, apply := newLongQueue()
	apply(0, 6, custody.Command{Operation: &custody.Release{}}, 0)
	for _, expected := range [][]uint64{{8}, {4, 6}} {
		if changed := apply(0, expected[0], custody.Command{Operation: &custody.Cancel{}}, 0).Changed; !slices.Equal(changed, expected) {
			t.Errorf("cancelling stream %d changed %d streams, expected %v", expected[0], len(changed), expected)
		}
	}
	if after := getNumber(machine.findPredecessor(machine.GetQueue(1).GetStream(6))); after != 2 {
		t.Errorf("the predecessor of stream 6 is %d, expected 2", after)
	}
}

func TestViewIgnoresLaterCommands(t *testing.T) {
	machine, apply := newLongQueue()
	view, positions := machine.OpenView(machine.GetQueue(1)), make(chan []custody.Position)
	defer view.Close()
	apply(testLifetime, 0, custody.Command{Operation: &custody.Expire{SliceLength: testSliceLength}}, 0)
	go func() { positions <- view.ListPositions() }()
	apply(testLifetime, 0, custody.Command{Operation: &custody.Expire{}}, 0)
	if actual := <-positions; len(actual) != longQueueStreamCount || actual[len(actual)-1].Bytes != 200*longQueueStreamCount {
		t.Errorf("the view has %d positions, expected %d of 200 bytes each", len(actual), longQueueStreamCount)
	}
}

func TestDatagramsWithMixedLifetimesExpireAtTheirDeadlines(t *testing.T) {
	pair, random := newTestPair(t), rand.New(rand.NewPCG(1, 1))
	var deadlines []fleet.Time
	for counter := range uint64(300) {
		deadline := pair.now.Add(10 * time.Second)
		if random.IntN(10) == 0 {
			deadline = pair.now.Add(time.Duration(1+random.IntN(20)) * time.Second)
		}
		deadlines = append(deadlines, deadline)
		pair.ground.apply(0, custody.Command{Operation: &custody.SaveDatagram{Counter: counter + 1, Class: custody.Class{Customer: 1}, Datagram: custody.Datagram{Deadline: deadline}}}, 10)
		pair.now = pair.now.Add(time.Duration(random.IntN(2)) * time.Second)
		for isIncomplete := true; isIncomplete; {
			isIncomplete = pair.ground.apply(0, custody.Command{Operation: &custody.Expire{SliceLength: 2}}, 0).IsIncomplete
		}
		deadlines = slices.DeleteFunc(deadlines, func(deadline fleet.Time) bool { return deadline <= pair.now })
		queue := pair.ground.GetQueue(1)
		if count, next := queue.GetCustomerUsage(1).DatagramCount, pair.ground.FindNextDeadline(queue); count != len(deadlines) || next != slices.Min(deadlines) {
			t.Fatalf("%d datagrams remain, the first due at %s; expected %d and %s", count, next, len(deadlines), slices.Min(deadlines))
		}
	}
}
