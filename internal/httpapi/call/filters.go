package call

import (
	"net/netip"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ParsePayloadFilter returns the address of the payload that the target parameter names, or the zero value if it names none.
func (r *Request) ParsePayloadFilter() netip.Addr {
	if payload := r.FindPayload(strings.TrimSuffix(r.Query.Get("target"), fleet.DNSSuffix)); payload != nil {
		return payload.Address
	}
	return netip.Addr{}
}

// FindCustomerByRecordedName returns the visible customer for which GetCustomerName gives name. It may have been removed.
func (r *Request) FindCustomerByRecordedName(name string) (id fleet.CustomerID, isFound bool) {
	if name == fleet.OperatorCustomerName {
		return fleet.OperatorCustomer, r.CanSeeCustomer(fleet.OperatorCustomer)
	} else if customer := r.Registry.GetCustomerByName(name); customer != nil {
		return customer.ID, r.CanSeeCustomer(customer.ID)
	}
	for _, tombstone := range r.Registry.Tombstones {
		if id := tombstone.Key.Customer; id != 0 && r.GetCustomerName(id) == name {
			return id, r.CanSeeCustomer(id)
		}
	}
	return 0, false
}
