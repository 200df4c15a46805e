package hop

import "time"

// This file lets a new message of a one-way connection interrupt optional ones. The receiver sees a span that a fade has cut off.

// maxPreemptibleBlockTime is the most airtime of a preemptible block, because a frame cannot be interrupted.
const maxPreemptibleBlockTime = 250 * time.Millisecond

// Preemption describes how to interrupt the messages of SendPreemptible.
type Preemption struct {
	// ResumeMessage must be short, and have no effect. The parity of its span makes the receiver discard a truncated message.
	ResumeMessage []byte
	// OnTruncate is called if the last messageCount messages are not transmitted whole.
	OnTruncate func(messageCount int)
}

// MaySendPreemptible reports whether a one-way connection has no queued byte, and owes parity to preemptible messages only.
func (c *Connection) MaySendPreemptible() bool {
	s := &c.senders[LaneBulk]
	return s.queuedBytes == 0 && (len(s.blocks) == 0 || c.oneWay.preemption != nil)
}

// SendPreemptible calls sendMessages, whose messages any later Send interrupts. MaySendPreemptible must be true.
// It must not be used for a broadcast, whose message offsets assume full blocks.
func (c *Connection) SendPreemptible(preemption Preemption, sendMessages func()) {
	c.oneWay.preemption = nil
	sendMessages()
	c.oneWay.preemption = &preemption
}

// Preempt discards the untransmitted bytes and parity of preemptible messages, if there are any.
func (c *Connection) Preempt() {
	o, s := c.oneWay, &c.senders[LaneBulk]
	if o == nil || o.preemption == nil {
		return
	}
	preemption := o.preemption
	if o.preemption = nil; s.queuedBytes == 0 && len(s.blocks) == 0 {
		return
	}
	o.preemptedBytes = s.totalBytes - c.GetSettledPosition()[LaneBulk]
	if s.queuedBytes > 0 {
		s.cutBlock(s.queuedBytes) // This block stays missing, so the receiver joins no later byte to the truncated message.
		preemption.OnTruncate(len(o.messageLengths))
	}
	s.freeBlocks(s.getEnd())
	s.cutBlock(s.queueMessage([][]byte{preemption.ResumeMessage})) // Any parity row restores a span of one block.
	resumption := span{s.base, 1}
	s.repairs, o.messageLengths, o.isAtBoundary = nil, nil, true
	o.isClosed, o.messageCount = s.queueParity(resumption, countOneWayRows(resumption)), o.messageCount+1
}
