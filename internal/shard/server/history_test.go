package server

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// groundLeader is a localLeader with one flow, and a clock that runs and can step.
type groundLeader struct {
	*localLeader
	t           *testing.T
	request     shard.OpenRequest
	clockOffset time.Duration
}

func startGroundLeader(t *testing.T, modifiers ...func(*Config)) *groundLeader {
	g := &groundLeader{t: t, clockOffset: 1.8e18}
	g.localLeader = startLocalLeader(0, nil, append(modifiers, func(config *Config) {
		config.Clock = fleet.ClockFunc(func() fleet.Time { return fleet.Time(g.clockOffset + config.Loop.Now()) })
	})...)
	g.request.DeviceAddress, g.request.PayloadAddress = g.addFlow()
	return g
}

func (g *groundLeader) openWithKey(key string) (handle *client.Handle, err error) {
	request := g.request
	request.Key, err = key, errors.New("StartOpen has not finished")
	g.StartOpen(request, func(opened *client.Handle, openErr error) { handle, err = opened, openErr })
	g.RunFor(3 * time.Second)
	return handle, err
}

func (g *groundLeader) requireOpen(key string) *client.Handle {
	g.t.Helper()
	handle, err := g.openWithKey(key)
	if err != nil {
		g.t.Fatal(err)
	}
	return handle
}

// restartFromSnapshot keeps only the replicated state, as a rebuilt or moved replica does.
func (g *groundLeader) restartFromSnapshot() {
	snapshot := g.group.machine.Snapshot()()
	g.group.machine.StopLeading()
	delete(g.replicas, 1)
	g.group.machine = g.NewStateMachine(1, g.group)
	if err := g.group.machine.Restore(snapshot); err != nil {
		g.t.Fatal(err)
	}
	g.group.machine.StartLeading(fleet.Fence{Term: 2})
	g.RunFor(time.Second)
}

func callLocalLeader[Request, Response any](g *groundLeader, method rpc.Method[Request, Response], request Request) (response Response) {
	g.t.Helper()
	err := errors.New("the call has not finished")
	method.Call(g.router, 1, request, rpc.Options{}, func(reply Response, _ []byte, callErr error) { response, err = reply, callErr })
	if g.RunFor(100 * time.Millisecond); err != nil {
		g.t.Fatal(err)
	}
	return response
}

// countEvents sums the counts of the events of kind after *cursor, and advances that.
func (g *groundLeader) countEvents(kind custody.EventKind, cursor *uint64) (count uint64) {
	for {
		page := callLocalLeader(g, protocol.MethodListEvents, protocol.EventsRequest{Customer: 1, After: map[fleet.GroupID]uint64{1: *cursor}, Limit: 5000})[0]
		if *cursor = page.LastSequence; len(page.Events) == 0 {
			return count
		}
		for _, event := range page.Events {
			if event.Kind == kind {
				count += event.Count
			}
		}
	}
}

func TestP5HistoryOutlastsABurstAndLastsForItsRetention(t *testing.T) {
	const streamCount = 18_000
	g := startGroundLeader(t)
	g.request.Lifetime = 10 * time.Second
	first := g.requireOpen("api:first")
	saveFIN := func(handle *client.Handle, _ error) { // Without it, the stream would expire without an event or a key.
		handle.SendCommand(custody.Command{Operation: &custody.Append{IsFIN: true}}, func(error) { handle.Close() })
	}
	saveFIN(first, nil)
	for index := range streamCount - 1 {
		g.request.Key = fmt.Sprint("api:", index)
		g.StartOpen(g.request, saveFIN)
	}
	g.RunFor(time.Minute)
	g.restartFromSnapshot()
	if recordCount := g.replicas[1].machine.GetRecentHistory().CountRecords(); recordCount >= defaultMinBatchLength {
		t.Errorf("%d records are in memory, expected fewer than %d", recordCount, defaultMinBatchLength)
	}
	g.clockOffset += custody.Retention
	g.RunFor(time.Minute)
	if eventCount, infos := g.countEvents(custody.EventExpired, new(uint64)), callLocalLeader(g, protocol.MethodListStreams, shard.StreamFilter{}); eventCount != streamCount || len(infos) != streamCount {
		t.Errorf("got %d expired events and %d streams, expected %d of each", eventCount, len(infos), streamCount)
	}
	if reply := callLocalLeader(g, protocol.MethodCommand, custody.Command{Stream: fleet.StreamID{Spacecraft: 1, Number: 4}, Operation: &custody.Cancel{}}); reply.Info == nil || reply.Info.State != custody.StateExpired {
		t.Errorf("cancelling an archived stream gave %+v, expected its outcome", reply)
	}
	if err := g.replicas[1].indexer.Table.Clear(); err != nil {
		t.Fatal(err)
	}
	if repeat := g.requireOpen("api:first").GetInfo(); repeat.ID != first.GetInfo().ID {
		t.Errorf("the repeated key opened stream %s, expected %s", repeat.ID, first.GetInfo().ID)
	}
	for range 2 {
		g.clockOffset += 2 * custody.Retention
		g.RunFor(time.Minute)
	}
	if infos := callLocalLeader(g, protocol.MethodListStreams, shard.StreamFilter{}); len(infos)+len(g.group.bodies) > 0 {
		t.Errorf("%d streams and %d bodies remain after the retention", len(infos), len(g.group.bodies))
	}
}

