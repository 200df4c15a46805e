package backhaul

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// StreamHoldTime is how long a StreamSubscription lasts. A station can buffer the downlink for that long behind a gateway that has stopped.
const StreamHoldTime = 3 * route.UpdateInterval

// StreamSubscription replaces the streams whose direct segments a gateway takes in one contact.
type StreamSubscription struct {
	Contact fleet.ContactID
	// Fence is that of the leader whose session the gateway can open.
	Fence fleet.Fence
	// Streams has the owner epoch of each stream's attachment, by stream number. Among subscribers, the highest wins.
	Streams map[uint64]uint64
}

// streamSubscriber renews this gateway's stream subscriptions at the stations that are in contact.
type streamSubscriber struct {
	config             *Config
	subscriptions      map[fleet.SpacecraftID]streamReceiver
	timer              loop.Timer
	isStationReachable func(station string) bool
}

type streamReceiver struct {
	subscription StreamSubscription
	receive      func(segments [][]byte)
}

func newStreamSubscriber(config *Config, isStationReachable func(station string) bool) *streamSubscriber {
	s := &streamSubscriber{config: config, isStationReachable: isStationReachable, subscriptions: map[fleet.SpacecraftID]streamReceiver{}}
	s.timer = config.Loop.NewTimer(s.requestUpdates)
	return s
}

// SubscribeStreams has stations send the direct segments of a spacecraft's streams to this gateway, while the leader with fence serves them.
// receive runs on the backhaul's loop, and owns the segments. If it is nil, the subscription ends. The method may be called from any loop.
func (b *Backhaul) SubscribeStreams(spacecraft fleet.SpacecraftID, fence fleet.Fence, streams map[uint64]uint64, receive func(segments [][]byte)) {
	b.config.Loop.Post(func() {
		s := b.streams
		s.subscriptions[spacecraft] = streamReceiver{StreamSubscription{Fence: fence, Streams: streams}, receive}
		for _, contact := range s.listContacts(spacecraft) {
			s.sendSubscription(contact, s.subscriptions[spacecraft].subscription)
		}
		if receive == nil {
			delete(s.subscriptions, spacecraft)
		} else if !s.timer.IsArmed() {
			s.timer.Reset(route.UpdateInterval)
		}
	})
}

// renewSubscriptions answers a station's update, so a subscription lasts only while the path works in both directions.
func (s *streamSubscriber) renewSubscriptions(station string) {
	now := s.config.Clock.Now()
	for _, contact := range s.config.Control.GetPlan().ListStationContacts(station, now, now.Add(route.PrepareTime)) {
		if spacecraft := s.config.Control.GetRegistry().GetSpacecraftByName(contact.Spacecraft); spacecraft != nil && s.subscriptions[spacecraft.ID].receive != nil {
			s.sendSubscription(contact, s.subscriptions[spacecraft.ID].subscription)
		}
	}
}

// requestUpdates subscribes at the stations that send this gateway no updates.
func (s *streamSubscriber) requestUpdates() {
	for _, spacecraft := range slices.Sorted(maps.Keys(s.subscriptions)) {
		s.timer.Reset(route.UpdateInterval)
		for _, contact := range s.listContacts(spacecraft) {
			if !s.isStationReachable(contact.Station) {
				s.sendSubscription(contact, s.subscriptions[spacecraft].subscription)
			}
		}
	}
}

func (s *streamSubscriber) listContacts(id fleet.SpacecraftID) []*fleet.Contact {
	now, spacecraft := s.config.Clock.Now(), s.config.Control.GetRegistry().GetSpacecraft(id)
	if spacecraft == nil {
		return nil
	}
	return s.config.Control.GetPlan().ListSpacecraftContacts(spacecraft.Name, now, now.Add(route.PrepareTime))
}

func (s *streamSubscriber) sendSubscription(contact *fleet.Contact, message StreamSubscription) {
	if message.Contact = contact.ID; !s.isStationReachable(contact.Station) {
		message.Streams = nil // It only makes the station send its updates.
	}
	s.config.Network.Send(contact.Station, transport.ProtocolBackhaul, transport.ClassUrgent, radio.EncodeValue(KindStreamSubscription, message))
}
