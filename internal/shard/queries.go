package shard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file has both sides of the calls that describe streams and queues.

const defaultListLimit = 100_000

// callShards calls all shards at once, and passes handle each result as it arrives, on this goroutine.
func callShards[Request, Item any](
	ctx context.Context, hosts *hostSet, shards []fleet.GroupID, method rpc.Method[Request, []Item], request Request,
	handle func(index int, items []Item, err error),
) error {
	results, cancels := make(chan func(), len(shards)), make([]func(), len(shards))
	options := hosts.getCallOptions()
	options.Credential = rpc.GetCredential(ctx)
	for index, shard := range shards {
		host := hosts.GetHost(shard)
		host.config.Loop.Post(func() {
			cancels[index] = method.CallUndecoded(host.router, shard, request, options, func(decode func() ([]Item, error)) {
				results <- func() {
					items, err := decode()
					handle(index, items, err)
				}
			})
		})
	}
	for range shards {
		select {
		case handleResult := <-results:
			handleResult()
		case <-ctx.Done():
			for index, shard := range shards {
				hosts.GetHost(shard).config.Loop.Post(func() { cancels[index]() })
			}
			return ctx.Err()
		}
	}
	return nil
}

// gatherFromShards concatenates the replies of the shards that answer.
func gatherFromShards[Request, Item any](
	ctx context.Context, hosts *hostSet, shards []fleet.GroupID, method rpc.Method[Request, []Item], request Request,
) ([]Item, error) {
	replies, errs := make([][]Item, len(shards)), make([]error, len(shards))
	storeReply := func(index int, items []Item, err error) { replies[index], errs[index] = items, err }
	if err := callShards(ctx, hosts, shards, method, request, storeReply); err != nil {
		return nil, err
	}
	return slices.Concat(replies...), errors.Join(slices.Compact(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))...)
}

// visitShards passes visit each reply that is not empty, as it arrives.
func visitShards[Request, Item any](
	ctx context.Context, hosts *hostSet, shards []fleet.GroupID, method rpc.Method[Request, []Item], request Request, visit func([]Item),
) (shardErr error) {
	err := callShards(ctx, hosts, shards, method, request, func(_ int, items []Item, err error) {
		if shardErr = cmp.Or(shardErr, err); len(items) > 0 {
			visit(items)
		}
	})
	return cmp.Or(err, shardErr)
}

// GetStream implements Service.
func (s queryService) GetStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return fetchInfo(ctx, s.hostSet, id, methodGetStream, getStreamRequest{Stream: id}, s.getCallOptions())
}

// WaitForOutcome implements Service.
func (s queryService) WaitForOutcome(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return fetchInfo(ctx, s.hostSet, id, methodGetStream, getStreamRequest{Stream: id, AwaitsOutcome: true}, rpc.Options{})
}

func (r *replica) handleGetStream(call *rpc.Incoming[getStreamRequest, streamReply]) {
	call.OnCancel(r.waitForStream(call.Request.Stream, func() bool {
		switch _, stream := r.findStream(call.Request.Stream); {
		case !call.Request.AwaitsOutcome:
			r.host.describeCurrentStream(r, call)
		case stream == nil:
			r.describeAfterBarrier(call)
		case !stream.State.IsOutcome():
			return false
		default: // An outcome is final, so a deposed leader may report it.
			call.Reply(r.describeStream(stream), nil)
		}
		return true
	}))
}

func (r *replica) describeAfterBarrier(call *rpc.Incoming[getStreamRequest, streamReply]) {
	lookUpStream(r, call, call.Request.Stream, func(stream *custody.Stream) { call.Reply(r.describeStream(stream), nil) })
}

func (r *replica) describeStream(stream *custody.Stream) streamReply {
	if stream == nil || r.queues[stream.ID.Spacecraft] == nil {
		return replyNotFound
	}
	q := r.queues[stream.ID.Spacecraft]
	info := q.estimates.describeStream(stream)
	info.IsReplyPaused = stream.In.IsReceiving() && stream.In.PeerSaved > stream.In.Saved && q.receiver.pressure.isPausedForStorage(stream)
	info.IsNearStreamLimit = q.admission.isNearStreamLimit(stream.Spec.Customer)
	return streamReply{Info: &info}
}

