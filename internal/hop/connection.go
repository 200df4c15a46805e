// Package hop carries messages between one station and one spacecraft, and repairs
// radio loss in the radio's own round trip.
//
// A Connection has three lanes in each direction. A lane delivers its messages in order,
// and never waits for another. The caller paces, so loss never lowers the rate.
// A Connection has no I/O, is the same at both ends, and is not safe for concurrent use.
package hop

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Lane is an ordered sequence of messages. A lower lane is transmitted first.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota
	LaneCommand
	LaneBulk
	LaneCount
)

const (
	// MaxMessageBytes is the size limit of a message.
	MaxMessageBytes = 128 << 10

	maxCodedBlockBytes = fleet.MaxFrameBytes - session.MaxHopOverheadBytes - broadcastHeaderBytes - parityOverheadBytes
	// A frame that has less room than this carries no new block.
	minBlockBytes = 64

	minAckInterval = 40 * time.Millisecond
	maxAckInterval = 2 * time.Second
	// A return link is slow if its acknowledgements are further apart than this.
	slowAckInterval = 250 * time.Millisecond
	// A slow link that has nothing else to send requests repairs this many times as often.
	idleAckDivisor = 6
	// On a slow link, acknowledgements are this many bytes of airtime apart.
	ackSpacingBytes = 2900

	// Missing blocks are requested as parity once a direction is minSpanRatio times as fast as its
	// return, in spans of one group for each groupRatio. Requests then take a few percent of the return link.
	minSpanRatio = 200
	groupRatio   = 4000

	// A sender may be this far ahead of the receiver's first missing block, plus several acknowledgement intervals.
	windowTime = 4 * time.Second
	// maxWindowBlocks is about 700 MB.
	maxWindowBlocks = 480_000
	// silenceTimeout exceeds the longest round trip. A sender that hears nothing for this long sends no new block.
	silenceTimeout = 1500 * time.Millisecond
	// A narrow return link may lose fadeFrameCount frames in a row, within maxFadeTime.
	fadeFrameCount = 12
	maxFadeTime    = 15 * time.Second
)

// Counters are totals over any number of connections.
type Counters struct {
	// LostFrames counts the blocks and parity shards that were sent as repairs, and RecoveredFrames the blocks computed from parity.
	LostFrames, RecoveredFrames uint64
}

// Connection is one end of a hop. Times are monotonic.
type Connection struct {
	// opener is nil on a station until the spacecraft's welcome.
	sealer, opener *session.Session
	// prefix precedes each frame of a broadcast.
	prefix    []byte
	counters  *Counters
	rates     airtime.Rates
	senders   [LaneCount]sender
	receivers [LaneCount]receiver
	// oneWay is set if this end cannot hear the other.
	oneWay *oneWaySender

	// The windows never fall, so that a lower rate refuses no block that had credit.
	windowBlocks, sendWindowBlocks uint64
	frameEnd, acknowledgedFrameEnd uint64
	receivedFrameCount             uint64
	remainingTime                  time.Duration
	// bulkSpacingFactor is as in SetBulkSpacing. The bulk lane sends no block before nextBulkAt.
	bulkSpacingFactor      int
	nextBulkAt             time.Duration
	lastHeardAt, lastAckAt time.Duration
	// acknowledgedAt is when the peer last acknowledged a new frame, or the connection's start.
	acknowledgedAt time.Duration
	// ackGap is the average time between those acknowledgements.
	ackGap time.Duration
	// transmittedAt is when the radio will have sent the frames built so far.
	transmittedAt time.Duration
	frameBytes    int
	plaintext     []byte
	// messageStart is that of the frame being received, or -1.
	messageStart int
	// isPeerStandby is as in SetPeerStandby. standbyFrameEnd follows the number of the last frame with kindStandby.
	isPeerStandby, isStandby bool
	standbyFrameEnd          uint64
}

