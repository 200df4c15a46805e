package custody

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A published event never changes, because a reader's cursor may have passed it. The first refusal or datagram
// expiry of a kind is published at once. Its repeats are counted, and published as one more event when the window ends.

// RepeatWindow is how long repeats are counted before the next command publishes them.
const RepeatWindow = time.Second

// RepeatKey is what the repeats of an event have in common.
type RepeatKey struct {
	kind         EventKind
	customer     fleet.CustomerID
	engineer     fleet.EngineerID
	stream       fleet.StreamID
	payload      netip.AddrPort
	reason, path string
	isDatagram   bool
}

// repeatWindow has one event for each key that was published since StartedAt. Its Count is that of the unpublished repeats.
type repeatWindow struct {
	StartedAt fleet.Time `cbor:",omitempty"`
	Events    []Event    `cbor:",omitempty"`
	// HasRepeats says that a Count is above 0.
	HasRepeats bool `cbor:",omitempty"`
	indexes    map[RepeatKey]int
}

// LocalEvent is an event that a gateway recorded without a quorum. Its Sequence rises within the gateway process Incarnation, unless that is 0.
type LocalEvent struct {
	Event
	Incarnation uint64
}

// BuildEvent returns an event about the stream, with the offsets of the direction that kind concerns.
func (s *Stream) BuildEvent(kind EventKind) Event {
	event := Event{
		Kind: kind, Customer: s.Spec.Customer, Engineer: s.Engineer, Stream: s.ID, Reason: s.Reason,
		DeviceAddress: s.Spec.DeviceAddress, PayloadAddress: s.Spec.PayloadAddress,
		SavedBytes: s.Out.Saved, DeliveredBytes: s.Out.Delivered, InDoubtBytes: s.BuildInfo().InDoubtBytes,
	}
	if isOfReply := kind == EventReplyExpired || kind == EventReplyDiscarded; kind != EventRefused && s.ID.IsFromSpace() != isOfReply {
		event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes = max(s.In.Saved, s.In.PeerSaved), s.In.Delivered, s.countInboundInDoubt()
	}
	return event
}

// BuildRepeatKey returns the key that the event shares with its repeats.
func (e *Event) BuildRepeatKey() RepeatKey {
	return RepeatKey{e.Kind, e.Customer, e.Engineer, e.Stream, e.PayloadAddress, e.Reason, e.Path, e.IsDatagram}
}

// CountRepeat adds event to e, and reports true, if it is a repeat of e. No reader may have seen e.
func (e *Event) CountRepeat(event *Event) bool {
	if e.BuildRepeatKey() != event.BuildRepeatKey() {
		return false
	}
	if e.Count == 0 {
		e.Time, e.DeviceAddress = event.Time, event.DeviceAddress
	}
	e.Count += event.Count
	e.SavedBytes, e.DeliveredBytes, e.InDoubtBytes, e.RetryAt = event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes, event.RetryAt
	return true
}

// RemovePort makes the event a repeat of those for the payload's other ports, which bounds the events of a port scan.
func (e *Event) RemovePort() { e.PayloadAddress = netip.AddrPortFrom(e.PayloadAddress.Addr(), 0) }

// HasUnpublishedRepeats reports whether a command is needed after RepeatWindow.
func (m *Machine) HasUnpublishedRepeats() bool { return m.history.Repeats.HasRepeats }

func (t *transaction) addEvent(event Event) {
	if t.isOnBoard {
		t.addOnboardEvent(event)
		return
	}
	event.Time, event.Count = cmp.Or(event.Time, t.now), max(event.Count, 1)
	mayRepeat := event.Kind == EventRefused || event.Kind == EventDatagramExpired
	if !mayRepeat || !t.countRepeat(&event) {
		t.publishEvent(event)
	}
}

// countRepeat reports false for the first event of its key in the window.
func (t *transaction) countRepeat(event *Event) bool {
	window, published := &t.history.Repeats, t.history.Events
	if t.hasPublishedEvent && published[len(published)-1].CountRepeat(event) {
		return true
	}
	if index, isRepeat := window.indexes[event.BuildRepeatKey()]; isRepeat {
		window.HasRepeats = true
		return window.Events[index].CountRepeat(event)
	}
	if len(window.Events) == 0 {
		window.StartedAt, window.indexes = t.now, map[RepeatKey]int{}
	}
	window.indexes[event.BuildRepeatKey()], window.Events = len(window.Events), append(window.Events, *event)
	window.Events[len(window.Events)-1].Count = 0
	return false
}

// publishRepeats ends the window if its time has passed, or if the clock has stepped back.
func (t *transaction) publishRepeats() {
	if len(t.history.Repeats.Events) == 0 || t.now.Sub(t.history.Repeats.StartedAt).Abs() < RepeatWindow {
		return
	}
	for _, event := range t.history.Repeats.Events {
		if event.Count > 0 {
			t.publishEvent(event)
		}
	}
	t.history.Repeats, t.hasPublishedEvent = repeatWindow{}, false
}

func (t *transaction) publishEvent(event Event) {
	t.history.LastSequence++
	event.Shard, event.Sequence = t.shard, t.history.LastSequence
	t.history.Events, t.hasPublishedEvent = append(t.history.Events, event), true
	t.history.chargeQuota(event.Stream.Spacecraft, event.Customer, t.now)
}

// addLocalEvents skips the events that an earlier command has added.
func (t *transaction) addLocalEvents(events []LocalEvent) {
	for _, event := range events {
		if mark := t.touchMark(event.Incarnation); event.Sequence > mark.EventSequence || event.Incarnation == 0 {
			mark.EventSequence = event.Sequence
			event.Time = cmp.Or(event.Time, t.now)
			if t.isOnBoard && t.processID != 0 {
				t.addOnboardEvent(event.Event)
			} else {
				t.publishEvent(event.Event)
			}
		}
	}
}
