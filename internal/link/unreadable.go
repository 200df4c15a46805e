package link

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file tracks the uplink streams whose released bytes cannot be read from disk. Those bytes do not count toward the horizon.
// Streams that must connect after an unreadable opening stay unreleased: they could not be delivered, but could end in doubt.

// orderClass is a set of streams that the spacecraft connects in order.
type orderClass struct {
	engineer fleet.EngineerID
	payload  netip.Addr
	priority fleet.Priority
}

func buildOrderClass(spec *custody.Spec) orderClass {
	return orderClass{spec.Engineer, spec.PayloadAddress.Addr(), spec.Priority}
}

// unreadableGroup has the unreadable openings of one orderClass. That of the zero class has the opened streams, which block no other.
type unreadableGroup struct {
	class orderClass
	// numbers is sorted, and not empty.
	numbers []uint64
	// successors are withheld from the planner until the first of numbers leaves the group.
	successors []*cursor
}

// setUnreadable moves a cursor into or out of its unreadableGroup.
func (o *outbox) setUnreadable(c *cursor, isUnreadable bool) {
	var key orderClass
	if isUnreadable && c.needsOpening() {
		key = buildOrderClass(c.view.Report.Spec)
	}
	if c.unreadableIn != nil && (!isUnreadable || c.unreadableIn.class != key) {
		o.removeUnreadable(c)
	}
	if !isUnreadable || c.unreadableIn != nil {
		return
	}
	if o.unreadable[key] == nil {
		o.unreadable[key] = &unreadableGroup{class: key}
	}
	group := o.unreadable[key]
	index, _ := slices.BinarySearch(group.numbers, c.number)
	c.unreadableIn, group.numbers = group, slices.Insert(group.numbers, index, c.number)
}

func (o *outbox) removeUnreadable(c *cursor) {
	group := c.unreadableIn
	index, _ := slices.BinarySearch(group.numbers, c.number)
	if c.unreadableIn, group.numbers = nil, slices.Delete(group.numbers, index, index+1); len(group.numbers) == 0 {
		delete(o.unreadable, group.class)
	}
	if index > 0 {
		return
	}
	successors := group.successors
	group.successors = nil
	for _, successor := range successors {
		if successor.blockedBy = nil; successor.view != nil {
			o.rankCursor(successor)
		}
	}
}

// blockSuccessor suspends a cursor, and reports true, if its stream is unreleased and must connect after an unreadable opening.
func (o *outbox) blockSuccessor(c *cursor) bool {
	if c.view.IsReleased || c.view.Report.Spec == nil {
		return false
	}
	group := o.unreadable[buildOrderClass(c.view.Report.Spec)]
	if group == nil || c.number <= group.numbers[0] {
		return false
	}
	if o.planner.suspendCursor(c); c.blockedBy != group {
		c.blockedBy, group.successors = group, append(group.successors, c)
	}
	return true
}

// ListUnreadableStreams returns, in ascending order, the streams whose next bytes a spool lacks because their disk read fails.
func (g *Ground) ListUnreadableStreams() (numbers []uint64) {
	for _, s := range g.stagers {
		for _, group := range s.outbox.unreadable {
			numbers = append(numbers, group.numbers...)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
