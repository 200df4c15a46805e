package client

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// ListPasses implements Reporter.
func (s reportService) ListPasses(ctx context.Context, filter shard.ReportFilter) ([]passlog.PassRecord, error) {
	return gatherFromShards(ctx, s.hostSet, s.ListShards(filter.Customer, filter.Spacecraft), protocol.MethodListPasses, filter)
}

// ListUsage implements Reporter.
func (s reportService) ListUsage(ctx context.Context, filter shard.ReportFilter) ([]shard.SpacecraftUsage, error) {
	return gatherFromShards(ctx, s.hostSet, s.ListShards(filter.Customer, filter.Spacecraft), protocol.MethodListUsage, filter)
}

// A shard lists its events in the order of its log, in which one from a spacecraft or from a gateway without a quorum has an earlier time
// than its neighbors. The merge looks past lateEventCount consecutive ones.
const lateEventCount = 12

// ListLatestEvents implements Reporter.
func (s reportService) ListLatestEvents(ctx context.Context, filter shard.ReportFilter) ([]custody.Event, error) {
	events, err := gatherFirstItems(ctx, s.hostSet, listing[shard.ReportFilter, custody.Event]{
		shards: s.ListShards(filter.Customer, filter.Spacecraft), method: protocol.MethodListLatestEvents, limit: filter.Limit, lookaheadCount: lateEventCount,
		buildRequest: func(_, itemCount int) shard.ReportFilter {
			request := filter
			request.Limit = itemCount
			return request
		},
	}, func(event *custody.Event) sortKey {
		return sortKey{-int64(event.Time), -int64(event.Shard), -int64(event.Sequence)}
	})
	if restoredAt := s.GetRegistry().Recovery.RestoredAt; restoredAt != 0 && filter.Engineer == 0 {
		events = append(events, protocol.BuildRestoreEvent(restoredAt))
	}
	return filter.KeepLatest(events), err
}

// ListBacklog implements Reporter.
func (s reportService) ListBacklog(ctx context.Context) ([]shard.BacklogStream, error) {
	return gatherFromShards(ctx, s.hostSet, s.ListShards(0, 0), protocol.MethodListBacklog, shard.ReportFilter{})
}

// IsLinkConfirmed implements Reporter.
func (s reportService) IsLinkConfirmed(ctx context.Context, spacecraft fleet.SpacecraftID) (bool, error) {
	return protocol.MethodIsLinkConfirmed.Invoke(ctx, s.GetSpacecraftHost(spacecraft).router, s.FindShard(spacecraft), spacecraft, s.getCallOptions())
}

// ListSpools implements Reporter.
func (s reportService) ListSpools(ctx context.Context, spacecraft fleet.SpacecraftID) ([]custody.SpoolInfo, error) {
	return protocol.MethodListSpools.Invoke(ctx, s.GetSpacecraftHost(spacecraft).router, s.FindShard(spacecraft), spacecraft, s.getCallOptions())
}
