package server

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// inheritedCredit bounds the credit that earlier leaders granted, until each stream's attachment reports it or watchGracePeriod ends.
// Traffic that fits only without that bound waits, and is not refused.
type inheritedCredit struct {
	byStream   map[uint64]creditBound
	byCustomer map[fleet.CustomerID]creditBound
}

// creditBound has the parts of windows up to guaranteedWindowBytes, and those beyond it, for which the leader needed its budget.
type creditBound struct{ guaranteedBytes, budgetedBytes int64 }

func (c *inheritedCredit) addStream(stream *custody.Stream, reservedBytes int64) {
	if stream.Out.End != custody.EndNone || !stream.Out.MaySend() {
		return
	}
	if c.byStream == nil {
		c.byStream, c.byCustomer = map[uint64]creditBound{}, map[fleet.CustomerID]creditBound{}
	}
	window := max(growWindow(admission.SmallStreamBytes, stream.Out.Saved)-reservedBytes, 0)
	bound := creditBound{min(window, guaranteedWindowBytes), max(window-guaranteedWindowBytes, 0)}
	c.byStream[stream.ID.Number] = bound
	c.chargeBound(stream.Spec.Customer, bound, +1)
}

func (c *inheritedCredit) removeStream(stream *custody.Stream) {
	if bound, isKnown := c.byStream[stream.ID.Number]; isKnown {
		delete(c.byStream, stream.ID.Number)
		c.chargeBound(stream.Spec.Customer, bound, -1)
	}
}

func (c *inheritedCredit) chargeBound(customer fleet.CustomerID, bound creditBound, sign int64) {
	sum := c.byCustomer[customer]
	c.byCustomer[customer] = creditBound{sum.guaranteedBytes + sign*bound.guaranteedBytes, sum.budgetedBytes + sign*bound.budgetedBytes}
}

// limitByInheritedCredit returns the part of byteCount admissible bytes after offset that fits the queue, whatever credit is yet to be reported.
func (a *admitter) limitByInheritedCredit(spec *custody.Spec, offset uint64, byteCount int64) int64 {
	if len(a.inherited.byStream) == 0 {
		return byteCount
	}
	return min(byteCount, a.countFreeQueueBytes(spec, countSmallBytes(offset), func(customer fleet.CustomerID) int64 {
		bound := a.inherited.byCustomer[customer]
		return a.countUsedBytes(customer) + bound.guaranteedBytes + min(bound.budgetedBytes, leader.WriteMemoryBytes)
	}))
}

// deferForInheritedCredit reports whether new traffic of byteCount must wait, and then calls retry later.
func (a *admitter) deferForInheritedCredit(spec *custody.Spec, byteCount int64, retry func()) bool {
	if a.limitByInheritedCredit(spec, 0, byteCount) == byteCount {
		return false
	}
	a.Loop.NewTimer(retry).Reset(creditRetryInterval)
	return true
}

// needsCreditReport reports whether the queue may be too full to give the stream a status before its credit is known.
func (a *admitter) needsCreditReport(stream *custody.Stream) bool {
	_, isUnreported := a.inherited.byStream[stream.ID.Number]
	return isUnreported && a.limitByInheritedCredit(&stream.Spec, stream.Out.Saved, maxWindowBytes) < maxWindowBytes
}
