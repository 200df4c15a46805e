package server

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file limits the memory that indexes a node's backlog (journal/backlog-memory.md).

// isIndexFull reports whether a stream may add no extent. Expedited commands pass while they have few bytes, and thus few extents.
func (a *admitter) isIndexFull(spec *custody.Spec) bool {
	usage := a.Queue.GetCustomerUsage(spec.Customer)
	if spec.Priority == fleet.PriorityExpedited && usage.GetPending(spec.Priority) < admission.SmallStreamBytes {
		return false
	}
	return a.host.totals.IsExtentIndexFull(spec.Customer, usage.CountOutboundIndexBytes())
}

// isAtDatagramLimit reports whether the customer may queue no further datagram.
func (a *admitter) isAtDatagramLimit(customer fleet.CustomerID) bool {
	usage, totals := a.Queue.GetCustomerUsage(customer), a.host.totals
	return usage.DatagramCount+a.reserved[customer].DatagramCount >= admission.MaxDatagramCount ||
		admission.IsIndexFull(usage.CountDatagramIndexBytes(), totals.GetCustomerTotals(customer).DatagramIndexBytes.Load(), totals.ExcessIndexBytes.Load())
}
