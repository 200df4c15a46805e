package statemachine

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A published event never changes, because a reader's cursor may have passed it. The first refusal or datagram
// expiry of a kind is published at once. Its repeats are counted, and published as one more event when the window ends.

// repeatWindow has one event for each key that was published since StartedAt. Its Count is that of the unpublished repeats.
type repeatWindow struct {
	StartedAt fleet.Time      `cbor:",omitempty"`
	Events    []custody.Event `cbor:",omitempty"`
	// HasRepeats says that a Count is above 0.
	HasRepeats bool `cbor:",omitempty"`
	indexes    map[custody.RepeatKey]int
}

// HasUnpublishedRepeats reports whether a command is needed after RepeatWindow.
func (m *Machine) HasUnpublishedRepeats() bool { return m.history.Repeats.HasRepeats }

func (t *transaction) addEvent(event custody.Event) {
	if t.isOnBoard {
		t.addOnboardEvent(event)
		return
	}
	event.Time, event.Count = cmp.Or(event.Time, t.now), max(event.Count, 1)
	mayRepeat := event.Kind == custody.EventRefused || event.Kind == custody.EventDatagramExpired
	if !mayRepeat || !t.countRepeat(&event) {
		t.publishEvent(event)
	}
}

// countRepeat reports false for the first event of its key in the window.
func (t *transaction) countRepeat(event *custody.Event) bool {
	window, published := &t.history.Repeats, t.history.Events
	if t.hasPublishedEvent && published[len(published)-1].CountRepeat(event) {
		return true
	}
	if index, isRepeat := window.indexes[event.BuildRepeatKey()]; isRepeat {
		window.HasRepeats = true
		return window.Events[index].CountRepeat(event)
	}
	if len(window.Events) == 0 {
		window.StartedAt, window.indexes = t.now, map[custody.RepeatKey]int{}
	}
	window.indexes[event.BuildRepeatKey()], window.Events = len(window.Events), append(window.Events, *event)
	window.Events[len(window.Events)-1].Count = 0
	return false
}

// publishRepeats ends the window if its time has passed, or if the clock has stepped back.
func (t *transaction) publishRepeats() {
	if len(t.history.Repeats.Events) == 0 || t.now.Sub(t.history.Repeats.StartedAt).Abs() < custody.RepeatWindow {
		return
	}
	for _, event := range t.history.Repeats.Events {
		if event.Count > 0 {
			t.publishEvent(event)
		}
	}
	t.history.Repeats, t.hasPublishedEvent = repeatWindow{}, false
}

func (t *transaction) publishEvent(event custody.Event) {
	t.history.LastSequence++
	event.Shard, event.Sequence = t.shard, t.history.LastSequence
	t.history.Events, t.hasPublishedEvent = append(t.history.Events, event), true
	t.history.chargeQuota(event.Stream.Spacecraft, event.Customer, t.now)
}

// addLocalEvents skips the events that an earlier command has added.
func (t *transaction) addLocalEvents(events []custody.LocalEvent) {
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
