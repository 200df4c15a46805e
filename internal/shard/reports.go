package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// Reporter answers the monitoring queries of the HTTP API. It is safe for
// concurrent use. Each call returns what it got together with the error.
type Reporter interface {
	// ListPasses returns the records of the contacts that overlap the filter's period, by spacecraft.
	ListPasses(ctx context.Context, filter ReportFilter) ([]custody.PassRecord, error)
	// ListUsage returns the records of the days that start in the filter's period.
	ListUsage(ctx context.Context, filter ReportFilter) ([]SpacecraftUsage, error)
	// ListLatestEvents returns up to filter.Limit events, newest first.
	ListLatestEvents(ctx context.Context, filter ReportFilter) ([]custody.Event, error)
	// ListBacklog returns the streams whose saved bytes wait for the uplink.
	ListBacklog(ctx context.Context) ([]BacklogStream, error)
	// IsLinkConfirmed is Routes.IsLinkConfirmed on the leader of the spacecraft's shard.
	IsLinkConfirmed(ctx context.Context, spacecraft fleet.SpacecraftID) (bool, error)
	// ListSpools is Routes.ListSpools for a whole queue, on that leader.
	ListSpools(ctx context.Context, spacecraft fleet.SpacecraftID) ([]custody.SpoolInfo, error)
}

// ReportFilter selects records from From, inclusive, to To. Customer 0 and Spacecraft 0 match all.
type ReportFilter struct {
	Customer   fleet.CustomerID
	Spacecraft fleet.SpacecraftID
	From, To   fleet.Time
	Limit      int
}

// SpacecraftUsage is a usage record with its spacecraft.
type SpacecraftUsage struct {
	Spacecraft fleet.SpacecraftID
	custody.UsageRecord
}

// BacklogStream is a stream with the first and the last of its bytes that wait for the uplink.
type BacklogStream struct {
	Info        custody.StreamInfo
	First, Last BacklogByte
	// Runs divide the bytes from First by deadline. The run of Last is omitted.
	Runs []DeadlineRun `cbor:",omitempty"`
	// Dependency is the number of the stream that must be delivered first, or 0.
	Dependency uint64 `cbor:",omitempty"`
}

// DeadlineRun is a series of bytes with one deadline. It is encoded as an array of differences, because each extent can have its own.
type DeadlineRun struct {
	_     struct{} `cbor:",toarray"`
	Bytes uint64
	// DeadlineIncrease is the deadline of the next run minus that of this one.
	DeadlineIncrease fleet.Time
}

// ListBytes returns First and the last byte of each deadline. If those are on time, so are all others.
func (s *BacklogStream) ListBytes() []BacklogByte {
	waiting, runStart := []BacklogByte{s.First, s.Last}, s.First
	for _, run := range s.Runs {
		waiting = append(waiting, BacklogByte{runStart.Position + run.Bytes - 1, runStart.Deadline})
		runStart = BacklogByte{runStart.Position + run.Bytes, runStart.Deadline + run.DeadlineIncrease}
	}
	return waiting
}

// listDeadlineRuns returns BacklogStream.Runs for the bytes of extents from offset.
func listDeadlineRuns(extents []custody.Extent, offset uint64) (runs []DeadlineRun) {
	for index, next := range extents[1:] {
		if extent := extents[index]; next.Deadline != extent.Deadline {
			runs = append(runs, DeadlineRun{Bytes: extent.End - offset, DeadlineIncrease: next.Deadline - extent.Deadline})
			offset = extent.End
		}
	}
	return runs
}

// BacklogByte is on time if the uplink carries Position bytes before Deadline.
type BacklogByte struct {
	Position uint64
	Deadline fleet.Time
}

const (
	methodListPasses       rpc.Method[ReportFilter, []custody.PassRecord]      = "shard.list_passes"
	methodListUsage        rpc.Method[ReportFilter, []SpacecraftUsage]         = "shard.list_usage"
	methodListLatestEvents rpc.Method[ReportFilter, []custody.Event]           = "shard.list_latest_events"
	methodListBacklog      rpc.Method[ReportFilter, []BacklogStream]           = "shard.list_backlog"
	methodIsLinkConfirmed  rpc.Method[fleet.SpacecraftID, bool]                = "shard.is_link_confirmed"
	methodListSpools       rpc.Method[fleet.SpacecraftID, []custody.SpoolInfo] = "shard.list_spools"
)

var _ Reporter = (*Host)(nil)

