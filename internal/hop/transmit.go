package hop

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file chooses the content of a connection's next frame.

func (c *Connection) getAckDeadline() time.Duration {
	interval := computeAckInterval(c.rates.Send)
	if bulk := &c.receivers[LaneBulk]; interval > slowAckInterval && bulk.contiguousEnd < bulk.getEnd() && c.isIdle() {
		interval = max(interval/idleAckDivisor, slowAckInterval)
	}
	for lane := range LaneCount {
		if c.receivers[lane].isAckDue {
			return c.lastAckAt + interval
		}
	}
	return airtime.Never
}

// isNarrow reports whether this direction is slow, and far slower than the other, whose airtime its delays then waste.
func (c *Connection) isNarrow() bool {
	return computeSpanBlocks(c.rates.Receive, c.rates.Send) > 0 && c.rates.Send.ComputeTime(fleet.MaxFrameBytes) > minAckInterval
}

// isIdle reports whether no lane has anything to send.
func (c *Connection) isIdle() bool {
	return c.CountQueuedBytes() == 0 && !slices.ContainsFunc(c.senders[:], func(s sender) bool { return len(s.repairs) > 0 })
}

// getPollDeadline returns when an idle lane asks for the acknowledgement that reveals the loss of its last blocks.
func (c *Connection) getPollDeadline(s *sender) time.Duration {
	deadline := s.lastSentAt + max(computeAckInterval(c.rates.Send)/2, minAckInterval)
	if c.oneWay != nil || !s.needsAck() || c.IsPeerSilent(deadline) {
		return airtime.Never
	}
	return deadline
}

// GetDeadline returns when AppendFrame will have something to send although nothing else has happened.
func (c *Connection) GetDeadline() time.Duration {
	deadline := c.getAckDeadline()
	if c.oneWay != nil {
		deadline = c.oneWay.getDeadline(&c.senders[LaneBulk])
	}
	for lane := range LaneCount {
		deadline = min(deadline, c.getPollDeadline(&c.senders[lane]))
		for _, pending := range c.senders[lane].repeats {
			deadline = min(deadline, pending.dueAt)
		}
	}
	return deadline
}

// AppendFrame appends the next frame to buffer, if there is anything to send.
func (c *Connection) AppendFrame(now time.Duration, buffer []byte) []byte {
	c.transmittedAt = max(c.transmittedAt, now)
	plaintext, limitBytes := c.appendAcks(now, c.plaintext[:0]), c.frameBytes-len(c.prefix)-c.sealer.GetOverheadBytes()
	// On a slow link, the rest of a full frame would delay an acknowledgement by more than its own frame costs.
	isAckAlone := len(plaintext) > 0 && c.isNarrow()
	lane := c.selectLane(now)
	if isAckAlone || lane < LaneCount && len(plaintext) > 0 && len(c.senders[lane].repairs) > 0 {
		lane = LaneCount
	}
	if lane == LaneCount || len(c.senders[lane].repairs) == 0 {
		plaintext = c.appendPolls(now, plaintext, lane)
	}
	var block, shortBlock *sentBlock
	if lane == LaneControl && c.maySendShortBlock(now, limitBytes-len(plaintext)) {
		s := &c.senders[lane]
		number := wire.AppendVarints(nil, s.getEnd())
		shortBlock, s.lastSentAt = s.cutBlock(limitBytes), now
		plaintext, lane = wire.AppendBytes(appendHead(plaintext, kindShortBlock, lane), append(number, shortBlock.data...)), c.selectLane(now)
	}
	if lane < LaneCount && limitBytes-len(plaintext) >= minBlockBytes {
		plaintext, block = c.appendBlock(now, plaintext, lane, limitBytes)
	}
	if c.plaintext = plaintext; len(plaintext) == 0 {
		return buffer
	}
	buffer, number := c.sealFrame(buffer, c.prefix, plaintext)
	for _, sent := range [...]*sentBlock{block, shortBlock} {
		if sent != nil {
			sent.frame = number
		}
	}
	return buffer
}

// maySendShortBlock reports whether the control lane's bytes can share a frame with a new block of another lane. Repeated ones are too urgent.
func (c *Connection) maySendShortBlock(now time.Duration, roomBytes int) (hasNextBlock bool) {
	for lane := range LaneCount {
		s := &c.senders[lane]
		if s.updateRepairs(c.transmittedAt); len(s.repairs) > 0 || s.repeatedBytes > 0 {
			return false
		}
		hasNextBlock = hasNextBlock || lane != LaneControl && c.hasNewBlock(now, s)
	}
	return hasNextBlock && c.senders[LaneControl].queuedBytes+2*minBlockBytes <= roomBytes
}

func (c *Connection) hasNewBlock(now time.Duration, s *sender) bool {
	return s.queuedBytes > 0 && s.getEnd() < s.limit && !c.IsPeerSilent(now)
}

