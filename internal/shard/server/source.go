package server

import (
	"errors"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file admits and reads the streams that have a custody.Source. They use a queue and contact volume like others, but no disk.

func (r *replica) handleFill(call *rpc.Incoming[protocol.FillCall, protocol.StreamReply]) {
	q, stream := r.findStream(call.Request.Stream)
	if stream == nil { // It is finished and archived, or its spacecraft is unknown.
		call.Reply(protocol.StreamReply{}, nil)
		return
	}
	fill, free := call.Request.Fill, func() {}
	open := custody.Open{Spec: stream.Spec, Dependency: stream.Dependency, ExpectedBytes: fill.Source.CountBytes()}
	open.Spec.Lifetime = max(fill.Deadline.Sub(r.host.config.Clock.Now()), 1)
	var refusal *shard.RefusalError
	if r.machine.MayFill(stream) {
		if refusal = q.findSourceRefusal(&open); refusal != nil {
			r.host.Counters.Refusals.Add(1)
			fill = custody.Fill{Refusal: q.admission.completeRefusalEvent(protocol.BuildRefusalEvent(&open.Spec, stream.Engineer), refusal)}
		} else if q.admission.deferForInheritedCredit(&open.Spec, int64(open.ExpectedBytes), func() {
			if call.IsPending() {
				r.handleFill(call)
			}
		}) {
			return
		} else {
			free = q.writers.reservations.reserveForProposal(&open.Spec, &reservation{unsavedBytes: int64(open.ExpectedBytes), sourceBytes: int64(open.ExpectedBytes)})
		}
	}
	q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &fill}, nil, func(*custody.Result) {
		free()
		switch reason, isRefused := stream.GetFillRefusal(); {
		case !isRefused:
			refusal = nil
		case refusal == nil:
			refusal = q.admission.buildOpenRefusal(&open, reason)
		}
		call.Reply(protocol.StreamReply{Refusal: refusal}, nil)
	})
}

func (q *queueLeader) findSourceRefusal(open *custody.Open) *shard.RefusalError {
	if uint64(q.admission.countFreeQueueBytes(&open.Spec, smallCreditBytes, q.admission.countUsedBytes)) < open.ExpectedBytes {
		return q.admission.buildOpenRefusal(open, shard.ReasonQueueFull)
	}
	refusal := q.estimates.FindDependencyRefusal(open)
	if volumeBytes, isKnown := q.side.countFreeVolume(&open.Spec, smallCreditBytes); isKnown && uint64(volumeBytes) < open.ExpectedBytes || refusal != nil && refusal.RetryAt == 0 {
		return q.admission.buildOpenRefusal(open, shard.ReasonContactVolume)
	}
	return refusal
}

// readSource is ReadExtents for a result of custody.Outbound.FindExtents. It fails a stream whose blob is lost.
func (r *replica) readSource(id fleet.StreamID, offset, end uint64, done func(data []byte)) {
	stream, own := r.machine.GetStream(id), r.host.config.Loop
	source := stream.Out.Source
	location, blobEnd := shard.BlobLocation{Customer: stream.Spec.Customer, Digest: source.Digest, Offset: source.GetBlobOffset(offset)}, source.GetBlobOffset(end)
	parts := [][]byte{source.Header[min(offset, uint64(len(source.Header))):]}
	store := r.host.Node.GetHost(r.host.FindBlobShard(location.Customer))
	finish := func(err error) {
		if errors.Is(err, shard.ErrNotFound) {
			r.ProposeCommand(r.host.buildLossCommand(id, custody.SourceIndex), nil, nil)
		}
		if err != nil {
			done(nil)
		} else {
			done(protocol.JoinParts(slices.DeleteFunc(parts, func(part []byte) bool { return len(part) == 0 })))
		}
	}
	var addChunk func([]byte, error)
	addChunk = func(data []byte, err error) {
		data = data[:min(uint64(len(data)), blobEnd-location.Offset)]
		if parts, location.Offset = append(parts, data), location.Offset+uint64(len(data)); err == nil && location.Offset < blobEnd {
			store.StartBlobRead(location, addChunk)
		} else {
			own.PostFrom(store.config.Loop, func() { finish(err) })
		}
	}
	store.config.Loop.PostFrom(own, func() { addChunk(nil, nil) })
}
