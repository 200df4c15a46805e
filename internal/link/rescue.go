package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// rescueStore hides the customers' traffic from a spacecraft that has not opened its saved data. That process would report
// their streams as unknown, which fails them, and would keep their new bytes only in memory.
// Their streams stay released to the earlier boot, which continues once a process has opened the data.
type rescueStore struct{ Store }

func (s rescueStore) GetStream(number uint64) (custody.LinkStream, bool) {
	view, exists := s.Store.GetStream(number)
	return view, exists && (view.Customer == fleet.OperatorCustomer || view.Report.IsUnknown)
}

func (rescueStore) ListDatagrams() []custody.DatagramBacklog { return nil }

// selectStore must follow each change of g.peer. A new process gets a new inbox and new stagers, so none keeps the other store.
func (g *Ground) selectStore() {
	if g.config.Store = g.wholeStore; g.peer.IsRescue {
		g.config.Store = rescueStore{g.wholeStore}
	}
}

// findInterruptedBoot returns the custody.KnownBoot.Interrupted of the process that has answered a handshake.
func (g *Ground) findInterruptedBoot(answer *session.Boot) *custody.InterruptedBoot {
	if boot := g.peer.GetDataBoot(); answer.IsRescue && boot.MinKeySerial >= g.config.Keys.GetCertifiedMinSerial() {
		return boot.Interrupt()
	}
	return nil
}

// rescueReturnDelay is how long the holders must have added no byte before the rescue process is the peer again.
const rescueReturnDelay = 2 * time.Second

// resumeInterruptedBoot follows a segment under that boot's key, which custody takes only from that peer.
func (g *Ground) resumeInterruptedBoot() {
	rescuePeer := g.peer
	if g.replacePeer(g.peer.GetDataBoot()); g.fetch != nil {
		g.fetch.rescuePeer = &rescuePeer
	}
}

// returnToRescuePeer undoes resumeInterruptedBoot once the segments from before rescue mode are fetched. It returns when to call it again.
func (g *Ground) returnToRescuePeer(now time.Duration) time.Duration {
	f := g.fetch
	switch {
	case f == nil || f.rescuePeer == nil || f.returnAt == 0: // Without progress, a slow holder would change the peer for ever.
		return airtime.Never
	case now < f.returnAt:
		return f.returnAt
	}
	g.replacePeer(*f.rescuePeer)
	return airtime.Never
}

func (g *Ground) replacePeer(peer custody.KnownBoot) {
	if g.inbox != nil {
		g.inbox.Flush(airtime.Never)
	}
	g.Stop()
	g.clearInFlight(false)
	g.peer, g.channel, g.carrier, g.initiator, g.stagers, g.fetch, g.inbox = peer, nil, nil, nil, nil, nil, nil
	g.selectStore()
	g.config.Store.StartSession(g.peer.GetPeer())
	g.config.Store.SaveBoot(g.peer)
	g.startFetch()
}
