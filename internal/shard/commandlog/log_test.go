package commandlog

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// testGroup commits each entry at once. Its log retains every body.
type testGroup struct {
	replication.Group
	*loop.Scheduler
	loop      loop.Loop
	log       *Log
	lastIndex uint64
	entries   map[uint64][]byte
	retained  []Body
}

func newTestGroup() *testGroup {
	g := &testGroup{Scheduler: loop.NewScheduler(1), entries: map[uint64][]byte{}}
	g.loop = g.NewLoop()
	g.log = NewFlusher(g.loop, fleet.ClockFunc(func() fleet.Time { return fleet.Time(g.Now()) }), time.Second).NewLog(g, func(reference uint64, _ *custody.Command, bodyBytes int, observer Observer) {
		if bodyBytes > 0 {
			g.retained = append(g.retained, Body{reference, bodyBytes})
		}
		observer.ObserveResult(&custody.Result{})
	})
	g.log.StartLeading()
	return g
}

func (g *testGroup) Propose(command, body []byte, _ func(any, error)) {
	g.loop.Post(func() {
		if g.lastIndex++; len(body) > 0 {
			g.entries[g.lastIndex] = body
		}
		g.log.Apply(replication.Entry{Index: g.lastIndex, Command: command, BodyBytes: len(body)})
	})
}

func (g *testGroup) ReadBody(index uint64, done func([]byte, error)) { done(g.entries[index], nil) }

func (g *testGroup) FreeBody(index uint64) { delete(g.entries, index) }

func TestBodiesStayReadableUntilEachIsFreed(t *testing.T) {
	const commandCount = 2000
	g := newTestGroup()
	var expected [][]byte
	for index := range commandCount {
		body := bytes.Repeat([]byte{byte(index)}, g.Random.IntN(4)*g.Random.IntN(100))
		if index%200 == 0 {
			body = make([]byte, 2*maxBatchBytes)
		}
		if g.log.Propose(&custody.Command{Operation: &custody.Append{}}, body, Options{}, noObserver); len(body) > 0 {
			expected = append(expected, body)
		}
	}
	if g.RunFor(0); g.lastIndex > commandCount/20 || !slices.IsSortedFunc(g.retained, func(a, b Body) int { return cmp.Compare(a.Reference, b.Reference) }) {
		t.Fatalf("%d commands took %d entries, or their references do not ascend", commandCount, g.lastIndex)
	}
	for len(expected) > 0 {
		if len(expected)%100 == 1 {
			g.log.ReadBodies(g.retained, func(actual [][]byte, _ bool) {
				if !reflect.DeepEqual(actual, expected) {
					t.Fatalf("the %d retained bodies differ from those proposed", len(expected))
				}
			})
			var references []uint64
			for _, body := range g.retained {
				references = append(references, body.Reference)
			}
			g.log.RestoreReferences(CountReferences(slices.Values(references)))
		}
		index := g.Random.IntN(len(expected))
		g.log.FreeBody(g.retained[index].Reference)
		g.retained, expected = slices.Delete(g.retained, index, index+1), slices.Delete(expected, index, index+1)
	}
	if len(g.entries)+len(g.log.extraReferences) > 0 {
		t.Errorf("entries %v and %d reference counts remain, expected none", slices.Sorted(maps.Keys(g.entries)), len(g.log.extraReferences))
	}
}

func TestWaitingCommandIsFlushedOrFailed(t *testing.T) {
	for name, test := range map[string]struct {
		trigger   func(*testGroup)
		isApplied bool
	}{
		"delay":          {func(g *testGroup) { g.RunFor(time.Second) }, true},
		"urgent command": {func(g *testGroup) { g.log.Propose(&custody.Command{}, nil, Options{}, noObserver) }, true},
		"new leadership": {func(g *testGroup) { g.log.StopLeading(); g.log.StartLeading(); g.RunFor(time.Second) }, false},
	} {
		g := newTestGroup()
		var outcomes []bool
		g.log.Propose(&custody.Command{}, []byte{1}, Options{Urgency: UrgencyNextTick}, ObserverFunc(func(result *custody.Result) { outcomes = append(outcomes, result != nil) }))
		if g.RunFor(time.Millisecond); len(outcomes) > 0 {
			t.Fatalf("%s: the command did not wait", name)
		}
		test.trigger(g)
		if g.RunFor(0); !slices.Equal(outcomes, []bool{test.isApplied}) || (len(g.retained) > 0) != test.isApplied {
			t.Errorf("%s: the outcomes are %v with %d bodies, expected only %t", name, outcomes, len(g.retained), test.isApplied)
		}
	}
}

