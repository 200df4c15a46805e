package recorder

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/recording"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	segmentBytes = 50_000
	startTime    = fleet.Time(1_800_000_000 * time.Second)
)

// fixture runs the recorder of gs-1 without a gateway. It implements Control.
type fixture struct {
	*Core
	scheduler *loop.Scheduler
	loop      *loop.Virtual
	registry  *fleet.Registry
	stations  map[string]*recording.Client
	ends      map[fleet.CustomerID]uint64
}

func (f *fixture) GetRegistry() *fleet.Registry { return f.registry }
func (f *fixture) ListGateways() []string       { return nil }

func newFixture(t testing.TB, limitBytes uint64) *fixture {
	f := &fixture{scheduler: loop.NewScheduler(1), stations: map[string]*recording.Client{}, ends: map[fleet.CustomerID]uint64{}}
	f.loop, f.registry = f.scheduler.NewLoop(), fleet.NewRegistry(fleet.Records{Version: 1, Recorders: []fleet.Recorder{{Name: "site", Stations: []string{"gs-1"}}}})
	memory := transport.NewMemory(f.scheduler)
	var err error
	if f.Core, err = NewCore(CoreConfig{
		Name: "site", Loop: f.loop, Network: memory.AddNode(transport.Peer{Name: "site", Role: fleet.RoleRecorder}, f.loop), Control: f,
		Clock: fleet.ClockFunc(func() fleet.Time { return 0 }), FS: vfs.NewMemory(), LimitBytes: limitBytes, Logger: slog.New(slog.DiscardHandler),
	}); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"gs-1", "gs-2"} {
		stationLoop := f.scheduler.NewLoop()
		f.stations[name] = recording.NewClient(stationLoop, memory.AddNode(transport.Peer{Name: name, Role: fleet.RoleStation}, stationLoop))
		f.stations[name].SetTracked("site", []fleet.SpacecraftID{1})
	}
	f.scheduler.RunFor(time.Second)
	return f
}

func (f *fixture) buildBatch(customer fleet.CustomerID) recording.Batch {
	label := segment.Label{KeyID: 1, Range: segment.Range{Stream: uint64(customer), Start: f.ends[customer], End: f.ends[customer] + segmentBytes}, Customer: customer}
	f.ends[customer] = label.End
	return recording.Batch{Spacecraft: 1, Contact: "c1", End: startTime, Segments: [][]byte{append(label.AppendTo(nil), make([]byte, segmentBytes)...)}}
}

// sendSegments sends up to limitBytes at 40 Mbit/s, as long as the recorder takes them, and returns how many it took.
func (f *fixture) sendSegments(station string, customer fleet.CustomerID, limitBytes int) (sentBytes int) {
	client := f.stations[station]
	for ; sentBytes < limitBytes && client.GetTag([]fleet.CustomerID{customer}) != 0 && client.CountRoomBytes() > 0; sentBytes += segmentBytes {
		client.SendBatch(f.buildBatch(customer))
		f.scheduler.RunFor(10 * time.Millisecond)
	}
	f.scheduler.RunFor(5 * time.Second)
	return sentBytes
}

func TestRecorderServesOnlyItsOwnStationsOnceItKnowsThem(t *testing.T) {
	f := newFixture(t, 0)
	f.stations["gs-2"].SendBatch(f.buildBatch(2))
	if own, other := f.sendSegments("gs-1", 1, 2e6), f.sendSegments("gs-2", 2, 2e6); own != 2e6 || other != 0 {
		t.Errorf("the recorder took %d bytes of its own station and %d of another, expected 2,000,000 and 0", own, other)
	}
	if held := f.BuildReport().Held; !slices.Equal(held, []segment.Held{{Spacecraft: 1, Customer: 1, Contact: "c1", ByteCount: 2e6, IsStalled: true}}) || !f.stations["gs-1"].IsBehind() {
		t.Errorf("the recorder holds %v, expected only customer 1's bytes, and a backlog", held)
	}
	f.registry = fleet.NewRegistry(fleet.Records{})
	if f.scheduler.RunFor(time.Second); f.sendSegments("gs-2", 2, 1e6) != 1e6 {
		t.Error("a recorder without a registry refused a station")
	}
}

func TestFullRecorderTakesSmallerCustomersUpToAnEqualShare(t *testing.T) {
	const limitBytes = 16 << 20
	f := newFixture(t, limitBytes)
	first, second := f.sendSegments("gs-1", 1, 1e9), f.sendSegments("gs-1", 2, 1e9)
	if report := f.BuildReport(); first < limitBytes*9/10 || second < limitBytes*4/10 || second > limitBytes*6/10 || report.UsedBytes > limitBytes || !report.IsFull {
		t.Errorf("the customers sent %d and %d bytes, and the report is %+v; expected nearly %d, half of that, and a full disk", first, second, report, limitBytes)
	}
}

func TestStationGetsNoMoreCreditFromASilentRecorder(t *testing.T) {
	f := newFixture(t, 0)
	f.loop.Pause()
	client, sentBytes := f.stations["gs-1"], 0
	for ; client.CountRoomBytes() > 0; sentBytes += segmentBytes {
		client.SendBatch(f.buildBatch(1))
	}
	if f.scheduler.RunFor(recording.ReceiptTimeout); sentBytes > recording.MaxRoomBytes+segmentBytes || client.GetTag(nil) != 0 {
		t.Errorf("the station sent %d bytes and has the tag %d, expected at most %d and 0", sentBytes, client.GetTag(nil), recording.MaxRoomBytes)
	}
	f.loop.Resume()
	if f.scheduler.RunFor(time.Second); client.GetTag(nil) != segment.ComputeHolderTag("site") || client.CountRoomBytes() != recording.MaxRoomBytes {
		t.Errorf("the station has the tag %d and %d bytes of credit after the pause, expected the recorder's and all", client.GetTag(nil), client.CountRoomBytes())
	}
}

func FuzzStationMessage(f *testing.F) {
	batch := newFixture(f, 0).buildBatch(1)
	batch.Segments[0] = batch.Segments[0][:30]
	f.Add(slices.Concat(batch.Encode()...))
	f.Add(radio.EncodeValue(recording.KindPoll, recording.Poll{Offset: 5, Spacecraft: []fleet.SpacecraftID{1, 1}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		f := newFixture(t, 0)
		f.handleMessage("gs-1", message)
		if f.sendSegments("gs-1", 2, segmentBytes) != segmentBytes || f.Store.CountMemoryBytes() > 0 {
			t.Errorf("the recorder stopped taking or writing segments, and has %d bytes in memory", f.Store.CountMemoryBytes())
		}
	})
}
