package server

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestWritesOfManyStreamsShareCalls(t *testing.T) {
	const streamCount, roundCount, closedIndex, fencedIndex = 100, 20, 3, 5
	g, callCount := startGroundLeader(t), 0
	handleMethod(g.Host, protocol.MethodAppend, func(r *replica, call *rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]) {
		callCount++
		r.handleAppends(call)
	})
	handles, contents := make([]*client.Handle, streamCount), make([][]byte, streamCount)
	for index := range handles {
		if handles[index] = g.requireOpen(""); index%2 == 0 {
			handles[index].SetWriter(rpc.WithCredential(t.Context(), rpc.Credential{TokenHash: "token", RegistryVersion: 1 << 40}), handles[index].GetInfo().Device)
		}
	}
	for round := range roundCount {
		if round == 1 {
			g.replicas[1].ProposeCommand(custody.Command{Stream: handles[fencedIndex].GetInfo().ID, OwnerEpoch: 9, Operation: &custody.Attach{}}, nil, nil)
		}
		for index, handle := range handles {
			data := bytes.Repeat([]byte{byte(index), byte(round)}, 1+index%7)
			handle.Write(uint64(len(contents[index])), data)
			contents[index] = append(contents[index], data...)
		}
		if g.RunFor(time.Millisecond); round == 2 {
			handles[closedIndex].Close()
		}
	}
	if g.RunFor(time.Second); callCount > 2*roundCount {
		t.Errorf("%d writes took %d calls, expected at most %d", streamCount*roundCount, callCount, 2*roundCount)
	}
	for index, handle := range handles {
		var saved []byte
		stream := g.replicas[1].machine.GetStream(handle.GetInfo().ID)
		g.replicas[1].ReadExtents(stream.ID, stream.Out.Extents, 0, func(data []byte) { saved = data })
		g.RunFor(0)
		isComplete := handle.PeekStatus().Saved == uint64(len(contents[index])) && len(saved) == len(contents[index])
		if !bytes.HasPrefix(contents[index], saved) || isComplete != (index != closedIndex && index != fencedIndex) {
			t.Errorf("stream %d has status %+v and bytes %x after writes of %x", index, handle.PeekStatus(), saved, contents[index])
		}
	}
}

// startBusyWriters opens streams that have each saved one byte within the current tick.
func startBusyWriters(g *groundLeader, streamCount int) (handles []*client.Handle) {
	for range streamCount {
		handles = append(handles, g.requireOpen(""))
	}
	for _, handle := range handles {
		handle.Write(0, []byte{0})
	}
	g.RunFor(10 * time.Millisecond)
	return handles
}

func TestBusyGatewayLogsOneEntryForEachTick(t *testing.T) {
	t.Run("many writes", func(t *testing.T) { checkEntryForEachTick(t, time.Millisecond, protocol.WriteTick) })
	t.Run("few writes", func(t *testing.T) { checkEntryForEachTick(t, 4*time.Millisecond, protocol.LongWriteTick) })
}

func checkEntryForEachTick(t *testing.T, writeInterval, expectedTick time.Duration) {
	const streamCount, duration = 200, 4 * time.Second
	g := startGroundLeader(t)
	handles, writeCount, tickCount := startBusyWriters(g, streamCount), int(duration/writeInterval), uint64(duration/expectedTick)
	g.RunFor(protocol.WriteTick)
	firstIndex, startedAt := g.replicas[1].group.(*localGroup).lastIndex, g.Now()
	for index := range writeCount {
		handle, writtenAt, tick := handles[index%streamCount], g.Now(), expectedTick
		if writtenAt-startedAt < protocol.LongWriteTick { // The previous tick had no write.
			tick = protocol.LongWriteTick
		}
		handle.SetObserver(func() {
			if delay := g.Now() - writtenAt; delay > tick+5*time.Millisecond {
				t.Errorf("write %d was saved after %v, expected one tick of %v", index, delay, tick)
			}
		})
		handle.Write(uint64(1+index/streamCount), []byte{1})
		g.RunFor(writeInterval)
	}
	g.RunFor(2 * expectedTick)
	if count := g.replicas[1].group.(*localGroup).lastIndex - firstIndex; count > tickCount+10 {
		t.Errorf("%d writes took %d entries, expected about %d", writeCount, count, tickCount)
	}
	for index, handle := range handles {
		if saved := handle.PeekStatus().Saved; saved != uint64(1+writeCount/streamCount) {
			t.Errorf("stream %d saved %d bytes, expected %d", index, saved, 1+writeCount/streamCount)
		}
	}
}

