package backhaul

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file implements segment.Network.

// holders is what this gateway knows of the stations and recorders that hold downlink segments.
type holders struct {
	// Backhaul.mutex guards the first five fields. A slice of bySpacecraft is never modified.
	offers       map[string]*holderOffer
	bySpacecraft map[fleet.SpacecraftID][]string
	recorders    map[string]RecorderState
	queries      map[uint64]*streamQuery
	lastQueryID  uint64

	changeCallbacks []func(fleet.SpacecraftID)
	handleDelivery  func(holder string, delivery *segment.Delivery)
	handleInventory func(holder string, inventory *segment.Inventory)
}

// holderOffer is the last offer of a holder that is reachable.
type holderOffer struct {
	segment.Offer
	tag         uint32
	expiryTimer loop.Timer
}

func (b *Backhaul) startHolders() {
	b.holders = holders{
		offers: map[string]*holderOffer{}, bySpacecraft: map[fleet.SpacecraftID][]string{}, recorders: map[string]RecorderState{}, queries: map[uint64]*streamQuery{},
		handleDelivery: func(string, *segment.Delivery) {}, handleInventory: func(string, *segment.Inventory) {},
	}
	b.config.Network.SetHandler(transport.ProtocolHolder, func(from transport.Peer, message []byte) {
		isRegistered := from.Role.IsAtSite() && b.config.Control.GetRegistry().HasGroundNode(from.Role, from.Name)
		if !isRegistered || b.config.Clock.Now() == 0 || !b.handleHolderMessage(from, message) {
			b.counters.DroppedMessageCount++
		}
	})
	b.config.Network.OnDisconnect(func(peer transport.Peer) { b.applyOffer(peer.Name, nil) })
}

// OnHolderChange adds a callback for any change of a spacecraft's ListHolders.
func (b *Backhaul) OnHolderChange(callback func(fleet.SpacecraftID)) {
	b.holders.changeCallbacks = append(b.holders.changeCallbacks, callback)
}

// OnDelivery sets the receiver of deliveries. It owns their segments.
func (b *Backhaul) OnDelivery(callback func(holder string, delivery *segment.Delivery)) {
	b.holders.handleDelivery = callback
}

// OnInventory sets the receiver of the answers to queries.
func (b *Backhaul) OnInventory(callback func(holder string, inventory *segment.Inventory)) {
	b.holders.handleInventory = callback
}

// ListHolders implements segment.Network. The caller must not modify the result.
func (b *Backhaul) ListHolders(spacecraft fleet.SpacecraftID) []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.holders.bySpacecraft[spacecraft]
}

// IsHolderReachable implements segment.Network.
func (b *Backhaul) IsHolderReachable(tag uint32) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(b.holders.offers)), func(offer *holderOffer) bool { return offer.tag == tag })
}

// IsSaturated implements segment.Network.
func (b *Backhaul) IsSaturated() bool { return b.config.IsSaturated != nil && b.config.IsSaturated() }

// SendRequest implements segment.Network.
func (b *Backhaul) SendRequest(holder string, request *segment.Request) {
	b.config.Network.Send(holder, transport.ProtocolHolder, transport.ClassUrgent, radio.EncodeValue(segment.KindRequest, request))
}

// SendQuery implements segment.Network.
func (b *Backhaul) SendQuery(holder string, query *segment.Query) {
	b.config.Network.Send(holder, transport.ProtocolHolder, transport.ClassUplink, radio.EncodeValue(segment.KindQuery, query))
}

func (b *Backhaul) handleHolderMessage(from transport.Peer, message []byte) (isValid bool) {
	switch radio.GetKind(message) {
	case segment.KindOffer:
		if offer, err := radio.DecodeValue[segment.Offer](message); err == nil {
			b.applyOffer(from.Name, &offer)
			return true
		}
	case segment.KindDelivery:
		if delivery, err := segment.DecodeDelivery(message); err == nil {
			b.receiveDelivery(from, delivery)
			return true
		}
	case segment.KindInventory:
		if inventory, err := radio.DecodeValue[segment.Inventory](message); err == nil && len(inventory.Ranges) <= 4*segment.MaxRangeCount {
			if inventory.HasLeaderKey {
				b.answerQuery(from.Name, &inventory)
			} else {
				b.holders.handleInventory(from.Name, &inventory)
			}
			return true
		}
	}
	return false
}

