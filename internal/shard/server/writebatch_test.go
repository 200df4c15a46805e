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
		handles[index] = g.requireOpen("")
	}
	for round := range roundCount {
		if round == 1 {
			g.replicas[1].proposeCommand(custody.Command{Stream: handles[fencedIndex].GetInfo().ID, OwnerEpoch: 9, Operation: &custody.Attach{}}, nil, nil)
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
