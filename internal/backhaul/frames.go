package backhaul

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// MaxTransitTime is how long after its deadline a downlink message may arrive without a route. It
// covers the backhaul's delay and the error of cluster time. With
// radio.LockLease added, it must stay below the 2 s after which a pass may carry no traffic.
const MaxTransitTime = time.Second

// MaxStagingLead is how long before AOS a station accepts a contact's segments.
const MaxStagingLead = time.Hour

// GetPath describes the network path to a station.
func (b *Backhaul) GetPath(station string) transport.Path { return b.config.Network.GetPath(station) }

// SendFrame sends a handshake frame on a route, which may be a prepared one, of a subscribed spacecraft.
func (b *Backhaul) SendFrame(spacecraft fleet.SpacecraftID, station string, contact fleet.ContactID, frame []byte) {
	b.config.Loop.Post(func() {
		header := Uplink{Contact: contact, Fence: b.fences[spacecraft]}.EncodeHeader()
		if !b.config.Network.Send(station, transport.ProtocolBackhaul, transport.ClassUrgent, header, radio.Batch{}.AppendFrame(frame)) {
			b.counters.UnroutableFrameCount++
		}
	})
}

// SendSpoolUpdate reports false if it dropped the update.
func (b *Backhaul) SendSpoolUpdate(station string, update *segmentcache.Update) bool {
	class := transport.ClassUplink
	if update.IsPreview {
		class = transport.ClassUrgent
	}
	return b.config.Network.Send(station, transport.ProtocolBackhaul, class, radio.EncodeValue(KindSpoolUpdate, update))
}

// SendReserve reports false if it dropped the update.
func (b *Backhaul) SendReserve(station string, update *segmentcache.Update) bool {
	return b.config.Network.Send(station, transport.ProtocolBackhaul, transport.ClassBulk, radio.EncodeValue(KindReserve, update))
}

// findSpacecraft returns the spacecraft of a station's contact, or 0 unless that ends after MaxTransitTime ago and starts within lead.
func (b *Backhaul) findSpacecraft(now fleet.Time, lead time.Duration, station string, id fleet.ContactID) fleet.SpacecraftID {
	for _, contact := range b.config.Control.GetPlan().ListStationContacts(station, now.Add(-MaxTransitTime), now.Add(lead)) {
		if contact.ID != id {
			continue
		}
		if spacecraft := b.config.Control.GetRegistry().GetSpacecraftByName(contact.Spacecraft); spacecraft != nil {
			return spacecraft.ID
		}
	}
	return 0
}

// receiveDownlink accepts a message that a slow or lossy backhaul has delayed, for as long as its pass has a route.
func (b *Backhaul) receiveDownlink(station string, downlink *Downlink) {
	now := b.config.Clock.Now()
	spacecraft := b.findSpacecraft(now, MaxTransitTime, station, downlink.Contact)
	_, isSubscribed := b.fences[spacecraft]
	switch {
	case spacecraft == 0 || downlink.Deadline <= now.Add(-MaxTransitTime) &&
		!slices.ContainsFunc(b.ListRoutes(spacecraft), func(current route.Route) bool { return current.Contact == downlink.Contact }):
		b.counters.LateFrameCount += uint64(len(downlink.Items))
	case !isSubscribed:
		b.counters.UnroutableFrameCount += uint64(len(downlink.Items))
	default:
		b.handleDownlink(spacecraft, downlink)
	}
}
