package backhaul

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// SessionStatus describes this gateway's session with a station.
type SessionStatus struct {
	Station     string
	IsReachable bool
}

type session struct {
	// Updates have arrived without a pause of route.HoldTime from heardSince to lastUpdateAt.
	heardSince, lastUpdateAt    time.Duration
	station                     string
	holdExpiry                  time.Duration
	expiryTimer, subscribeTimer loop.Timer
	// generation rises when the station's incarnation changes, or its connection ends.
	generation, incarnation uint64
}

// ListSessions returns one entry for each station of the registry, in its order.
func (b *Backhaul) ListSessions() []SessionStatus {
	var statuses []SessionStatus
	for _, station := range b.config.Control.GetRegistry().Stations {
		statuses = append(statuses, SessionStatus{Station: station.Name, IsReachable: b.IsStationReachable(station.Name)})
	}
	return statuses
}

// maxUnansweredTime is how long a station can miss every answer to its updates before its session and routes lapse.
const maxUnansweredTime = 5 * time.Second

// IsStationReachable reports whether this gateway hears a station's updates, and the station hears the answers.
func (b *Backhaul) IsStationReachable(station string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sessions[station] != nil && b.config.Loop.Now() < b.sessions[station].holdExpiry
}

// GetSessionGeneration returns a number that changes whenever the station may have lost what it was sent.
func (b *Backhaul) GetSessionGeneration(station string) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current := b.sessions[station]; current != nil {
		return current.generation
	}
	return 0
}

func (b *Backhaul) applyUpdate(station string, update Update) {
	current, now := b.sessions[station], b.config.Loop.Now()
	if current == nil {
		current = &session{station: station, heardSince: now}
		current.expiryTimer = b.config.Loop.NewTimer(func() { b.revalidateSession(current) })
		current.subscribeTimer = b.config.Loop.NewTimer(func() { b.sendSubscriptions(station) })
	}
	if now >= current.lastUpdateAt+route.HoldTime {
		current.heardSince = now
	}
	if current.lastUpdateAt = now; min(update.UnansweredFor, now-current.heardSince) > maxUnansweredTime {
		b.sendSubscriptions(station)
		return
	}
	b.changeRoutes(func() {
		if b.sessions[station], current.holdExpiry = current, now+route.HoldTime; update.Incarnation != current.incarnation {
			current.generation, current.incarnation = current.generation+1, update.Incarnation
		}
		b.table.ApplyUpdate(b.config.Clock.Now(), station, update.Update)
	})
	b.sendSubscriptions(station)
	b.revalidateSession(current)
}

func (b *Backhaul) revalidateSession(current *session) {
	now := b.config.Clock.Now()
	b.changeRoutes(func() {
		if nextExpiry := b.table.RevalidateLeases(now, current.station); nextExpiry != 0 {
			current.expiryTimer.Reset(nextExpiry.Sub(now))
		}
	})
	b.publishChanges()
}

func (b *Backhaul) closeSession(station string) {
	if current := b.sessions[station]; current != nil {
		b.changeRoutes(func() {
			current.holdExpiry, current.generation = 0, current.generation+1
			b.table.CloseSession(station)
		})
		b.publishChanges()
	}
}

// scheduleSubscriptions sends one message to each affected station, however many spacecraft change in this callback.
func (b *Backhaul) scheduleSubscriptions(spacecraft fleet.SpacecraftID) {
	for _, affected := range b.selectRoutes(spacecraft, func(route.State) bool { return true }) {
		b.sessions[affected.Station].subscribeTimer.Reset(0)
	}
}

// sendSubscriptions covers the contacts that the station tracks, so the message does not grow with the fleet.
func (b *Backhaul) sendSubscriptions(station string) {
	now, registry := b.config.Clock.Now(), b.config.Control.GetRegistry()
	message := Subscriptions{Fences: map[fleet.ContactID]fleet.Fence{}, BroadcastKeys: map[fleet.ContactID]fleet.Key{}}
	for _, contact := range b.config.Control.GetPlan().ListStationContacts(station, now.Add(-MaxTransitTime), now.Add(route.PrepareTime)) {
		if spacecraft := registry.GetSpacecraftByName(contact.Spacecraft); spacecraft != nil {
			if fence, isSubscribed := b.fences[spacecraft.ID]; isSubscribed {
				message.Fences[contact.ID] = fence
			}
			if key, hasKey := b.broadcastKeys[spacecraft.ID]; hasKey {
				message.BroadcastKeys[contact.ID] = key
			}
		}
	}
	b.config.Network.Send(station, transport.ProtocolBackhaul, transport.ClassUrgent, radio.EncodeValue(KindSubscriptions, message))
}
