package history

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// archive is a state machine with its batches and their index.
type archive struct {
	t           testing.TB
	machine     *statemachine.Machine
	table       Table
	bodies      map[uint64][]byte
	lastIndex   uint64
	streamCount int
}

func newArchive(t testing.TB, table Table) *archive {
	return &archive{t: t, machine: statemachine.NewMachine(1, false), table: table, bodies: map[uint64][]byte{}}
}

func (a *archive) applyCommand(command custody.Command, body []byte) *custody.Result {
	a.lastIndex++
	command.Now = fleet.Time(1.8e18 + a.lastIndex)
	if len(body) > 0 {
		a.bodies[a.lastIndex] = body
	}
	return a.machine.Apply(a.lastIndex, &command, len(body))
}

func formatKey(streamIndex int) string { return fmt.Sprint("api:", streamIndex) }

// finishStreams alternates between customers 1 and 2, which each have one engineer of the same number.
func (a *archive) finishStreams(count int) {
	for range count {
		owner := 1 + a.streamCount%2
		id := a.applyCommand(custody.Command{Stream: fleet.StreamID{Spacecraft: 1}, Operation: &custody.Open{
			Spec: custody.Spec{Customer: fleet.CustomerID(owner), Lifetime: time.Hour}, Engineer: fleet.EngineerID(owner),
			Key: formatKey(a.streamCount), Label: fmt.Sprint("job-", a.streamCount/100),
		}}, nil).Stream.ID
		a.applyCommand(custody.Command{Stream: id, Operation: &custody.Cancel{}}, nil)
		a.streamCount++
	}
}

func (a *archive) archiveStreams(count int) {
	a.finishStreams(count)
	batch := BuildBatch(a.machine.GetRecentHistory(), math.MaxUint64, math.MaxInt64)
	if cap(batch.Body) > 2*len(batch.Body) {
		a.t.Errorf("a body of %d bytes has a capacity of %d", len(batch.Body), cap(batch.Body))
	}
	a.applyCommand(custody.Command{Operation: &batch.Command}, batch.Body)
}

func (a *archive) indexBatches(batches []custody.HistoryBatch) Reader {
	a.t.Helper()
	count, err := Reconcile(a.table, batches, a.machine.GetOverrideEpoch())
	for ; err == nil && count < len(batches); count++ {
		err = AddBatch(a.table, batches[:count+1], a.bodies[batches[count].Index])
	}
	if err != nil {
		a.t.Fatal(err)
	}
	return Reader{Recent: a.machine.GetRecentHistory(), Table: a.table, Batches: batches}
}

func runWithEachTable(t *testing.T, test func(*testing.T, *archive)) {
	for name, table := range map[string]Table{"memory": NewMemoryTable(), "file": NewFileTable(filepath.Join(t.TempDir(), "history"))} {
		t.Run(name, func(t *testing.T) { test(t, newArchive(t, table)) })
	}
}

func TestQueriesJoinArchivedAndRecentRecords(t *testing.T) {
	runWithEachTable(t, func(t *testing.T, a *archive) {
		a.archiveStreams(450)
		a.archiveStreams(500)
		a.finishStreams(50)
		reader := a.indexBatches(a.machine.ListHistoryBatches())
		a.archiveStreams(10) // The table gets ahead of reader.
		a.indexBatches(a.machine.ListHistoryBatches())

		events, err := reader.ListEvents(Scope{Customer: 2, Engineer: 2}, 100, math.MaxInt)
		latest, latestErr := reader.ListLatestEvents(Scope{Customer: 2, Spacecraft: 1}, 450)
		if slices.Reverse(latest); len(events) != 450 || events[0].Sequence != 102 || !slices.Equal(events, latest) {
			t.Errorf("got %d events (%v) and %d latest events (%v), expected the same 450", len(events), err, len(latest), latestErr)
		}
		for _, label := range []string{"job-4", "job-9"} {
			if infos, err := reader.ListStreams(Scope{Label: label}, math.MaxInt, func(stream *custody.Stream) bool { return stream.Label == label }); len(infos) != 100 {
				t.Errorf("label %s has %d streams (%v), expected 100", label, len(infos), err)
			}
		}
		own, _ := reader.FindStreamByKey(1, 2, formatKey(7))
		other, _ := reader.FindStreamByKey(1, 1, formatKey(7))
		if own == nil || own.ID.Number != 16 || other != nil {
			t.Errorf("key 7 gives %+v to its engineer and %+v to another, expected stream 16 and nil", own, other)
		}
		first, _ := reader.ListKeys(custody.KeyRecord{}, 300)
		if rest, err := reader.ListKeys(first[299], math.MaxInt); len(rest) != 710 {
			t.Errorf("%d keys follow the first 300 (%v), expected 710", len(rest), err)
		}
	})
}

