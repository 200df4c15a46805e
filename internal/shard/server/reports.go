package server

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/estimator"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func (h *Host) registerReportHandlers() {
	handleQueueReport(h, protocol.MethodListPasses, func(q *queueLeader, filter shard.ReportFilter) []passlog.PassRecord {
		return q.Queue.ListReportedPasses(filter.From, filter.To, h.config.Clock.Now())
	})
	handleQueueReport(h, protocol.MethodListUsage, (*queueLeader).listUsage)
	handleMethod(h, protocol.MethodListBacklog, func(r *replica, call *rpc.Incoming[shard.ReportFilter, []shard.BacklogStream]) {
		newJob := func(*queueLeader) func(*statemachine.View) []shard.BacklogStream { return estimator.ListBacklog }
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
		historyindex.ReplyFromHistoryScan(h.historyScans, h.replicas[call.Group].indexer, call, filter.Customer, func(reader history.Reader) ([]custody.Event, error) {
			scope := history.Scope{Customer: filter.Customer, Engineer: filter.Engineer, Spacecraft: filter.Spacecraft, Summary: history.StreamSummary{Payload: filter.Payload}}
			events, err := reader.ListLatestEvents(scope, filter.Limit)
			if override.Sequence != 0 && filter.Engineer == 0 {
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
	for _, record := range q.Queue.ListUsageRecords() {
		if shard.MatchesUnlessZero(filter.Customer, record.Customer) && filter.From <= record.Day && record.Day < filter.To {
			usage = append(usage, shard.SpacecraftUsage{Spacecraft: q.Spacecraft.ID, UsageRecord: record})
		}
	}
	return usage
}

func (c *Config) listSpools(stream fleet.StreamID) []custody.SpoolInfo {
	if c.Routes == nil {
		return nil
	}
	return c.Routes.ListSpools(stream)
}
