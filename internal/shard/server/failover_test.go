package server

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestOnlyACurrentLeaderDeniesAStream(t *testing.T) {
	for isDeposed, expectedCount := range map[bool]int{false: 4, true: 0} {
		l, id, denialCount := startLocalLeader(0, nil), fleet.StreamID{Spacecraft: 1, Number: 2}, 0
		l.group.isDeposed = isDeposed
		countDenial := func(_ protocol.StreamReply, err error) {
			if errors.Is(err, shard.ErrNotFound) {
				denialCount++
			}
		}
		key := protocol.AttachmentKey{Stream: id}
		client.CallForStream(l.Host.Host, id, protocol.MethodWatch, protocol.WatchRequest{Attachment: key}, rpc.Options{}, countDenial)
		protocol.MethodAppend.Call(l.router, 1, protocol.AppendBatch{Appends: []protocol.AppendRequest{{Attachment: key}}}, rpc.Options{}, func(replies protocol.AppendReplies, _ []byte, _ error) {
			countDenial(protocol.StreamReply{}, protocol.FailureErrors[replies.DecodeReply(0).Failure])
		})
		client.CallForStream(l.Host.Host, id, protocol.MethodGetStream, protocol.GetStreamRequest{Stream: id}, rpc.Options{}, countDenial)
		l.StartRead(id, 0, func(_ []byte, err error) { countDenial(protocol.StreamReply{}, err) })
		if l.RunFor(time.Second); denialCount != expectedCount {
			t.Errorf("with isDeposed %t, denialCount is %d, expected %d", isDeposed, denialCount, expectedCount)
		}
	}
}

func TestOnlyACurrentLeaderDescribesStreamsAndQueues(t *testing.T) {
	for isDeposed, expectedCount := range map[bool]int{false: 3, true: 0} {
		l, replyCount := startLocalLeader(0, nil), 0
		id := l.openConnection()
		l.group.isDeposed = isDeposed
		protocol.MethodGetStream.Call(l.router, 1, protocol.GetStreamRequest{Stream: id}, rpc.Options{}, func(protocol.StreamReply, []byte, error) { replyCount++ })
		protocol.MethodListStreams.Call(l.router, 1, shard.StreamFilter{}, rpc.Options{}, func([]custody.StreamInfo, []byte, error) { replyCount++ })
		protocol.MethodListQueues.Call(l.router, 1, 0, rpc.Options{}, func([]shard.QueueInfo, []byte, error) { replyCount++ })
		if l.RunFor(time.Second); replyCount != expectedCount {
			t.Errorf("with isDeposed %t, replyCount is %d, expected %d", isDeposed, replyCount, expectedCount)
		}
	}
}

func (l *localLeader) commitCommand(number uint64, command custody.Command) {
	l.replicas[1].queues[1].ProposeCommand(number, command, nil, nil)
	l.RunFor(time.Second)
}

// openConnection commits a SYN of device 1, which this node owns, without attaching to its stream.
func (l *localLeader) openConnection() fleet.StreamID {
	l.StartClaimDevice(shard.DeviceClaim{Device: 1}, func(custody.DeviceOwner, error) {})
	l.commitCommand(0, custody.Command{Operation: &custody.Open{Spec: custody.Spec{Lifetime: time.Hour}, Device: 1, Connection: []byte("record")}})
	return fleet.StreamID{Spacecraft: 1, Number: 2}
}

func TestConnectionWithoutAnEdgeIsOfferedToTheOwner(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		l := startLocalLeader(0, nil)
		id := l.openConnection()
		var handle *client.Handle
		l.StartAttach(id, 0, func(attached *client.Handle, _ error) { handle = attached })
		if l.RunFor(time.Minute); len(l.offered) > 0 {
			t.Fatalf("offered streams are %v, expected none while attached", l.offered)
		}
		handle.Close()
		if l.RunFor(time.Second); changesLeader {
			l.group.machine.StopLeading()
			l.group.machine.StartLeading(fleet.Fence{Term: 2})
		}
		if l.RunFor(2 * offer.OrphanOfferDelay); !slices.Contains(l.offered, id.Number) {
			t.Errorf("with changesLeader %t, offered streams are %v, expected %d", changesLeader, l.offered, id.Number)
		}
	}
}