func newConnection(now time.Duration, rates airtime.Rates, counters *Counters) *Connection {
	c := &Connection{counters: counters, lastHeardAt: now, acknowledgedAt: now, lastAckAt: now - maxAckInterval, frameBytes: fleet.MaxFrameBytes, remainingTime: airtime.Never}
	c.ackGap = computeAckInterval(rates.Receive)
	if c.SetRates(rates); rates.Receive == 0 {
		c.oneWay = &oneWaySender{}
	}
	for lane := range LaneCount {
		c.senders[lane].limit, c.receivers[lane].parity = computeWindow(rates.Send, rates.Receive)/2, map[groupKey][]parityShard{}
		c.receivers[lane].messageStarts = map[uint64]int{}
	}
	return c
}

func computeAckInterval(returnRate airtime.Rate) time.Duration {
	return min(max(returnRate.ComputeTime(ackSpacingBytes), minAckInterval), maxAckInterval)
}

func computeWindow(rate, returnRate airtime.Rate) uint64 {
	return uint64(min(rate.CountBytes(windowTime+6*computeAckInterval(returnRate))/fleet.MaxFrameBytes+2*maxSpanBlocks, maxWindowBlocks))
}

// computeSpanBlocks returns 0 if the return link can name each missing block.
func computeSpanBlocks(rate, returnRate airtime.Rate) int {
	if returnRate == 0 || rate/returnRate < minSpanRatio {
		return 0
	}
	return int(min((1+rate/returnRate/groupRatio)*groupBlocks, maxSpanBlocks))
}

// SetRates follows a change of the carrier. A connection that began without a return link stays one-way.
func (c *Connection) SetRates(rates airtime.Rates) {
	c.rates, c.windowBlocks = rates, max(c.windowBlocks, computeWindow(rates.Receive, rates.Send))
	c.sendWindowBlocks = max(c.sendWindowBlocks, computeWindow(rates.Send, rates.Receive))
	for lane := range c.receivers {
		c.receivers[lane].isReturnSlow = computeAckInterval(rates.Send) > slowAckInterval
		c.receivers[lane].isInterleaved = rates.Receive >= minInterleavingRate
	}
}

// LimitFrames sets the size of the frames with new blocks.
func (c *Connection) LimitFrames(maxBytes int) {
	c.frameBytes = min(max(maxBytes, 2*minBlockBytes), fleet.MaxFrameBytes)
}

// SetBulkSpacing limits the bulk lane to one block in the airtime of factor frames. A factor of 0 removes the limit.
func (c *Connection) SetBulkSpacing(factor int) {
	if c.bulkSpacingFactor = factor; factor == 0 {
		c.nextBulkAt = 0
	}
}

// SetPeerStandby has each acknowledgement say that the peer is not selected. Under heavy loss, a message would wait behind the repairs of its lane.
func (c *Connection) SetPeerStandby(isStandby bool) { c.isPeerStandby = isStandby }

// IsStandby returns the peer's argument of SetPeerStandby at its latest acknowledgement.
func (c *Connection) IsStandby() bool { return c.isStandby }

// CountFrames returns how many frames have arrived, and how many the peer had sent up to the latest of them.
func (c *Connection) CountFrames() (receivedCount, sentCount uint64) {
	return c.receivedFrameCount, c.frameEnd
}

// IsOneWay reports whether the connection sends without acknowledgements.
func (c *Connection) IsOneWay() bool { return c.oneWay != nil }

// GetLastHeard returns the time of the last authentic frame, or of the connection's start.
func (c *Connection) GetLastHeard() time.Duration { return c.lastHeardAt }

// IsPeerSilent reports whether the other end should have been heard by now.
func (c *Connection) IsPeerSilent(now time.Duration) bool {
	return c.oneWay == nil && now-c.lastHeardAt > silenceTimeout+ComputeSilenceAllowance(c.rates)
}

// ComputeSilenceAllowance returns what a timeout for the peer's next frame must add for these rates.
// A fade of a few frames silences a far slower return link for seconds, while the other direction works.
func ComputeSilenceAllowance(rates airtime.Rates) time.Duration {
	if computeSpanBlocks(rates.Send, rates.Receive) == 0 {
		return rates.ComputeFrameQueueing()
	}
	return rates.ComputeFrameQueueing() + min(rates.Receive.ComputeTime(fadeFrameCount*fleet.MaxFrameBytes), maxFadeTime)
}

