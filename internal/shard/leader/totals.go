package leader

import (
	"sync"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/admission"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Totals has the sums over all hosts to which the node's limits apply.
type Totals struct {
	// ReservedBytes is the credit of all writers, and UncreditedBytes sums that of all reservations.
	ReservedBytes, UncreditedBytes atomic.Int64
	// These describe all replicas, and are as of the latest ReplaceUsage.
	StreamCount, ExtentCount, ExcessIndexBytes, HeldBytes atomic.Int64
	// byCustomer has a *CustomerTotals for each fleet.CustomerID.
	byCustomer sync.Map
}

// CustomerTotals has one customer's part of Totals.
type CustomerTotals struct {
	// PromisedBytes sums its credit and its reservations.
	PromisedBytes                                   atomic.Int64
	HeldBytes, extentIndexBytes, DatagramIndexBytes atomic.Int64
}

// GetCustomerTotals never returns nil.
func (t *Totals) GetCustomerTotals(customer fleet.CustomerID) *CustomerTotals {
	totals, isKnown := t.byCustomer.Load(customer)
	if !isKnown {
		totals, _ = t.byCustomer.LoadOrStore(customer, &CustomerTotals{})
	}
	return totals.(*CustomerTotals)
}

// IsExtentIndexFull reports whether a customer, whose extents in one queue and direction have queueBytes of excess index, may add none.
func (t *Totals) IsExtentIndexFull(customer fleet.CustomerID, queueBytes int64) bool {
	return admission.IsIndexFull(queueBytes, t.GetCustomerTotals(customer).extentIndexBytes.Load(), t.ExcessIndexBytes.Load())
}

// IsExtentIndexFarFromFull reports whether a customer has under a sixth of the excess index that it may have alone, and the node under half of its budget.
func (t *Totals) IsExtentIndexFarFromFull(customer fleet.CustomerID) bool {
	return t.GetCustomerTotals(customer).extentIndexBytes.Load() < admission.MaxIndexBytes/6 && t.ExcessIndexBytes.Load() < admission.MaxIndexBytes*3/4
}

// DescribeDisk returns the state of a disk on which PromisedBytes of freeBytes count as used.
func (t *Totals) DescribeDisk(registry *fleet.Registry, freeBytes, promisedBytes int64) admission.Disk {
	return admission.Disk{FreeBytes: freeBytes - promisedBytes, UsedBytes: t.HeldBytes.Load() + promisedBytes, CustomerCount: len(registry.Customers)}
}

// ReplicaUsage is the size of one customer's records in the replicas of one host.
type ReplicaUsage struct{ StreamCount, ExtentCount, HeldBytes, ExtentIndexBytes, DatagramIndexBytes int64 }

// ReplaceUsage follows a change of one host's ReplicaUsage of the customer that has own.
func (t *Totals) ReplaceUsage(own *CustomerTotals, before, after ReplicaUsage) {
	if before == after {
		return
	}
	t.StreamCount.Add(after.StreamCount - before.StreamCount)
	t.ExtentCount.Add(after.ExtentCount - before.ExtentCount)
	t.HeldBytes.Add(after.HeldBytes - before.HeldBytes)
	t.ExcessIndexBytes.Add(after.ExtentIndexBytes + after.DatagramIndexBytes - before.ExtentIndexBytes - before.DatagramIndexBytes)
	own.HeldBytes.Add(after.HeldBytes - before.HeldBytes)
	own.extentIndexBytes.Add(after.ExtentIndexBytes - before.ExtentIndexBytes)
	own.DatagramIndexBytes.Add(after.DatagramIndexBytes - before.DatagramIndexBytes)
}