func TestListingDecodesOnlyTheStreamsOfItsSummary(t *testing.T) {
	runWithEachTable(t, func(t *testing.T, a *archive) {
		a.archiveStreams(600)
		reader := a.indexBatches(a.machine.ListHistoryBatches())
		countDecoded := func(scope Scope) (count int) {
			if _, err := reader.ListStreams(scope, math.MaxInt, func(*custody.Stream) bool { count++; return true }); err != nil {
				t.Fatal(err)
			}
			return count
		}
		for summary, expectedCount := range map[StreamSummary]int{
			{}: 300, {State: custody.StateCancelled}: 300, {State: custody.StateFailed}: 0, {Port: 7}: 0, {Device: 1}: 0, {IsAbandoned: true}: 0,
		} {
			if count := countDecoded(Scope{Engineer: 1, Spacecraft: 1, Summary: summary}); count != expectedCount {
				t.Errorf("summary %+v decoded %d streams, expected %d", summary, count, expectedCount)
			}
		}
		if reader.IsCancelled = func() bool { return true }; countDecoded(Scope{}) != 0 {
			t.Error("a cancelled scan decoded streams")
		}
	})
}

func TestExpiryKeepsAStreamThatALaterBatchHas(t *testing.T) {
	runWithEachTable(t, func(t *testing.T, a *archive) {
		a.archiveStreams(2)
		recalled, _ := a.indexBatches(a.machine.ListHistoryBatches()).FindStreamByKey(1, 1, formatKey(0))
		a.applyCommand(custody.Command{Recalled: []custody.Stream{*recalled}}, nil)
		a.archiveStreams(0)
		a.indexBatches(a.machine.ListHistoryBatches())
		reader := a.indexBatches(a.machine.ListHistoryBatches()[1:])
		infos, err := reader.ListStreams(Scope{}, math.MaxInt, func(*custody.Stream) bool { return true })
		if events, _ := reader.ListEvents(Scope{}, 0, math.MaxInt); len(infos) != 1 || infos[0].ID != recalled.ID || len(events) != 0 {
			t.Errorf("got the streams %+v (%v) and %d events, expected only %s", infos, err, len(events), recalled.ID)
		}
	})
}

func TestIndexOfAnotherLogIsReplaced(t *testing.T) {
	runWithEachTable(t, func(t *testing.T, lost *archive) {
		lost.archiveStreams(5)
		lost.indexBatches(lost.machine.ListHistoryBatches())
		current := newArchive(t, lost.table)
		current.archiveStreams(2)
		if stream, err := current.indexBatches(current.machine.ListHistoryBatches()).FindStreamByKey(1, 1, formatKey(4)); stream != nil || err != nil {
			t.Errorf("got %+v and %v, expected no stream", stream, err)
		}
	})
}

