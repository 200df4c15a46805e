package server

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// ShareDataKey implements link.Store.
func (s *linkStore) ShareDataKey(key session.DataKey) {
	s.dataKey = key
	s.shard.wakeWaiters(s.BuildID(0))
}

func (r *replica) handleWatchDataKey(call *rpc.Incoming[protocol.DataKeyRequest, session.DataKey]) {
	call.OnCancel(r.WaitForStream(fleet.StreamID{Spacecraft: call.Request.Spacecraft}, func() bool {
		q := r.queues[call.Request.Spacecraft]
		isNew := q != nil && q.store.dataKey.ID != 0 && q.store.dataKey.ID != call.Request.KnownKeyID
		if isNew {
			call.Reply(q.store.dataKey, nil)
		}
		return isNew
	}))
}