// applyOffer replaces a holder's offer. With nil, the holder is unreachable.
func (b *Backhaul) applyOffer(holder string, offer *segment.Offer) {
	current := b.holders.offers[holder]
	if current == nil && offer == nil {
		return
	} else if current == nil {
		current = &holderOffer{tag: segment.ComputeHolderTag(holder), expiryTimer: b.config.Loop.NewTimer(func() { b.applyOffer(holder, nil) })}
	}
	previous, registry := current.Spacecraft, b.config.Control.GetRegistry()
	b.mutex.Lock()
	if b.recordReport(holder, offer); offer == nil {
		current.Offer = segment.Offer{}
		current.expiryTimer.Stop()
		delete(b.holders.offers, holder)
	} else {
		offer.Spacecraft = slices.DeleteFunc(offer.Spacecraft, func(id fleet.SpacecraftID) bool { return registry.GetSpacecraft(id) == nil })
		slices.Sort(offer.Spacecraft)
		offer.Spacecraft = slices.Compact(offer.Spacecraft)
		current.Offer, b.holders.offers[holder] = *offer, current
		current.expiryTimer.Reset(segment.OfferTimeout)
	}
	var changed []fleet.SpacecraftID
	for _, id := range slices.Concat(previous, current.Spacecraft) {
		_, isOffered := slices.BinarySearch(current.Spacecraft, id)
		names := b.holders.bySpacecraft[id]
		if index, isListed := slices.BinarySearch(names, holder); isOffered && !isListed {
			changed, b.holders.bySpacecraft[id] = append(changed, id), slices.Insert(slices.Clone(names), index, holder)
		} else if isListed && !isOffered {
			changed, b.holders.bySpacecraft[id] = append(changed, id), slices.Delete(slices.Clone(names), index, index+1)
		}
	}
	b.mutex.Unlock()
	for _, id := range changed {
		for _, callback := range b.holders.changeCallbacks {
			callback(id)
		}
	}
}

// receiveDelivery lets a holder attribute segments only to its own stations, and lets a station deliver only in its pass.
func (b *Backhaul) receiveDelivery(from transport.Peer, delivery *segment.Delivery) {
	if from.Role == fleet.RoleRecorder {
		if recorder := b.config.Control.GetRegistry().GetStationRecorder(delivery.Station); recorder == nil || recorder.Name != from.Name {
			delivery.Station, delivery.Contact = "", ""
		}
	} else if delivery.Station = from.Name; len(delivery.Segments) > 0 && !b.isInPass(from.Name, delivery) {
		b.counters.LateFrameCount += uint64(len(delivery.Segments))
		return
	}
	b.holders.handleDelivery(from.Name, delivery)
}

// isInPass accepts a delivery that a slow or lossy backhaul has delayed, for as long as its station has a route.
func (b *Backhaul) isInPass(station string, delivery *segment.Delivery) bool {
	now, spacecraft := b.config.Clock.Now(), b.config.Control.GetRegistry().GetSpacecraft(delivery.Spacecraft)
	contacts := b.config.Control.GetPlan().ListStationContacts(station, now.Add(-MaxTransitTime), now.Add(MaxTransitTime))
	return spacecraft != nil && slices.ContainsFunc(contacts, func(contact *fleet.Contact) bool { return contact.Spacecraft == spacecraft.Name }) &&
		(delivery.Deadline > now.Add(-MaxTransitTime) || slices.ContainsFunc(b.ListRoutes(spacecraft.ID), func(current route.Route) bool { return current.Station == station }))
}
