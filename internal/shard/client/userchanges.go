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

func (s streamService) changeStream(ctx context.Context, command custody.Command, filter shard.StreamFilter) (custody.StreamInfo, error) {
	if !command.Cancel {
		command.RequestedAt, _ = ctx.Value(shard.RequestTimeKey{}).(fleet.Time)
	}
	return fetchInfo(ctx, s.hostSet, command.Stream, protocol.MethodChangeStream, protocol.ChangeRequest{Command: command, Filter: filter}, s.getCallOptions())
}

// CancelMatchingStream implements FilteredChanger.
func (s streamService) CancelMatchingStream(ctx context.Context, id fleet.StreamID, filter shard.StreamFilter) (custody.StreamInfo, error) {
	condition := &custody.CancelCondition{State: filter.State, IsPending: filter.IsPending, IsAbandoned: filter.IsAbandoned}
	return s.changeStream(ctx, custody.Command{Stream: id, Cancel: true, CancelIf: condition}, filter)
}

// RetryMatchingStream implements FilteredChanger.
func (s streamService) RetryMatchingStream(ctx context.Context, id fleet.StreamID, filter shard.StreamFilter, ignoresDependency bool) (custody.StreamInfo, error) {
	command := custody.Command{Stream: id, Retry: true, IgnoresDependency: ignoresDependency}
	if token := s.GetRegistry().GetToken(rpc.GetCredential(ctx).TokenHash); token != nil {
		command.WriterDevice = token.Device
	}
	return s.changeStream(ctx, command, filter)
}

// RetryStream implements Service.
func (s streamService) RetryStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return s.RetryMatchingStream(ctx, id, shard.StreamFilter{}, false)
}

// SetPriority implements Service.
func (s streamService) SetPriority(ctx context.Context, id fleet.StreamID, priority fleet.Priority, requestID string) (custody.StreamInfo, error) {
	command := custody.Command{Stream: id, SetPriority: &priority}
	if requestID != "" {
		hash := fnv.New64a()
		_, _ = hash.Write([]byte(requestID))
		command.RequestID = hash.Sum64()
	}
	return s.changeStream(ctx, command, shard.StreamFilter{})
}