const goldenBatch = "0305010180808080808080801004060703000008090a0001" + "050100000000000000000002" + "050e000100000001a0" +
	"05020100000000000900010200000304" + "0503000000000007" + "050400000000000701" + "05050000000000070001" + "0506000000000007" + "0507000000000001a0"

var goldenCommands = []custody.Command{
	{
		Now: 1 << 60, MaxClockLag: 3, Stream: fleet.StreamID{Spacecraft: 4, Number: 6}, OwnerEpoch: 7,
		Operation: &custody.Append{Offset: 8, IsFIN: true, StartHash: 9, EndHash: 10},
	},
	{Operation: &custody.Append{IsRefused: true}},
	{Now: 1, Operation: &custody.Cancel{}},
	{Uptime: 9, Operation: &custody.Release{Limit: 1, BootID: 2, StagedUntil: 3, SliceLength: 4}},
	{Operation: &custody.Receive{Offset: 7}},
	{Operation: &custody.Merge{Offset: 7, IsInbound: true}},
	{Operation: &custody.MarkDelivered{Offset: 7, IsComplete: true}},
	{Operation: &custody.RaiseReadLimit{Limit: 7}},
	{Operation: &custody.Confirm{}},
}

func TestGoldenBatch(t *testing.T) {
	encoded := []byte{batchVersion}
	for index := range goldenCommands {
		encoded = appendCommand(encoded, &goldenCommands[index], 5)
	}
	if actual := hex.EncodeToString(encoded); actual != goldenBatch {
		t.Errorf("the batch is %s, expected %s", actual, goldenBatch)
	}
	decoded, err := new(decoder).decodeEntry(replication.Entry{Index: 2, Command: encoded})
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range goldenCommands {
		if actual := decoded[index]; !reflect.DeepEqual(actual.command, expected) || actual.reference != 0x8000_0000_0000_8000+uint64(5*index) {
			t.Errorf("command %d is %+v, expected %+v", index, actual, expected)
		}
	}
	if err := newTestGroup().log.CheckEntry(append(encoded, 0, 127, 0)); !errors.Is(err, wire.ErrUnknownFormat) {
		t.Errorf("an unknown kind gives %v, expected ErrUnknownFormat", err)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	seed, _ := hex.DecodeString(goldenBatch)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		commands, err := new(decoder).decodeEntry(replication.Entry{Index: 2, Command: encoded})
		for position := 0; err == nil && position < len(commands); position++ {
			if index, _ := splitReference(commands[position].reference); index != 2 {
				t.Fatalf("command %d refers to entry %d, expected 2", position, index)
			}
		}
	})
}

func TestFlushCreditLimitsEntriesOfConcurrentClientsOnly(t *testing.T) {
	const stepCount, stepTime = 2000, time.Millisecond
	for clientCount, expectedCount := range map[int]int{1: stepCount, 2: int((stepCount*stepTime + flushBurstTime) / flushInterval)} {
		g := newTestGroup()
		for range stepCount {
			for range clientCount {
				proposedAt := g.loop.Now()
				g.log.Propose(&custody.Command{}, nil, Options{}, ObserverFunc(func(*custody.Result) {
					if delay := g.loop.Now() - proposedAt; delay > flushInterval {
						t.Fatalf("a command waited %v, expected at most %v", delay, flushInterval)
					}
				}))
			}
			g.RunFor(stepTime)
		}
		if difference := int(g.lastIndex) - expectedCount; difference < -2 || difference > 2 {
			t.Errorf("%d clients caused %d entries, expected %d", clientCount, g.lastIndex, expectedCount)
		}
	}
}

func TestOnlyAppendsAndMergesAreUploads(t *testing.T) {
	for operation, expected := range map[custody.Operation]bool{&custody.Append{}: true, &custody.Merge{}: true, &custody.Receive{}: false, &custody.ChangeBlobs{}: false} {
		encoded := appendCommand(EncodeEmptyEntry(), &custody.Command{Operation: operation}, 1<<20)
		if IsUpload(encoded) != expected || IsUpload(encoded[:4]) {
			t.Errorf("IsUpload for a %T is %t, and %t for its prefix, expected %t and false", operation, IsUpload(encoded), IsUpload(encoded[:4]), expected)
		}
	}
}