func TestOnlySmallLaterWritesOfABusyGatewayAreHeld(t *testing.T) {
	for name, test := range map[string]struct {
		otherCount, offset, byteCount int
		idleTime                      time.Duration
		isFIN, isHeld                 bool
	}{
		"later write":   {otherCount: 20, offset: 1, byteCount: 1, isHeld: true},
		"first write":   {otherCount: 20, byteCount: 1},
		"full segment":  {otherCount: 20, offset: 1, byteCount: 1200},
		"with a FIN":    {otherCount: 20, offset: 1, byteCount: 1, isFIN: true},
		"few writers":   {otherCount: 3, offset: 1, byteCount: 1},
		"after the end": {otherCount: 20, offset: 1, byteCount: 1, idleTime: 3 * protocol.LongWriteTick},
	} {
		g := startGroundLeader(t)
		handle := g.requireOpen("")
		handle.Write(0, make([]byte, test.offset))
		startBusyWriters(g, test.otherCount)
		g.RunFor(test.idleTime + protocol.WriteTick - time.Duration(g.config.Clock.Now())%protocol.WriteTick + time.Millisecond)
		end := uint64(test.offset + test.byteCount)
		if handle.Write(uint64(test.offset), make([]byte, test.byteCount)); test.isFIN {
			handle.CloseWrite(end)
		}
		if g.RunFor(protocol.WriteTick / 2); (handle.PeekStatus().Saved < end) != test.isHeld {
			t.Errorf("%s: %d of %d bytes were saved before the tick", name, handle.PeekStatus().Saved, end)
		}
		if g.RunFor(protocol.LongWriteTick); handle.PeekStatus().Saved != end {
			t.Errorf("%s: %d of %d bytes were saved after the tick", name, handle.PeekStatus().Saved, end)
		}
	}
}

func TestAppendThatMustWaitDelaysNoOtherOfItsCall(t *testing.T) {
	g := startGroundLeader(t)
	handles := startBusyWriters(g, 2)
	// The leader takes the first stream's bytes for lost, as after those of a fenced edge.
	w := g.replicas[1].queues[1].writers.byStream.Get(handles[0].GetInfo().ID.Number)
	w.proposedEnd = 0
	for _, handle := range handles {
		handle.Write(1, []byte{1})
	}
	if g.RunFor(10 * time.Millisecond); handles[1].PeekStatus().Saved != 2 || len(w.parked) != 1 {
		t.Fatalf("the second stream saved %d bytes beside %d waiting appends, expected 2 and 1", handles[1].PeekStatus().Saved, len(w.parked))
	}
	w.proposedEnd = 1
	_, stream := g.replicas[1].findStream(handles[0].GetInfo().ID)
	g.replicas[1].queues[1].writers.proposeParkedAppends(stream, w)
	var saved []byte
	g.RunFor(10 * time.Millisecond)
	g.replicas[1].ReadExtents(stream.ID, stream.Out.Extents, 0, func(data []byte) { saved = data })
	if g.RunFor(0); handles[0].PeekStatus().Saved != 2 || !bytes.Equal(saved, []byte{0, 1}) {
		t.Errorf("the first stream has status %+v and bytes %x, expected 0001", handles[0].PeekStatus(), saved)
	}
}