// ListConnections implements Service.
func (s queryService) ListConnections(ctx context.Context, spacecraft fleet.SpacecraftID, device fleet.DeviceID) ([]custody.StreamInfo, error) {
	filter := StreamFilter{Spacecraft: spacecraft, Device: device}
	return gatherFromShards(ctx, s.hostSet, s.listShards(s.findDeviceCustomer(device), spacecraft), methodListConnections, filter)
}

// VisitConnections implements Service.
func (s queryService) VisitConnections(ctx context.Context, device fleet.DeviceID, isLinearizable bool, visit func([]custody.StreamInfo)) error {
	method := methodPeekConnections
	if isLinearizable {
		method = methodListConnections
	}
	return visitShards(ctx, s.hostSet, s.listShards(s.findDeviceCustomer(device), 0), method, StreamFilter{Device: device}, visit)
}

// StartListConnections is Service.ListConnections, for one spacecraft, for code on the loop.
func (h *Host) StartListConnections(spacecraft fleet.SpacecraftID, device fleet.DeviceID, done func([]custody.StreamInfo, error)) {
	filter := StreamFilter{Spacecraft: spacecraft, Device: device}
	methodListConnections.Call(h.router, h.findShard(spacecraft), filter, h.getCallOptions(), func(infos []custody.StreamInfo, _ []byte, err error) {
		done(infos, err)
	})
}

func (r *replica) handleListConnections(call *rpc.Incoming[StreamFilter, []custody.StreamInfo]) {
	if r.machine.CountConnections(call.Request.Device) > loop.SliceLength {
		call.ReplyInBackground(r.machine.CaptureConnections(call.Request.Spacecraft, call.Request.Device))
		return
	}
	var infos []custody.StreamInfo
	for _, stream := range r.machine.ListConnections(call.Request.Spacecraft, call.Request.Device) {
		infos = append(infos, stream.BuildInfo())
	}
	call.Reply(infos, nil)
}

// ListStreams implements Service.
func (s queryService) ListStreams(ctx context.Context, filter StreamFilter) ([]custody.StreamInfo, error) {
	infos, err := gatherFromShards(ctx, s.hostSet, s.listShards(filter.Customer, filter.Spacecraft), methodListStreams, filter)
	return filter.keepNewest(infos), err
}

func (r *replica) handleListStreams(call *rpc.Incoming[StreamFilter, []custody.StreamInfo]) {
	filter := call.Request
	newJob := func(q *queueLeader) func(*custody.View) []custody.StreamInfo {
		if filter.Customer != 0 && q.queue.GetCustomerUsage(filter.Customer).StreamCount == 0 {
			return nil
		}
		forecast, progress := q.estimates.forecaster.getForecast(), q.estimates.getProgress()
		return func(view *custody.View) []custody.StreamInfo { return filter.describeStreams(view, forecast, progress) }
	}
	var isCancelled atomic.Bool
	cancelScans := scanQueues(r, filter.Customer, filter.Spacecraft, newJob, func(infos []custody.StreamInfo) {
		if filter.IsPending || filter.IsUnfinished {
			call.ReplyInBackground(func() []custody.StreamInfo { return filter.keepNewest(infos) })
			return
		}
		registry := r.host.config.GetRegistry()
		replyFromHistoryScan(r, call, filter.Customer, func(reader history.Reader) ([]custody.StreamInfo, error) {
			reader.IsCancelled = &isCancelled
			scope := history.Scope{Customer: filter.Customer, Engineer: filter.Engineer, Spacecraft: filter.Spacecraft, Label: filter.Label}
			scope.Summary = history.StreamSummary{State: filter.State, IsAbandoned: filter.IsAbandoned, Port: filter.Port, Device: filter.Device, Payload: filter.Payload}
			finished, err := reader.ListStreams(scope, filter.getLimit(), func(stream *custody.Stream) bool {
				return filter.matchesStream(stream) && (registry.GetSpacecraft(stream.ID.Spacecraft) != nil || registry.IsSpacecraftRemoved(stream.ID.Spacecraft))
			})
			return filter.keepNewest(slices.Concat(infos, finished)), err
		})
	})
	call.OnCancel(func() {
		cancelScans()
		isCancelled.Store(true)
	})
}

