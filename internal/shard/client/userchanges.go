package client

import (
	"context"
	"hash/fnv"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// getRequestTime returns the time of shard.WithRequestTime, or 0.
func getRequestTime(ctx context.Context) fleet.Time {
	arrival, _ := ctx.Value(shard.RequestTimeKey{}).(fleet.Time)
	return arrival
}

func (s streamService) changeStream(ctx context.Context, command custody.Command, filter shard.StreamFilter) (custody.StreamInfo, error) {
	return fetchInfo(ctx, s.hostSet, command.Stream, protocol.MethodChangeStream, protocol.ChangeRequest{Command: command, Filter: filter}, s.getCallOptions())
}

// CancelMatchingStream implements FilteredChanger.
func (s streamService) CancelMatchingStream(ctx context.Context, id fleet.StreamID, filter shard.StreamFilter) (custody.StreamInfo, error) {
	condition := &custody.CancelCondition{State: filter.State, IsPending: filter.IsPending, IsAbandoned: filter.IsAbandoned}
	return s.changeStream(ctx, custody.Command{Stream: id, Operation: &custody.Cancel{Condition: condition}}, filter)
}

// RetryMatchingStream implements FilteredChanger.
func (s streamService) RetryMatchingStream(ctx context.Context, id fleet.StreamID, filter shard.StreamFilter, ignoresDependency bool) (custody.StreamInfo, error) {
	retry := &custody.Retry{RequestedAt: getRequestTime(ctx), IgnoresDependency: ignoresDependency}
	if token := s.GetRegistry().GetToken(rpc.GetCredential(ctx).TokenHash); token != nil {
		retry.WriterDevice = token.Device
	}
	return s.changeStream(ctx, custody.Command{Stream: id, Operation: retry}, filter)
}

// RetryStream implements Service.
func (s streamService) RetryStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return s.RetryMatchingStream(ctx, id, shard.StreamFilter{}, false)
}

// SetPriority implements Service.
func (s streamService) SetPriority(ctx context.Context, id fleet.StreamID, priority fleet.Priority, requestID string) (custody.StreamInfo, error) {
	change := &custody.SetPriority{Priority: priority, RequestedAt: getRequestTime(ctx)}
	if requestID != "" {
		hash := fnv.New64a()
		_, _ = hash.Write([]byte(requestID))
		change.RequestID = hash.Sum64()
	}
	return s.changeStream(ctx, custody.Command{Stream: id, Operation: change}, shard.StreamFilter{})
}