func (c *Connection) sealFrame(buffer, prefix, plaintext []byte) ([]byte, uint64) {
	seal := (*session.Session).Seal
	if session.GetKind(prefix) == session.KindHello { // A spacecraft that has dropped the hop cannot expand a short number.
		seal = (*session.Session).SealLong
	}
	extended, number := seal(c.sealer, append(buffer, prefix...), plaintext)
	c.transmittedAt += c.rates.Send.ComputeTime(len(extended) - len(buffer))
	return extended, number
}

func (c *Connection) appendAcks(now time.Duration, plaintext []byte) []byte {
	if now < c.getAckDeadline() {
		return plaintext
	}
	if c.lastAckAt = now; c.isPeerStandby {
		plaintext = append(appendHead(plaintext, kindStandby, LaneControl), 0)
	}
	for lane := range LaneCount {
		if r := &c.receivers[lane]; r.isAckDue && len(plaintext) < maxCodedBlockBytes-maxAckBytes {
			if lane == LaneControl && computeAckInterval(c.rates.Send) > minAckInterval && c.receivers[LaneBulk].isAckDue && r.deferAck() {
				continue
			}
			ack := r.buildAck(computeSpanBlocks(c.rates.Receive, c.rates.Send), c.windowBlocks)
			ack.frameEnd, r.isAckDue = c.frameEnd, false
			plaintext = wire.AppendBytes(appendHead(plaintext, kindAck, lane), ack.encode())
		}
	}
	return plaintext
}

func (c *Connection) appendPolls(now time.Duration, plaintext []byte, sendingLane Lane) []byte {
	for lane := range LaneCount {
		if s := &c.senders[lane]; lane != sendingLane && now >= c.getPollDeadline(s) {
			plaintext, s.lastSentAt = append(appendHead(plaintext, kindPoll, lane), 0), now
		}
	}
	return plaintext
}

// selectLane returns the first lane that has a repair, or a new block and credit for it. It returns LaneCount if none has.
func (c *Connection) selectLane(now time.Duration) Lane {
	if c.oneWay != nil {
		c.oneWay.advanceSpan(now, &c.senders[LaneBulk])
	} else {
		c.protectNextSpan(now, &c.senders[LaneBulk])
	}
	for lane := range LaneCount {
		s := &c.senders[lane]
		if s.updateRepairs(c.transmittedAt); (len(s.repairs) > 0 || c.hasNewBlock(now, s)) && (lane != LaneBulk || now >= c.nextBulkAt) {
			return lane
		}
	}
	return LaneCount
}

// appendBlock appends a lane's next repair or new block. It returns the block whose last frame this is, if any.
func (c *Connection) appendBlock(now time.Duration, plaintext []byte, lane Lane, limitBytes int) ([]byte, *sentBlock) {
	s := &c.senders[lane]
	if lane == LaneBulk && c.bulkSpacingFactor > 0 {
		c.nextBulkAt = now + c.rates.Send.ComputeTime(c.bulkSpacingFactor*fleet.MaxFrameBytes)
	}
	if s.lastSentAt = now; len(s.repairs) > 0 {
		return c.appendRepair(plaintext, lane)
	}
	if c.prefix != nil && len(s.blocks) > 0 { // A span starts with a message.
		plaintext = c.oneWay.appendMessageStart(plaintext)
	}
	plaintext = appendHead(plaintext, kindBlock+s.getEnd(), lane)
	maxBytes, isRepeated := limitBytes-len(plaintext), s.repeatedBytes > 0
	// A repair must fit a frame with a long header too.
	maxBytes = min(maxBytes, fleet.MaxFrameBytes-session.MaxHopOverheadBytes-len(appendHead(make([]byte, 0, binary.MaxVarintLen64), kindBlock+s.getEnd(), lane)))
	if c.oneWay != nil {
		if c.oneWay.preemption != nil || c.prefix == nil && s.isSpanShort() {
			maxBytes = min(maxBytes, max(c.rates.Send.CountBytes(maxPreemptibleBlockTime), 2*minBlockBytes))
		}
		maxBytes = c.oneWay.limitBlock(now, s, min(maxBytes, maxCodedBlockBytes))
	} else if computeSpanBlocks(c.rates.Send, c.rates.Receive) > 0 {
		maxBytes = min(maxBytes, maxCodedBlockBytes)
	}
	block := s.cutBlock(maxBytes)
	if isRepeated {
		s.scheduleRepeats(c.transmittedAt, c.rates.Send)
	}
	return append(plaintext, block.data...), block
}

func (c *Connection) appendRepair(plaintext []byte, lane Lane) ([]byte, *sentBlock) {
	s := &c.senders[lane]
	next := s.repairs[0]
	if s.repairs[0], s.repairs = (repair{}), s.repairs[1:]; next.data == nil {
		return append(appendHead(plaintext, kindBlock+next.start, lane), s.getBlock(next.start).data...), s.getBlock(next.start)
	}
	kind := uint64(kindParity)
	if c.oneWay != nil {
		kind = kindOneWayParity
	}
	if plaintext = wire.AppendBytes(appendHead(plaintext, kind, lane), next.encode()); !next.isLast {
		return plaintext, nil
	}
	return plaintext, s.getBlock(next.start)
}