func TestP3FollowerCountsEveryRepeatedEvent(t *testing.T) {
	const refusalCount = 40
	g := startGroundLeader(t)
	g.request.ExpectedBytes = 1 << 50
	var cursor, count uint64
	for range refusalCount / 2 {
		g.StartOpen(g.request, func(*client.Handle, error) {})
		_ = g.LocalEvents.RefuseLocally(1, custody.Event{Kind: custody.EventRefused, Customer: 1}, shard.ReasonQueueFull)
		count += g.countEvents(custody.EventRefused, &cursor)
	}
	g.restartFromSnapshot()
	g.RunFor(3 * time.Second)
	if count += g.countEvents(custody.EventRefused, &cursor); count != refusalCount || cursor >= refusalCount/2 {
		t.Errorf("the follower counted %d refusals in %d events, expected %d in far fewer events", count, cursor, refusalCount)
	}
}

func TestP3EventQuotaRefusesOnlyNewStreams(t *testing.T) {
	g := startGroundLeader(t)
	g.config.GetRegistry().GetCustomer(1).Quota.EventCount = 1
	g.commitCommand(g.requireOpen("api:first").GetInfo().ID.Number, custody.Command{Operation: &custody.Cancel{}})
	_, err := g.openWithKey("")
	refusal, isRefusal := errors.AsType[*shard.RefusalError](err)
	if !isRefusal || refusal.Reason != shard.ReasonEventQuota {
		t.Fatalf("a stream above the quota gave %v, expected %s", err, shard.ReasonEventQuota)
	}
	if fromPayload := (&custody.Stream{ID: fleet.StreamID{Spacecraft: 1, Number: 3}, Spec: custody.Spec{Customer: 1}}); !g.replicas[1].queues[1].side.(*groundSide).deferClose(fromPayload) {
		t.Error("the spacecraft may delete its record of a payload's stream, so it would never refuse one")
	}
	g.requireOpen("api:first")
	g.clockOffset += refusal.RetryAt.Sub(g.config.Clock.Now())
	g.requireOpen("")
}

func TestConcurrentWritersOfOneKeyCannotSpliceContent(t *testing.T) {
	for content, expectedErr := range map[string]error{"valve=open; go": nil, "valve=shut; go": shard.ErrContentMismatch} {
		g := startGroundLeader(t)
		first, second := g.requireOpen("api:key"), g.requireOpen("api:key")
		first.Write(0, []byte("valve=open"))
		second.Write(0, []byte(content))
		second.CloseWrite(uint64(len(content)))
		g.RunFor(time.Second)
		if status, _ := second.GetStatus(); !errors.Is(status.Err, expectedErr) || first.PeekStatus().IsFINSaved != (expectedErr == nil) {
			t.Errorf("the writer of %q has %+v, expected the error %v", content, status, expectedErr)
		}
	}
}

