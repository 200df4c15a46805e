package edge

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file copies each gateway's tunnel.SessionTable to the others.

// maxSessionsPerNotice keeps a notice below 16 KiB.
const maxSessionsPerNotice = 96

// shareSessions announces new sessions, and asks each gateway that has become live for all that it has.
func (g *Gateway) shareSessions() {
	live, sessions := g.service.ListLiveGateways(), g.tunnel.TakeNewSessions()
	for _, name := range live {
		if name == g.config.Name {
			continue
		}
		if g.sendSessions(name, sessions); !slices.Contains(g.sharingGateways, name) {
			g.service.NotifyGateway(name, shard.Notice{Kind: shard.NoticeListSessions, Gateway: g.config.Name})
		}
	}
	g.sharingGateways = live
}

// answerListSessions leaves out the sessions of other live gateways, which the requester asks too.
func (g *Gateway) answerListSessions(requester string) {
	live := g.service.ListLiveGateways()
	isSelected := func(gateway string) bool {
		return gateway == requester || gateway == g.config.Name || !slices.Contains(live, gateway)
	}
	g.Loop.RunInBackground(func() { g.sendSessions(requester, g.tunnel.ListSessions(isSelected)) }, func() {})
}

// sendSessions may be called from any goroutine.
func (g *Gateway) sendSessions(gateway string, sessions []tunnel.SharedSession) {
	for batch := range slices.Chunk(sessions, maxSessionsPerNotice) {
		g.service.NotifyGateway(gateway, shard.Notice{Kind: shard.NoticeSessions, Gateway: g.config.Name, Packet: wire.Encode(batch)})
	}
}

func (g *Gateway) importSessions(notice shard.Notice) {
	var sessions []tunnel.SharedSession
	if _, err := wire.Decode(notice.Packet, &sessions); err != nil {
		g.counters[undeliverableNotices]++
		return
	}
	for _, session := range sessions {
		session.Gateway = cmp.Or(session.Gateway, notice.Gateway)
		g.tunnel.ImportSession(session)
	}
}
