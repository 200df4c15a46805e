package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// sharedDownlink is the leader's current session, as other gateways use it. It is zero before the first.
type sharedDownlink struct {
	key     session.OpeningKey
	receive func(now time.Duration, segment session.OpenedFrame)
}

// ShareDownlink implements link.Store.
func (s *linkStore) ShareDownlink(key session.OpeningKey, receive func(now time.Duration, segment session.OpenedFrame)) {
	s.downlink = sharedDownlink{key, receive}
	s.shard.wakeWaiters(s.buildID(0))
}

func (r *replica) findSharedDownlink(spacecraft fleet.SpacecraftID) sharedDownlink {
	if q := r.queues[spacecraft]; q != nil {
		return q.store.downlink
	}
	return sharedDownlink{}
}

func (r *replica) handleWatchDownlinkKey(call *rpc.Incoming[protocol.DownlinkKeyRequest, session.OpeningKey]) {
	call.OnCancel(r.WaitForStream(fleet.StreamID{Spacecraft: call.Request.Spacecraft}, func() bool {
		key := r.findSharedDownlink(call.Request.Spacecraft).key
		isNew := key.SessionID != 0 && key.SessionID != call.Request.KnownSessionID
		if isNew {
			call.Reply(key, nil)
		}
		return isNew
	}))
}

func (r *replica) handleHandOffSegments(call *rpc.Incoming[protocol.HandoffRequest, protocol.Failure]) {
	downlink, payload := r.findSharedDownlink(call.Request.Spacecraft), call.Payload
	for _, segment := range call.Request.Segments {
		if downlink.receive == nil || downlink.key.SessionID != call.Request.SessionID || segment.Length > uint64(len(payload)) {
			break
		}
		downlink.receive(r.host.config.Loop.Now(), session.OpenedFrame{Number: segment.Number, Plaintext: payload[:segment.Length]})
		payload = payload[segment.Length:]
	}
	call.Reply(0, nil)
}