func (c *Connection) selectSender(lane Lane) *sender {
	if c.oneWay != nil {
		lane = LaneBulk // One lane has larger spans, whose parity survives longer fades.
	}
	return &c.senders[lane]
}

// Send queues the concatenation of parts, which must not be modified afterwards.
func (c *Connection) Send(lane Lane, parts ...[]byte) {
	c.Preempt()
	if byteCount := c.selectSender(lane).queueMessage(parts); c.oneWay != nil {
		c.oneWay.messageLengths = append(c.oneWay.messageLengths, byteCount)
		c.oneWay.messageCount++
	}
}

// RepeatQueued has what is queued on a lane transmitted three times, so that a fade does not cost it a round trip.
// The lane's last unacknowledged blocks are repeated once if they are small, because their loss would cost it the same.
func (c *Connection) RepeatQueued(lane Lane) {
	s := &c.senders[lane]
	if s.repeatedBytes == 0 && len(s.repeats) == 0 {
		s.repeatLastBlocks(min(c.rates.Send.CountBytes(repeatDelays[0])/4, fleet.MaxFrameBytes))
	}
	s.repeatedBytes = s.queuedBytes
}

// NeedsMessage reports whether a lane has less than a frame to send, or only preemptible messages. A caller that
// waits for that chooses each message as late as possible.
func (c *Connection) NeedsMessage(lane Lane) bool {
	return c.selectSender(lane).queuedBytes < fleet.MaxFrameBytes || c.oneWay != nil && c.oneWay.preemption != nil
}

// LacksCredit reports whether the peer keeps a lane from sending its next block.
func (c *Connection) LacksCredit(lane Lane) bool {
	s := &c.senders[lane]
	return s.queuedBytes > 0 && s.getEnd() >= s.limit
}

// CountQueuedBytes returns the bytes of all lanes that have yet to be transmitted once.
func (c *Connection) CountQueuedBytes() (byteCount int) {
	for lane := range LaneCount {
		byteCount += c.senders[lane].queuedBytes
	}
	return byteCount
}

// TakeMessage returns the next received message of a lane, or nil. The caller owns it.
func (c *Connection) TakeMessage(lane Lane) (message []byte) {
	if a := &c.receivers[lane].assembler; len(a.messages) > 0 {
		message, a.messages[0], a.messages = a.messages[0], nil, a.messages[1:]
		a.readyBytes -= len(message)
	}
	return message
}

// CountReadyBytes returns the bytes that TakeMessage has for a lane.
func (c *Connection) CountReadyBytes(lane Lane) int { return c.receivers[lane].assembler.readyBytes }

// SetThrottled withholds or restores a lane's credit.
func (c *Connection) SetThrottled(lane Lane, isThrottled bool) {
	r := &c.receivers[lane]
	r.isAckDue, r.isThrottled = r.isAckDue || r.isThrottled != isThrottled, isThrottled
}

// DeferSeals is that of session.Session, for the frames that c appends.
func (c *Connection) DeferSeals(deferred *session.DeferredSeals) { c.sealer.DeferSeals(deferred) }

// OpenAhead is that of session.Session, for frames that ReceiveFrame will get. It returns nil until the peer has answered.
func (c *Connection) OpenAhead(frames [][]byte) (task func()) {
	if c.opener == nil {
		return nil
	}
	return c.opener.OpenAhead(frames)
}

