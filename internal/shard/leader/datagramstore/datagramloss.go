package datagramstore

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file gives an event to each datagram that is dropped outside its queue.

// The reasons of a datagram_expired event that precedes the deadline.
const (
	reasonForbidden  = shard.ReasonForbidden
	reasonUnreadable = "unreadable"
)

// The reasons of the outcome_unknown event of a datagram in flight.
const (
	reasonSessionEnded    = "session_ended"
	reasonLinkInterrupted = "link_interrupted"
)

// reportTakenDatagram adds the event of a datagram that has left its queue, but may not arrive.
func (d *Store) reportTakenDatagram(taken *custody.TakenDatagram, kind custody.EventKind, reason string) {
	d.Client.LocalEvents.AddLocalEvent(d.Spacecraft.ID, custody.Event{
		Kind: kind, Reason: reason, Customer: taken.Customer, Engineer: taken.Engineer, IsDatagram: true,
		DeviceAddress: taken.DeviceAddress, PayloadAddress: taken.PayloadAddress,
	})
}

// ReportUnconfirmedDatagram implements link.EventStore.
func (d *Store) ReportUnconfirmedDatagram(datagram custody.TakenDatagram, hasSessionEnded bool) {
	reason := reasonLinkInterrupted
	if hasSessionEnded {
		reason = reasonSessionEnded
	}
	d.reportTakenDatagram(&datagram, custody.EventOutcomeUnknown, reason)
}