func TestOverrideRemovesALostBatchFromTheIndex(t *testing.T) {
	runWithEachTable(t, func(t *testing.T, a *archive) {
		a.archiveStreams(2)
		for epoch := range uint64(2) {
			survivor, err := statemachine.RestoreMachine(1, false, a.machine.Snapshot()())
			if err != nil {
				t.Fatal(err)
			}
			a.archiveStreams(3)
			a.indexBatches(a.machine.ListHistoryBatches())
			a.machine = survivor
			if keys, err := a.indexBatches(survivor.ListHistoryBatches()).ListKeys(custody.KeyRecord{}, 10); len(keys) != 5 {
				t.Errorf("in epoch %d, a table that is only ahead has %d keys (%v), expected 5", epoch, len(keys), err)
			}
			a.applyCommand(custody.Command{Operation: &custody.RecordOverride{Epoch: epoch + 1}}, nil)
			if events, err := a.indexBatches(survivor.ListHistoryBatches()).ListEvents(Scope{}, 0, 10); len(events) != 2 {
				t.Errorf("override %d leaves %d events (%v), expected 2", epoch+1, len(events), err)
			}
		}
	})
}

func TestDamagedFileNeverHidesAKey(t *testing.T) {
	const streamCount = 30
	path, random := filepath.Join(t.TempDir(), "history"), rand.New(rand.NewPCG(1, 1))
	a := newArchive(t, NewFileTable(path))
	a.archiveStreams(streamCount)
	reader := a.indexBatches(a.machine.ListHistoryBatches())
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	detectedCount := 0
	for range 400 {
		damaged, offset := slices.Clone(content), random.IntN(len(content))
		for damaged[offset] == 0 {
			offset = random.IntN(len(content))
		}
		damaged[offset] ^= 1 << random.IntN(8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		for index := range streamCount {
			stream, err := reader.FindStreamByKey(1, fleet.EngineerID(1+index%2), formatKey(index))
			if errors.Is(err, ErrDamaged) {
				detectedCount++
				break
			}
			if stream == nil || stream.Key != formatKey(index) {
				t.Fatalf("with damage at offset %d, key %d gives %+v and %v, expected its stream or ErrDamaged", offset, index, stream, err)
			}
		}
	}
	if detectedCount == 0 {
		t.Error("no damage was detected")
	}
}

func FuzzAddBatch(f *testing.F) {
	a := newArchive(f, NewMemoryTable())
	a.archiveStreams(2)
	f.Add(a.bodies[a.lastIndex])
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := Reader{Recent: a.machine.GetRecentHistory(), Table: NewMemoryTable(), Batches: a.machine.ListHistoryBatches()}
		if AddBatch(reader.Table, reader.Batches, body) != nil {
			return
		}
		_, eventsErr := reader.ListEvents(Scope{}, 0, 10)
		if _, keysErr := reader.ListKeys(custody.KeyRecord{}, 10); eventsErr != nil || keysErr != nil {
			t.Fatalf("an indexed batch cannot be read: %v, %v", eventsErr, keysErr)
		}
	})
}

// BenchmarkFindStreamByKey also reports the sizes of 200,000 streams with one event each.
func BenchmarkFindStreamByKey(b *testing.B) {
	path := filepath.Join(b.TempDir(), "history")
	a, bodyBytes := newArchive(b, NewFileTable(path)), 0
	for range 200 {
		a.archiveStreams(1000)
		bodyBytes += len(a.bodies[a.lastIndex])
	}
	start := time.Now()
	reader := a.indexBatches(a.machine.ListHistoryBatches())
	indexingTime := time.Since(start)
	for b.Loop() {
		if stream, err := reader.FindStreamByKey(1, 1, formatKey(2*rand.IntN(a.streamCount/2))); stream == nil {
			b.Fatal("no stream:", err)
		}
	}
	info, err := os.Stat(path)
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(info.Size())/float64(a.streamCount), "index-B/stream")
	b.ReportMetric(float64(bodyBytes)/float64(a.streamCount), "log-B/stream")
	b.ReportMetric(float64(a.streamCount)/indexingTime.Seconds(), "indexed-streams/s")
}
