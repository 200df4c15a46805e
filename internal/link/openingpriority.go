package link

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A released stream keeps its position in the order of connections when its priority changes.
// Its opening therefore inherits the priority of the streams that must connect after it.

// orderNode is a stream that has a predecessor or a successor. It outlasts the cursor, because a stream on board still waits.
type orderNode struct {
	predecessor, successor      uint64
	priority, inheritedPriority fleet.Priority
}

func (o *outbox) ensureOrderNode(number uint64) *orderNode {
	if o.order[number] == nil {
		o.order[number] = &orderNode{priority: fleet.PriorityBulk, inheritedPriority: fleet.PriorityBulk}
	}
	return o.order[number]
}

// updateOrder takes the arguments of updateStream.
func (o *outbox) updateOrder(number uint64, view *custody.LinkStream) {
	if o.order[number] == nil && (view == nil || !view.HasFixedPosition || view.Report.After == 0) {
		return
	}
	node := o.ensureOrderNode(number)
	if view == nil {
		if view = readStream(o.store, number); view == nil { // A revocation removes only the cursor.
			delete(o.order, number)
			view = &custody.LinkStream{}
		}
	}
	if previous := o.order[node.predecessor]; node.predecessor != view.Report.After && previous != nil && previous.successor == number {
		o.setInheritedPriority(node.predecessor, fleet.PriorityBulk)
	}
	if node.predecessor, node.priority = view.Report.After, view.Priority; node.predecessor != 0 {
		o.ensureOrderNode(node.predecessor).successor = number
		o.setInheritedPriority(node.predecessor, max(node.priority, node.inheritedPriority))
	}
}

// setInheritedPriority also updates the stream's predecessors.
func (o *outbox) setInheritedPriority(number uint64, priority fleet.Priority) {
	for node := o.order[number]; node != nil && node.inheritedPriority != priority; node = o.order[number] {
		if node.inheritedPriority = priority; o.cursors[number] != nil && o.cursors[number].needsOpening() {
			o.rankCursor(o.cursors[number])
		}
		number, priority = node.predecessor, max(node.priority, priority)
	}
}

// getNextPriority returns the priority of the cursor's next segment.
func (o *outbox) getNextPriority(c *cursor) fleet.Priority {
	if c.needsOpening() && o.order[c.number] != nil {
		return max(c.view.Priority, o.order[c.number].inheritedPriority)
	}
	return c.view.Priority
}
