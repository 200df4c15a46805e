package server

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// listDeadlineRuns returns BacklogStream.Runs for the bytes of extents from offset.
func listDeadlineRuns(extents []custody.Extent, offset uint64) (runs []shard.DeadlineRun) {
	for index, next := range extents[1:] {
		if extent := extents[index]; next.Deadline != extent.Deadline {
			runs = append(runs, shard.DeadlineRun{Bytes: extent.End - offset, DeadlineIncrease: next.Deadline - extent.Deadline})
			offset = extent.End
		}
	}
	return runs
}

func (h *Host) registerReportHandlers() {
	handleQueueReport(h, protocol.MethodListPasses, func(q *queueLeader, filter shard.ReportFilter) []passlog.PassRecord {
		return q.queue.ListReportedPasses(filter.From, filter.To, h.config.Clock.Now())
	})
	handleQueueReport(h, protocol.MethodListUsage, (*queueLeader).listUsage)
	handleMethod(h, protocol.MethodListBacklog, func(r *replica, call *rpc.Incoming[shard.ReportFilter, []shard.BacklogStream]) {
		newJob := func(*queueLeader) func(*custody.View) []shard.BacklogStream { return listBacklog }
		call.OnCancel(scanQueues(r, 0, 0, newJob, func(backlog []shard.BacklogStream) {
			call.ReplyInBackground(func() []shard.BacklogStream { return backlog })
		}))
	})
	protocol.MethodIsLinkConfirmed.Handle(h.router, func(call *rpc.Incoming[fleet.SpacecraftID, bool]) {
		call.Reply(h.config.Routes == nil || h.config.Routes.IsLinkConfirmed(call.Request), nil)
	})
	protocol.MethodListSpools.Handle(h.router, func(call *rpc.Incoming[fleet.SpacecraftID, []custody.SpoolInfo]) {
		call.Reply(h.config.listSpools(fleet.StreamID{Spacecraft: call.Request}), nil)
	})
	protocol.MethodListLatestEvents.Handle(h.router, func(call *rpc.Incoming[shard.ReportFilter, []custody.Event]) {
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

func handleQueueReport[Item any](host *Host, method rpc.Method[shard.ReportFilter, []Item], list func(*queueLeader, shard.ReportFilter) []Item) {
	method.Handle(host.router, func(call *rpc.Incoming[shard.ReportFilter, []Item]) {
		var items []Item
		queues := host.replicas[call.Group].queues
		for _, id := range slices.Sorted(maps.Keys(queues)) {
			if shard.MatchesUnlessZero(call.Request.Spacecraft, id) {
				items = append(items, list(queues[id], call.Request)...)
			}
		}
		call.Reply(items, nil)
	})
}

func (q *queueLeader) listUsage(filter shard.ReportFilter) (usage []shard.SpacecraftUsage) {
	for _, record := range q.queue.ListUsageRecords() {
		if shard.MatchesUnlessZero(filter.Customer, record.Customer) && filter.From <= record.Day && record.Day < filter.To {
			usage = append(usage, shard.SpacecraftUsage{Spacecraft: q.spacecraft.ID, UsageRecord: record})
		}
	}
	return usage
}

func listBacklog(view *custody.View) (backlog []shard.BacklogStream) {
	positions := estimate.IndexPositions(view.ListPositions())
	for stream := range view.IterateStreams() {
		out, position := &stream.Out, positions[stream.ID.Number]
		if extents := out.FindExtents(out.Durable); position.Bytes > 0 && len(extents) > 0 && out.IsSending() {
			backlog = append(backlog, shard.BacklogStream{
				Info: stream.BuildInfo(), Dependency: stream.Dependency,
				First: shard.BacklogByte{Position: position.Bytes - out.CountPendingBytes() + 1, Deadline: extents[0].Deadline},
				Last:  shard.BacklogByte{Position: position.Bytes, Deadline: extents[len(extents)-1].Deadline},
				Runs:  listDeadlineRuns(extents, out.Durable),
			})
		}
	}
	return backlog
}
