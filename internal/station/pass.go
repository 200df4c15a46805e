package station

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/forwarder"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/node/pacer"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
)

// pass is the state of one tracked contact. It implements pacer.Endpoint.
type pass struct {
	core          *Core
	contact       *fleet.Contact
	spacecraft    fleet.SpacecraftID
	prefix        netip.Prefix
	shard         *fleet.Placement
	gate          forwarder.Gate
	link          radio.Link
	cache         *contactCache
	pacer         *pacer.Pacer
	subscriptions []subscription
	queues        [hop.LaneCount]sessionQueue
	data          dataState
	// servedAt is when tracking began, or an update last found a subscription.
	servedAt time.Duration
	// endsAt is the planned LOS on the monotonic clock.
	endsAt time.Duration
}

type subscription struct {
	gateway      string
	fence        fleet.Fence
	expiry       time.Duration
	broadcastKey fleet.Key
}

// renewSubscription returns a pointer that is valid until the subscriptions next change.
func (p *pass) renewSubscription(now time.Duration, gateway string, fence fleet.Fence) *subscription {
	p.core.markServed(p.cache, now)
	index := slices.IndexFunc(p.subscriptions, func(old subscription) bool { return old.gateway == gateway })
	if index < 0 {
		index, p.subscriptions = len(p.subscriptions), append(p.subscriptions, subscription{gateway: gateway})
	}
	renewed := &p.subscriptions[index]
	renewed.fence, renewed.expiry = fence, now+route.HoldTime
	return renewed
}

func (p *pass) removeSubscription(gateway string) {
	p.subscriptions = slices.DeleteFunc(p.subscriptions, func(old subscription) bool { return old.gateway == gateway })
}

// findServingGateway returns the gateway whose unexpired subscription has the highest fence, or "".
func (p *pass) findServingGateway(now time.Duration) string { return p.findSubscription(now).gateway }

func (p *pass) findSubscription(now time.Duration) (highest subscription) {
	for _, candidate := range p.subscriptions {
		if now < candidate.expiry && (highest.gateway == "" || highest.fence.IsBelow(candidate.fence)) {
			highest = candidate
		}
	}
	return highest
}

func (p *pass) updateConditions(now time.Duration) {
	config := &p.core.config
	record := config.Control.GetRegistry().GetStation(config.Name)
	conditions := relay.Conditions{
		HasGateway: p.findServingGateway(now) != "", IsDraining: record != nil && record.IsDraining, IsEnding: p.endsAt-now <= route.DrainTime,
		MayTransmit: now-p.cache.servedAt <= config.MaxAutonomy, ClusterTime: config.Clock.Now(), BroadcastKey: p.findSubscription(now).broadcastKey,
	}
	conditions.RecorderTag = p.core.recorder.GetTag(p.data.customers)
	if conditions.RecorderTag == 0 {
		conditions.ExpeditedTag = p.core.recorder.GetExpeditedTag(p.data.customers)
	}
	conditions.IsBehind = conditions.RecorderTag != 0 && p.core.recorder.IsBehind()
	conditions.IsShortOfSpace = conditions.RecorderTag != 0 && p.core.recorder.IsShortOfSpace(p.link.DownlinkBPS/8*uint64(max(p.endsAt-now, 0)/time.Second))
	if p.link.IsLocked {
		conditions.Rates = airtime.Rates{Send: airtime.Rate(p.link.UplinkBPS), Receive: airtime.Rate(p.link.DownlinkBPS)}
	}
	conditions.IsDownlinkChanging = p.isDownlinkChanging(conditions.ClusterTime)
	p.cache.SetConditions(now, conditions)
}

// isDownlinkChanging reports a planned change that would strand the datagrams in the spacecraft's modem, from route.DrainTime before it until the lock shows it.
func (p *pass) isDownlinkChanging(now fleet.Time) bool {
	return slices.ContainsFunc(p.contact.Rates[min(len(p.contact.Rates), 1):], func(rate fleet.RatePeriod) bool {
		isNear := rate.Start.Sub(now) <= route.DrainTime && now < rate.Start.Add(route.HoldTime)
		return isNear && (rate.DownlinkBPS < p.link.DownlinkBPS || rate.UplinkBPS == 0 && p.link.UplinkBPS > 0)
	})
}

// Advance has no deadline of its own, because each status of the modem runs it.
func (p *pass) Advance(now time.Duration) (rate airtime.Rate, deadline time.Duration) {
	p.applyReserve(now)
	p.updateConditions(now)
	p.forwardSegments(now, p.findSubscription(now))
	p.core.sendSpoolStatus(p.cache)
	if _, isOpen := p.gate.GetDeadline(now); isOpen {
		rate = airtime.Rate(p.link.UplinkBPS)
	}
	return rate, airtime.Never
}

func (p *pass) AppendFrame(now time.Duration, buffer []byte, backlogBytes int) []byte {
	return p.cache.AppendFrame(now, buffer, airtime.Rate(p.link.UplinkBPS).CountBytes(p.endsAt-now)-backlogBytes)
}

func (p *pass) GetSendDeadline() time.Duration { return p.cache.GetDeadline() }

func (p *pass) IsInteractive(now time.Duration) bool { return p.cache.IsInteractive(now) }

func (p *pass) GetBacklog() int {
	return p.gate.GetQueuedBytes() + p.core.modem.GetBacklog(p.contact.ID)
}

func (p *pass) SendFrames(batch radio.Batch) {
	rateBPS := cmp.Or(p.link.UplinkBPS, p.contact.GetRate(p.core.config.Clock.Now()).UplinkBPS)
	if !p.gate.EnqueueUplink(batch, radio.ComputeQueueLimit(rateBPS)-p.core.modem.GetBacklog(p.contact.ID)) {
		p.core.counters.GatedFrameCount += uint64(batch.CountFrames())
	}
	p.core.flushUplink(p)
}
