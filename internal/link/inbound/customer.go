package inbound

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// HasCustomerStream reports whether the peer has told of a stream of customer that custody has not ended.
func (i *Inbox) HasCustomerStream(customer fleet.CustomerID) bool {
	for _, s := range i.Streams {
		if s.customer == customer {
			return true
		}
	}
	return false
}
