package server

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link"
)

var _ link.EventStore = (*linkStore)(nil)

// GetEventBatch implements link.EventStore.
func (s *linkStore) GetEventBatch() []custody.LocalEvent { return s.shard.machine.GetEventBatch() }

// ConfirmEvents implements link.EventStore.
func (s *linkStore) ConfirmEvents(last custody.EventID) {
	if len(s.GetEventBatch()) > 0 {
		s.ProposeCommand(0, custody.Command{Operation: &custody.ConfirmEvents{Last: last}}, nil, nil)
	}
}

// SaveEvents implements link.EventStore. A spacecraft can address only its own payloads' customers, and decides no stream's outcome.
func (s *linkStore) SaveEvents(events []custody.LocalEvent, done func()) {
	if s.host.config.BootID != 0 {
		return
	}
	now, authorized := s.host.config.Clock.Now(), []custody.LocalEvent{}
	for _, event := range events {
		payload := s.host.config.GetRegistry().GetPayloadByAddress(event.PayloadAddress.Addr())
		isOfDatagram := event.IsDatagram && (event.Kind == custody.EventDatagramExpired || event.Kind == custody.EventOutcomeUnknown)
		if payload == nil || payload.Spacecraft != s.Spacecraft.ID || payload.Customer != event.Customer || event.Kind != custody.EventRefused && !isOfDatagram {
			s.host.Counters.ForbiddenFromSpace.Add(1)
			continue
		}
		event.Stream.Spacecraft, event.Engineer = s.Spacecraft.ID, s.host.FindEngineer(event.DeviceAddress.Addr(), event.Customer)
		event.Time = min(cmp.Or(event.Time, now), now) // A spacecraft has no clock from a restart until its next pass.
		if event.RetryAt != 0 {
			event.RetryAt = max(event.RetryAt, event.Time)
		}
		authorized = append(authorized, event)
	}
	s.ProposeCommand(0, custody.Command{Operation: &custody.AddLocalEvents{Events: authorized}}, nil, func(*custody.Result) { done() })
}
