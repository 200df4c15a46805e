package client

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file has both ends of the calls between a directReceiver and the leader.

const (

	// A message is not interleaved with the others of its class, such as those of Raft.
	maxHandoffBytes = 512 << 10
	handoffTimeout  = time.Second
)

// handoffQueue hands one spacecraft's direct segments to the leader, in order.
type handoffQueue struct {
	host       *Host
	spacecraft fleet.SpacecraftID
	afterCall  func()
	// memory and the window charge all bytes to customer 0, since one call carries those of several.
	memory credit.Accounts

	sessionID uint64
	segments  []session.OpenedFrame
	timer     loop.Timer
	// Of addedCount segments, sentCount are in calls or discarded, and finishedCount in calls that have ended.
	addedCount, sentCount, finishedCount int
}

func newHandoffQueue(host *Host, spacecraft fleet.SpacecraftID, afterCall func()) *handoffQueue {
	q := &handoffQueue{host: host, spacecraft: spacecraft, afterCall: afterCall, memory: credit.NewAccounts(host.budgets.handoffMemory)}
	q.timer = host.config.Loop.NewTimer(q.sendSegments)
	return q
}

func (q *handoffQueue) startSession(sessionID uint64) {
	for _, segment := range q.segments {
		q.memory.ChargeBytes(0, -int64(len(segment.Plaintext)))
	}
	q.sentCount, q.finishedCount = q.sentCount+len(q.segments), q.finishedCount+len(q.segments)
	q.sessionID, q.segments = sessionID, nil
}

func (q *handoffQueue) addSegment(segment session.OpenedFrame) {
	if len(segment.Plaintext) > 0 && q.memory.CountFreeBytes() <= 0 {
		q.host.Counters.DroppedDirectSegments.Add(1)
		return
	}
	q.memory.ChargeBytes(0, int64(len(segment.Plaintext)))
	q.segments, q.addedCount = append(q.segments, segment), q.addedCount+1
	loop.ArmTimer(q.timer, 0)
}

func (q *handoffQueue) sendSegments() {
	for len(q.segments) > 0 {
		count, byteCount := 0, 0
		for ; count < len(q.segments) && byteCount < maxHandoffBytes; count++ {
			byteCount += len(q.segments[count].Plaintext)
		}
		if byteCount <= protocol.MaxSmallPayloadBytes && q.finishedCount < q.sentCount {
			return // A small call would overtake the large ones.
		}
		q.startCall(slices.Clone(q.segments[:count]), byteCount)
		clear(q.segments[:count])
		q.segments, q.sentCount = q.segments[count:], q.sentCount+count
	}
}

// startCall does not repeat a call that has timed out, because the spacecraft repeats its bytes.
func (q *handoffQueue) startCall(segments []session.OpenedFrame, byteCount int) {
	request, transfer := protocol.HandoffRequest{Spacecraft: q.spacecraft, SessionID: q.sessionID}, &credit.Transfer{ByteCount: int64(byteCount)}
	transfer.OnStart = func() {
		options := rpc.Options{Payload: make([]byte, 0, byteCount), Timeout: handoffTimeout}
		for _, segment := range segments {
			request.Segments = append(request.Segments, protocol.HandoffSegment{Number: segment.Number, Length: uint64(len(segment.Plaintext))})
			options.Payload = append(options.Payload, segment.Plaintext...)
		}
		protocol.MethodHandOffSegments.Call(q.host.router, q.host.FindShard(q.spacecraft), request, options, func(protocol.Failure, []byte, error) {
			transfer.Finish()
			q.memory.ChargeBytes(0, -transfer.ByteCount)
			q.finishedCount += len(request.Segments)
			q.afterCall()
			q.sendSegments()
		})
	}
	if byteCount <= protocol.MaxSmallPayloadBytes {
		transfer.OnStart()
	} else {
		q.host.handoffWindow.AddTransfer(transfer)
	}
}