func matchesUnlessZero[T comparable](expected, actual T) bool {
	return expected == *new(T) || expected == actual
}

func (f StreamFilter) matchesStream(stream *custody.Stream) bool {
	return matchesUnlessZero(f.Customer, stream.Spec.Customer) && matchesUnlessZero(f.Engineer, stream.Engineer) && matchesUnlessZero(f.Spacecraft, stream.ID.Spacecraft) &&
		(matchesUnlessZero(f.Device, stream.Device) || slices.Contains(stream.OtherDevices, f.Device)) && matchesUnlessZero(f.Label, stream.Label) &&
		matchesUnlessZero(f.IsPending, !stream.State.IsOutcome()) && matchesUnlessZero(f.State, stream.State) &&
		matchesUnlessZero(f.Port, stream.Spec.PayloadAddress.Port()) && matchesUnlessZero(f.IsAbandoned, stream.IsAbandoned) &&
		matchesUnlessZero(f.Payload, stream.Spec.PayloadAddress.Addr()) && matchesUnlessZero(f.IsRetryable, stream.IsRetryable()) &&
		matchesUnlessZero(f.IsFromGround, !stream.ID.IsFromSpace()) && (f.IncludesUnused || !stream.IsUnused())
}

func (f StreamFilter) getLimit() int { return cmp.Or(max(f.Limit, 0), defaultListLimit) }

func (f StreamFilter) describeStreams(view *custody.View, forecast forecast, progress oneWayProgress) (infos []custody.StreamInfo) {
	getPositions := sync.OnceValue(func() map[uint64]custody.Position { return indexPositions(view.ListPositions()) })
	for stream := range view.IterateStreams() {
		if !f.matchesStream(stream) {
			continue
		}
		info := stream.BuildInfo()
		if awaitsDelivery(stream) {
			position, isPending := getPositions()[stream.ID.Number]
			if position.Number, position.UnreleasedBytes = stream.ID.Number, stream.CountUnreleasedBytes(); !isPending && stream.Dependency != 0 {
				dependency := getPositions()[stream.Dependency]
				dependency.Number = stream.Dependency
				position.Wait = dependency.BuildDependentPosition(0).Wait
			}
			info.EstimatedDelivery, _ = progress.estimatePosition(forecast, position)
		}
		infos = append(infos, info)
	}
	return f.keepNewest(infos)
}

// keepNewest sorts and limits infos. Of a stream that finished between two reads, it keeps the later description.
func (f StreamFilter) keepNewest(infos []custody.StreamInfo) []custody.StreamInfo {
	slices.Reverse(infos)
	slices.SortStableFunc(infos, func(a, b custody.StreamInfo) int {
		return cmp.Or(cmp.Compare(b.OpenedAt, a.OpenedAt), cmp.Compare(b.ID.Spacecraft, a.ID.Spacecraft), cmp.Compare(b.ID.Number, a.ID.Number))
	})
	infos = slices.CompactFunc(infos, func(a, b custody.StreamInfo) bool { return a.ID == b.ID })
	return infos[:min(len(infos), f.getLimit())]
}

// ListQueues implements Service.
func (s queryService) ListQueues(ctx context.Context, customer fleet.CustomerID) ([]QueueInfo, error) {
	queues, err := gatherFromShards(ctx, s.hostSet, s.listShards(customer, 0), methodListQueues, customer)
	slices.SortFunc(queues, func(a, b QueueInfo) int { return cmp.Compare(a.Spacecraft, b.Spacecraft) })
	return queues, err
}

func (r *replica) handleListQueues(call *rpc.Incoming[fleet.CustomerID, []QueueInfo]) {
	var queues []QueueInfo
	isOfCustomer := func(payload *fleet.Payload) bool { return payload.Customer == call.Request }
	for _, id := range slices.Sorted(maps.Keys(r.queues)) {
		if r.host.config.GetRegistry().IsSpacecraftRemoved(id) || call.Request != 0 && !slices.ContainsFunc(r.host.config.GetRegistry().ListSpacecraftPayloads(id), isOfCustomer) {
			continue
		}
		if info := r.queues[id].estimates.describeQueue(); len(info.Customers)+len(info.SilentContacts) > 0 {
			queues = append(queues, info)
		}
	}
	call.Reply(queues, nil)
}
