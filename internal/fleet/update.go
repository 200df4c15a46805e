package fleet

import (
	"math"
	"net/netip"
)

// This file gives each spacecraft a built-in payload, which receives its updates. Lookups by address find it, and no list has it.

const (
	// OperatorCustomer owns those payloads, and the jobs and blobs of updates. It has no record, and no account belongs to it.
	OperatorCustomer CustomerID = math.MaxInt32
	// OperatorCustomerName is no valid name of a customer.
	OperatorCustomerName = "(operator)"
	// UpdateQueueBytes limits the undelivered updates of one spacecraft. It is in addition to the customers' queue limit.
	UpdateQueueBytes = 1 << 30
)

// UpdateSourceAddress is the sender of updates. Like DNSAddress, it is in a block that no device or spacecraft can have.
var UpdateSourceAddress = netip.AddrFrom4([4]byte{10, 128, 0, 2})

var operatorCustomer = Customer{ID: OperatorCustomer, Name: OperatorCustomerName}

// GetUpdateAddress returns the address of the built-in payload, which no other payload can have.
func GetUpdateAddress(prefix netip.Prefix) netip.Addr { return prefix.Addr().Next() }

func (r *Registry) indexUpdatePayloads() {
	r.updatePayloadByAddress = make(map[netip.Addr]*Payload, len(r.Spacecraft))
	for _, spacecraft := range r.Spacecraft {
		if address := GetUpdateAddress(spacecraft.Prefix); address.IsValid() {
			r.updatePayloadByAddress[address] = &Payload{Name: spacecraft.Name, Spacecraft: spacecraft.ID, Customer: OperatorCustomer, Address: address}
		}
	}
}
