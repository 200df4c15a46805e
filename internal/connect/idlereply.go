package connect

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// An idle session and a download that has lost its downlink both have a reply without a FIN.
// This file tells them apart: a reply is idle if the downlink still worked maxReplySaveDelay after its last byte.

// downlinkProbeInterval bounds the rate of a Session's route queries. The evidence must be collected before the pass ends.
const downlinkProbeInterval = 10 * time.Second

type idleState int

const (
	idleUnknown idleState = iota
	idleWithoutDownlink
	idleConfirmed
)

// idleness is the evidence about the period since a reply's last byte.
type idleness struct {
	mutex sync.Mutex
	// startedAt is when the last byte was read, or the downlink was found to work again. It is zero until the reply begins.
	startedAt time.Time
	state     idleState
}

func (i *idleness) restartPeriod(now time.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.startedAt, i.state = now, idleUnknown
}

// getState also reports whether the period had lasted maxReplySaveDelay at instant.
func (i *idleness) getState(instant time.Time) (state idleState, isOverdue bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.state, !i.startedAt.IsZero() && instant.Sub(i.startedAt) >= maxReplySaveDelay
}

// recordProbe takes the result of a query that began at probedAt.
func (i *idleness) recordProbe(probedAt time.Time, hasDownlink bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case probedAt.Sub(i.startedAt) < maxReplySaveDelay || i.state == idleConfirmed:
	case !hasDownlink:
		i.state = idleWithoutDownlink
	case i.state == idleWithoutDownlink: // A stalled download needs time to resume.
		i.startedAt, i.state = time.Now(), idleUnknown
	default:
		i.state = idleConfirmed
	}
}

// watchIdleReplies runs until the drain starts.
func (s *Session) watchIdleReplies() {
	for sleep.For(s.drainCtx, downlinkProbeInterval) == nil {
		s.probeDownlinks(s.drainCtx)
	}
}

// probeDownlinks queries the routes once for each idle period of a reply, and during the drain for each that is not confirmed.
func (s *Session) probeDownlinks(ctx context.Context) {
	probedAt, replies := time.Now(), map[netip.Addr][]*idleness{}
	for key := range s.relays.Range {
		remote := key.(*remoteConnection)
		state, isOverdue := remote.idleness.getState(probedAt)
		if isOverdue && !remote.isReadDone.Load() && (state == idleUnknown || state == idleWithoutDownlink && s.isDraining.Load()) {
			payload := getAddressPort(remote.RemoteAddr()).Addr()
			replies[payload] = append(replies[payload], &remote.idleness)
		}
	}
	for payload, periods := range replies {
		list, err := s.client.ListRoutes(ctx, payload.String())
		if ctx.Err() != nil {
			return
		}
		hasDownlink := err == nil && slices.ContainsFunc(list.Routes, func(route api.Route) bool { return route.DownlinkBPS > 0 && !route.IsSilent })
		for _, period := range periods {
			period.recordProbe(probedAt, hasDownlink)
		}
	}
}