// ReceiveFrame processes a frame of session.KindData, and takes ownership of it even if it fails.
func (c *Connection) ReceiveFrame(now time.Duration, frame []byte) error {
	plaintext, number, err := c.opener.Open(frame)
	if err != nil {
		return err
	}
	c.lastHeardAt, c.frameEnd, c.messageStart = now, max(c.frameEnd, number+1), -1
	c.receivedFrameCount++
	reader := wire.NewUnversionedReader(plaintext)
	for reader.CountUnreadBytes() > 0 {
		head := reader.ReadVarint(maxNumber)
		if kind, lane := head/uint64(LaneCount), Lane(head%uint64(LaneCount)); kind >= kindBlock {
			c.receiveBlock(lane, kind-kindBlock, reader.ReadFixedBytes(reader.CountUnreadBytes()))
		} else {
			reader.RejectIf(!c.receiveChunk(kind, lane, reader.ReadBytes()))
		}
	}
	if reader.HasFailed() {
		return ErrMalformed
	}
	return nil
}

// mayHoldBlock bounds the memory of a peer that ignores its credit.
func (c *Connection) mayHoldBlock(r *receiver, number uint64) bool {
	return number < r.contiguousEnd+c.windowBlocks && uint64(r.assembler.countMemoryBytes()) < c.windowBlocks*fleet.MaxFrameBytes
}

func (c *Connection) receiveBlock(lane Lane, number uint64, data []byte) {
	r := &c.receivers[lane]
	if number >= r.spanEnd && r.contiguousEnd < r.spanEnd {
		r.skipTo(r.spanEnd) // No further parity of that span follows.
	}
	if c.prefix != nil && number >= r.contiguousEnd+2*maxSpanBlocks {
		// A late listener needs room for this block. The new first block is missing, so nothing is joined from there.
		r.skipToGap(number - maxSpanBlocks)
	}
	if r.isAckDue = true; c.mayHoldBlock(r, number) {
		if c.messageStart >= 0 && number > r.contiguousEnd {
			r.messageStarts[number] = c.messageStart
		}
		r.addBlock(number, data)
	}
}

func (c *Connection) receiveChunk(kind uint64, lane Lane, body []byte) (isValid bool) {
	reader, r := wire.NewUnversionedReader(body), &c.receivers[lane]
	switch kind {
	case kindPoll:
		r.isAckDue = true
	case kindStandby:
		c.standbyFrameEnd = c.frameEnd
	case kindMessageStart:
		if offset := reader.ReadVarint(maxCodedBlockBytes); c.prefix != nil {
			c.messageStart = int(offset)
		}
	case kindShortBlock:
		if number := reader.ReadVarint(maxNumber); reader.CountUnreadBytes() > 0 {
			c.receiveBlock(lane, number, reader.ReadFixedBytes(reader.CountUnreadBytes()))
		}
	case kindAck:
		if ack, s := decodeAck(&reader), &c.senders[lane]; !reader.HasFailed() && ack.frameEnd >= c.acknowledgedFrameEnd && c.oneWay == nil {
			if ack.frameEnd > c.acknowledgedFrameEnd {
				c.ackGap += (min(c.lastHeardAt-c.acknowledgedAt, 4*maxAckInterval) - c.ackGap) / ackAverageCount
				c.acknowledgedFrameEnd, c.acknowledgedAt = ack.frameEnd, c.lastHeardAt
			}
			c.isStandby = c.standbyFrameEnd == c.frameEnd
			c.sealer.MarkAcknowledged(ack.frameEnd)
			if s.receiveAck(&ack, c.countRepairRows); c.isReturnSlow() {
				s.interleaveRepairs()
			}
			s.limit = min(s.limit, s.base+c.sendWindowBlocks+maxSpanBlocks) // False credit must not grow the sender.
			c.counters.LostFrames, s.lostCount = c.counters.LostFrames+s.lostCount, 0
		}
	case kindParity, kindOneWayParity:
		shard := decodeParity(&reader)
		if reader.HasFailed() {
			break
		}
		if kind == kindOneWayParity {
			r.skipTo(shard.start)
			r.spanEnd = shard.getEnd()
		}
		if r.isAckDue = true; c.mayHoldBlock(r, shard.start) {
			r.addParity(shard, int(2*c.windowBlocks/groupBlocks))
			c.counters.RecoveredFrames, r.recoveredCount = c.counters.RecoveredFrames+r.recoveredCount, 0
		}
	}
	return !reader.HasFailed()
}
