package server

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file limits the memory that indexes a node's backlog (journal/backlog-memory.md).

// isExtentIndexFull reports whether a customer, whose extents in one queue and direction have queueBytes of excess index, may add none.
func (t *nodeTotals) isExtentIndexFull(customer fleet.CustomerID, queueBytes int64) bool {
	return admission.IsIndexFull(queueBytes, t.getCustomerTotals(customer).extentIndexBytes.Load(), t.excessIndexBytes.Load())
}

// isIndexFull reports whether a stream may add no extent. Expedited commands pass while they have few bytes, and thus few extents.
func (a *admitter) isIndexFull(spec *custody.Spec) bool {
	usage := a.queue.GetCustomerUsage(spec.Customer)
	if spec.Priority == fleet.PriorityExpedited && usage.GetPending(spec.Priority) < admission.SmallStreamBytes {
		return false
	}
	return a.host.totals.isExtentIndexFull(spec.Customer, usage.CountOutboundIndexBytes())
}

// isAtDatagramLimit reports whether the customer may queue no further datagram.
func (a *admitter) isAtDatagramLimit(customer fleet.CustomerID) bool {
	usage, totals := a.queue.GetCustomerUsage(customer), a.host.totals
	return usage.DatagramCount+a.reserved[customer].DatagramCount >= admission.MaxDatagramCount ||
		admission.IsIndexFull(usage.CountDatagramIndexBytes(), totals.getCustomerTotals(customer).datagramIndexBytes.Load(), totals.excessIndexBytes.Load())
}
