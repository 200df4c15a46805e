package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// callShards calls all shards at once, and passes handle each result as it arrives, on this goroutine.
func callShards[Request, Item any](
	ctx context.Context, hosts *hostSet, shards []fleet.GroupID, method rpc.Method[Request, []Item], buildRequest func(index int) Request,
	handle func(index int, items []Item, err error),
) error {
	results, cancels := make(chan func(), len(shards)), make([]func(), len(shards))
	options := hosts.getCallOptions()
	options.Credential = rpc.GetCredential(ctx)
	for index, shard := range shards {
		host, request := hosts.GetHost(shard), buildRequest(index)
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
	if err := callShards(ctx, hosts, shards, method, func(int) Request { return request }, storeReply); err != nil {
		return nil, err
	}
	return slices.Concat(replies...), errors.Join(slices.Compact(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))...)
}

// GetStream implements Service.
func (s queryService) GetStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	request := protocol.GetStreamRequest{Stream: id, ReplyEnd: shard.GetReceivedReplyEnd(ctx), Mode: shard.GetLookupMode(ctx)}
	return fetchInfo(ctx, s.hostSet, id, protocol.MethodGetStream, request, s.getCallOptions())
}

// WaitForOutcome implements Service.
func (s queryService) WaitForOutcome(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return fetchInfo(ctx, s.hostSet, id, protocol.MethodGetStream, protocol.GetStreamRequest{Stream: id, AwaitsOutcome: true}, rpc.Options{})
}

// ListConnections implements Service.
func (s queryService) ListConnections(ctx context.Context, spacecraft fleet.SpacecraftID, device fleet.DeviceID) ([]custody.StreamInfo, error) {
	filter := shard.StreamFilter{Spacecraft: spacecraft, Device: device}
	return gatherFromShards(ctx, s.hostSet, s.ListShards(s.FindDeviceCustomer(device), spacecraft), protocol.MethodListConnections, filter)
}

// StartListConnections is Service.ListConnections, for one spacecraft, for code on the loop.
func (h *Host) StartListConnections(spacecraft fleet.SpacecraftID, device fleet.DeviceID, done func([]custody.StreamInfo, error)) {
	filter := shard.StreamFilter{Spacecraft: spacecraft, Device: device}
	protocol.MethodListConnections.Call(h.router, h.FindShard(spacecraft), filter, h.getCallOptions(), func(infos []custody.StreamInfo, _ []byte, err error) {
		done(infos, err)
	})
}

// ListStreams implements Service.
func (s queryService) ListStreams(ctx context.Context, filter shard.StreamFilter) ([]custody.StreamInfo, error) {
	infos, err := gatherFirstItems(ctx, s.hostSet, listing[shard.StreamFilter, custody.StreamInfo]{
		shards: s.ListShards(filter.Customer, filter.Spacecraft), method: protocol.MethodListStreams, limit: filter.GetLimit(),
		buildRequest: func(_, itemCount int) shard.StreamFilter {
			request := filter
			request.Limit = itemCount
			return request
		},
	}, func(info *custody.StreamInfo) sortKey {
		return sortKey{-int64(info.OpenedAt), -int64(info.ID.Spacecraft), int64(^info.ID.Number ^ 1<<63)}
	})
	return filter.KeepNewest(infos), err
}

// ListQueues implements Service.
func (s queryService) ListQueues(ctx context.Context, customer fleet.CustomerID) ([]shard.QueueInfo, error) {
	queues, err := gatherFromShards(ctx, s.hostSet, s.ListShards(customer, 0), protocol.MethodListQueues, customer)
	slices.SortFunc(queues, func(a, b shard.QueueInfo) int { return cmp.Compare(a.Spacecraft, b.Spacecraft) })
	return queues, err
}