func TestRestoredKeyIsNotSentAgain(t *testing.T) {
	for hasFIN, expectedInDoubtBytes := range map[bool]uint64{true: 10, false: 1 << 48} {
		lost := startGroundLeader(t)
		handle := lost.requireOpen("api:key")
		if handle.Write(0, []byte("valve=open")); hasFIN {
			handle.CloseWrite(10)
		}
		lost.RunFor(time.Second)
		keys := RestoredKeys{ExpectedCount: 1}
		g := startGroundLeader(t, func(config *Config) {
			config.GetRestoredKeys = func(fleet.GroupID) (RestoredKeys, bool) { return keys, true }
		})
		if g.RunFor(time.Second); g.replicas[1].IsServing() {
			t.Fatal("the leader serves without the backup's keys")
		}
		records := callLocalLeader(lost, protocol.MethodListRecentKeys, struct{}{})
		keys.Count, keys.ReadRecords = len(records), func(start, end int) ([]custody.KeyRecord, error) { return records[start:end], nil }
		g.RunFor(time.Second)
		g.restartFromSnapshot()
		info := g.requireOpen("api:key").GetInfo()
		eventCount := g.countEvents(custody.EventFailed, new(uint64))
		if info.State != custody.StateFailed || info.InDoubtBytes != expectedInDoubtBytes || info.ContentHash == 0 || eventCount != 1 {
			t.Errorf("the restored stream is %+v with %d events, expected failed with %d bytes in doubt, a hash and 1 event", info, eventCount, expectedInDoubtBytes)
		}
	}
}

func TestOverriddenShardServesWithoutTheKeysOfARestore(t *testing.T) {
	g := startGroundLeader(t, func(config *Config) {
		config.GetRestoredKeys = func(fleet.GroupID) (RestoredKeys, bool) { return RestoredKeys{ExpectedCount: 1}, true }
	})
	g.group.machine.StopLeading()
	g.group.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 1})
	if g.RunFor(time.Second); !g.replicas[1].IsServing() {
		t.Error("the overridden shard waits for the backup's keys")
	}
}

func TestOnlyALostHistoryBatchIsSkipped(t *testing.T) {
	g := startGroundLeader(t)
	var lastID fleet.StreamID
	for _, key := range []string{"api:lost", "api:kept"} {
		handle := g.requireOpen(key)
		lastID = handle.GetInfo().ID
		handle.Close()
		g.commitCommand(lastID.Number, custody.Command{Operation: &custody.Cancel{}})
		g.clockOffset += 48 * time.Hour
		g.RunFor(time.Minute)
	}
	index := g.replicas[1].machine.ListHistoryBatches()[0].Index
	g.group.readErrors = map[uint64]error{index: replication.ErrBodyUnavailable}
	g.restartFromSnapshot()
	if _, err := g.openWithKey("api:lost"); err == nil {
		t.Fatal("a keyed open succeeded, although a peer may have the batch with its key")
	}
	g.group.readErrors[index] = replication.ErrBodyLost
	if id := g.requireOpen("api:kept").GetInfo().ID; id != lastID {
		t.Errorf("the key of a later batch opened stream %s, expected %s", id, lastID)
	}
	infos := callLocalLeader(g, protocol.MethodListStreams, shard.StreamFilter{})
	if !slices.ContainsFunc(infos, func(info custody.StreamInfo) bool { return info.ID == lastID }) {
		t.Errorf("the listed streams are %+v, expected %s among them", infos, lastID)
	}
	var loss *shard.KeyLossError
	if _, err := g.openWithKey("api:lost"); !errors.As(err, &loss) || loss.LostUntil != g.replicas[1].machine.ListHistoryBatches()[0].ArchivedAt {
		t.Fatalf("the lost key gave %v, expected a KeyLossError with the time of its batch", err)
	}
	g.requireOpen("")
	g.request.IsKeyNew = true
	newID := g.requireOpen("api:new").GetInfo().ID
	if g.request.IsKeyNew = false; g.requireOpen("api:new").GetInfo().ID != newID {
		t.Errorf("a repeat of the new key did not return stream %s", newID)
	}
	g.clockOffset += custody.Retention
	g.RunFor(time.Minute)
	g.requireOpen("api:after-expiry")
}
