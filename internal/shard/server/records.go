package server

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func (r *replica) handleListRecords(call *rpc.Incoming[recordtable.RecordFilter, []recordtable.Record]) {
	view, lostAt := r.machine.GetRecordView(), r.getLossTime()
	call.ReplyInBackground(func() []recordtable.Record {
		records := view.ListRecords(call.Request)
		for index := range records {
			records[index].LostAt = lostAt
		}
		return records
	})
}

// ListLeaderWork implements RecordStore.
func (h *Host) ListLeaderWork(ctx context.Context) (shard.LeaderWork, error) {
	return h.Node.ListLeaderWork(ctx)
}

// ListLeaderWork implements RecordStore.
func (n *Node) ListLeaderWork(ctx context.Context) (shard.LeaderWork, error) {
	var work shard.LeaderWork
	for _, host := range n.hosts {
		views, err := loop.Call(ctx, host.config.Loop, func() (views []recordtable.RecordView) {
			for _, shard := range host.replicas {
				if shard.IsServing() {
					views, work.DownlinkScopes = append(views, shard.machine.GetRecordView()), append(work.DownlinkScopes, shard.listDownlinkScopes()...)
				}
			}
			return views
		})
		if err != nil {
			return shard.LeaderWork{}, err
		}
		for _, view := range views {
			work.PendingRecords = append(work.PendingRecords, view.ListPendingRecords()...)
		}
	}
	return work, nil
}

func (r *replica) listDownlinkScopes() (scopes []recordtable.RecordScope) {
	registry := r.host.config.GetRegistry()
	for _, spacecraft := range r.machine.ListSpacecraft() {
		for id, usage := range r.machine.GetQueue(spacecraft).IterateUsage {
			if customer := registry.GetCustomer(id); usage.InboundBytes > 0 && customer != nil && customer.Bucket.URL != "" {
				scopes = append(scopes, recordtable.RecordScope{Customer: id, Spacecraft: spacecraft})
			}
		}
	}
	return scopes
}