func TestLateRefusalEndsOnlyAConnectionThatNoEdgeTookOver(t *testing.T) {
	for _, isAttached := range []bool{false, true} {
		l := startLocalLeader(0, nil)
		id := l.openConnection()
		if isAttached {
			l.commitCommand(id.Number, custody.Command{Operation: &custody.Attach{}})
		}
		l.commitCommand(id.Number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, IsRefusal: true}})
		if stream := l.replicas[1].machine.GetStream(id); stream.IsRefused == isAttached || stream.Connection == nil {
			t.Errorf("with isAttached %t, the stream is %+v", isAttached, stream)
		}
	}
}

func TestP3RefusalWithoutQuorumSurvivesARestart(t *testing.T) {
	for flippedBits, expectedCount := range []int{1, 0} {
		disk := vfs.NewMemory()
		first := startLocalLeader(0, disk)
		first.group.isDeposed = true
		_ = first.LocalEvents.RefuseLocally(1, custody.Event{Kind: custody.EventRefused}, shard.ReasonNoQuorum)
		first.RunFor(3 * client.LocalEventCommitInterval)
		disk.ModifyFile("refusals", func(data []byte) []byte {
			data[len(data)-1] ^= byte(flippedBits)
			return data
		})
		// Each leader has a new state machine, so it lists only what its own start committed.
		for restartIndex, expected := range []int{expectedCount, 0} {
			next := startLocalLeader(0, disk)
			next.RunFor(3 * client.LocalEventCommitInterval)
			if events := next.replicas[1].machine.GetRecentHistory().Events; len(events) != expected {
				t.Errorf("with flippedBits %d, restart %d committed %d events, expected %d", flippedBits, restartIndex, len(events), expected)
			}
		}
	}
}

func TestIgnoredReplyToARepeatedAppendHidesNoStatus(t *testing.T) {
	g := startGroundLeader(t)
	handle, content := g.requireOpen(""), []byte("command")
	handle.Write(0, content)
	g.RunFor(time.Second)
	watch := protocol.WatchRequest{Attachment: handle.BuildKey(), Known: handle.Version}
	g.commitCommand(handle.GetInfo().ID.Number, custody.Command{Operation: &custody.Cancel{}})
	protocol.MethodAppend.Call(g.router, 1, protocol.AppendBatch{Appends: []protocol.AppendRequest{{Attachment: watch.Attachment, ByteCount: uint32(len(content))}}}, rpc.Options{Body: content}, func(protocol.AppendReplies, []byte, error) {})
	g.RunFor(time.Second)
	if reply := callLocalLeader(g, protocol.MethodWatch, watch); reply.Status == nil || !reply.Status.IsWriteCut {
		t.Errorf("the watch returned %+v, expected the cancellation", reply)
	}
}

func TestRefusedKeyedOpenThatALeaderLoggedIsCancelled(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	isolateGateways := func(names ...string) {
		f.memory.Route = func(from, to transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
			return time.Millisecond, !slices.Contains(names, from.Name) && !slices.Contains(names, to.Name)
		}
	}
	openStream := func() (handle *client.Handle, err error) {
		request := shard.OpenRequest{DeviceAddress: buildTestAddress(144, 1), PayloadAddress: buildTestAddress(128, 1), Key: "key"}
		f.hosts["edge"].StartOpen(request, func(opened *client.Handle, openErr error) { handle, err = opened, openErr })
		f.RunFor(client.SlowLeaderTimeout + time.Second)
		return handle, err
	}
	isolateGateways("follower", "third")
	_, err := openStream()
	if refusal, ok := errors.AsType[*shard.RefusalError](err); !ok || refusal.Reason != shard.ReasonNoQuorum {
		t.Fatalf("the open returned %v, expected a %s refusal", err, shard.ReasonNoQuorum)
	}
	isolateGateways("third") // Only the replica that logged the open can win the election.
	f.RunFor(10 * time.Second)
	id := fleet.StreamID{Spacecraft: 1, Number: 2}
	if stream := f.hosts["leader"].replicas[1].machine.GetStream(id); stream == nil || stream.State != custody.StateCancelled || stream.Reason != shard.ReasonNoQuorum {
		t.Fatalf("the refused stream is %+v, expected it to be cancelled with %s", stream, shard.ReasonNoQuorum)
	}
	if handle, err := openStream(); handle == nil || handle.GetInfo().ID == id || handle.GetInfo().State != custody.StateQueued {
		t.Errorf("the retry returned %+v and %v, expected a new queued stream", handle, err)
	}
}