func (h *Host) registerReportHandlers() {
	handleQueueReport(h, methodListPasses, func(q *queueLeader, filter ReportFilter) []custody.PassRecord {
		return q.queue.ListReportedPasses(filter.From, filter.To, h.config.Clock.Now())
	})
	handleQueueReport(h, methodListUsage, (*queueLeader).listUsage)
	handleMethod(h, methodListBacklog, func(r *replica, call *rpc.Incoming[ReportFilter, []BacklogStream]) {
		newJob := func(*queueLeader) func(*custody.View) []BacklogStream { return listBacklog }
		call.OnCancel(scanQueues(r, 0, 0, newJob, func(backlog []BacklogStream) {
			call.ReplyInBackground(func() []BacklogStream { return backlog })
		}))
	})
	methodIsLinkConfirmed.Handle(h.router, func(call *rpc.Incoming[fleet.SpacecraftID, bool]) {
		call.Reply(h.config.Routes == nil || h.config.Routes.IsLinkConfirmed(call.Request), nil)
	})
	methodListSpools.Handle(h.router, func(call *rpc.Incoming[fleet.SpacecraftID, []custody.SpoolInfo]) {
		call.Reply(h.config.listSpools(fleet.StreamID{Spacecraft: call.Request}), nil)
	})
	methodListLatestEvents.Handle(h.router, func(call *rpc.Incoming[ReportFilter, []custody.Event]) {
		filter, override := call.Request, h.replicas[call.Group].machine.GetOverrideEvent()
		replyFromHistory(h.replicas[call.Group], call, func(reader history.Reader) ([]custody.Event, error) {
			events, err := reader.ListLatestEvents(history.Scope{Customer: filter.Customer, Spacecraft: filter.Spacecraft}, filter.Limit)
			if override.Sequence != 0 {
				events = append(events, override)
			}
			return events, err
		})
	})
}

func handleQueueReport[Item any](host *Host, method rpc.Method[ReportFilter, []Item], list func(*queueLeader, ReportFilter) []Item) {
	method.Handle(host.router, func(call *rpc.Incoming[ReportFilter, []Item]) {
		var items []Item
		queues := host.replicas[call.Group].queues
		for _, id := range slices.Sorted(maps.Keys(queues)) {
			if matchesUnlessZero(call.Request.Spacecraft, id) {
				items = append(items, list(queues[id], call.Request)...)
			}
		}
		call.Reply(items, nil)
	})
}

// ListPasses implements Reporter.
func (s reportService) ListPasses(ctx context.Context, filter ReportFilter) ([]custody.PassRecord, error) {
	return gatherFromShards(ctx, s.hostSet, s.listShards(filter.Customer, filter.Spacecraft), methodListPasses, filter)
}

// ListUsage implements Reporter.
func (s reportService) ListUsage(ctx context.Context, filter ReportFilter) ([]SpacecraftUsage, error) {
	return gatherFromShards(ctx, s.hostSet, s.listShards(filter.Customer, filter.Spacecraft), methodListUsage, filter)
}

// ListLatestEvents implements Reporter.
func (s reportService) ListLatestEvents(ctx context.Context, filter ReportFilter) ([]custody.Event, error) {
	events, err := gatherFromShards(ctx, s.hostSet, s.listShards(filter.Customer, filter.Spacecraft), methodListLatestEvents, filter)
	if restoredAt := s.config.GetRegistry().Recovery.RestoredAt; restoredAt != 0 {
		events = append(events, buildRestoreEvent(restoredAt))
	}
	return filter.keepLatest(events), err
}

// ListBacklog implements Reporter.
func (s reportService) ListBacklog(ctx context.Context) ([]BacklogStream, error) {
	return gatherFromShards(ctx, s.hostSet, s.listShards(0, 0), methodListBacklog, ReportFilter{})
}

// IsLinkConfirmed implements Reporter.
func (s reportService) IsLinkConfirmed(ctx context.Context, spacecraft fleet.SpacecraftID) (bool, error) {
	return methodIsLinkConfirmed.Invoke(ctx, s.GetSpacecraftHost(spacecraft).router, s.findShard(spacecraft), spacecraft, s.getCallOptions())
}

// ListSpools implements Reporter.
func (s reportService) ListSpools(ctx context.Context, spacecraft fleet.SpacecraftID) ([]custody.SpoolInfo, error) {
	return methodListSpools.Invoke(ctx, s.GetSpacecraftHost(spacecraft).router, s.findShard(spacecraft), spacecraft, s.getCallOptions())
}

func (f ReportFilter) keepLatest(events []custody.Event) []custody.Event {
	slices.SortFunc(events, func(a, b custody.Event) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Shard, a.Shard), cmp.Compare(b.Sequence, a.Sequence))
	})
	return events[:min(len(events), max(f.Limit, 0))]
}

func (q *queueLeader) listUsage(filter ReportFilter) (usage []SpacecraftUsage) {
	for _, record := range q.queue.ListUsageRecords() {
		if matchesUnlessZero(filter.Customer, record.Customer) && filter.From <= record.Day && record.Day < filter.To {
			usage = append(usage, SpacecraftUsage{q.spacecraft.ID, record})
		}
	}
	return usage
}

func listBacklog(view *custody.View) (backlog []BacklogStream) {
	positions := indexPositions(view.ListPositions())
	for stream := range view.IterateStreams() {
		out, position := &stream.Out, positions[stream.ID.Number]
		if extents := out.FindExtents(out.Durable); position.Bytes > 0 && len(extents) > 0 && out.IsSending() {
			backlog = append(backlog, BacklogStream{
				Info: stream.BuildInfo(), Dependency: stream.Dependency,
				First: BacklogByte{position.Bytes - out.CountPendingBytes() + 1, extents[0].Deadline},
				Last:  BacklogByte{position.Bytes, extents[len(extents)-1].Deadline},
				Runs:  listDeadlineRuns(extents, out.Durable),
			})
		}
	}
	return backlog
}
