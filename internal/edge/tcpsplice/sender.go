package tcpsplice

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

const (
	// maxWriteBytes is what netstack sends as one segmentation-offload packet. At the
	// tunnel's MTU that is 44 segments, which is the most that one UDP write takes.
	maxWriteBytes = 60 << 10
	// maxEchoAgeMilliseconds bounds the round-trip samples taken from timestamp echoes.
	maxEchoAgeMilliseconds = 60_000
)

// packetStorage holds empty slices, for their capacity.
type packetStorage struct {
	packets [][]byte
	buffer  []byte
}

var packetPool = sync.Pool{New: func() any { return new(packetStorage) }}

// sender is the sending half of a Conn.
type sender struct {
	// written is the offset of the next Write, and sent the end of what this Conn has transmitted.
	written, sent       int64
	sentByEarlierOwners int64
	finOffset           int64
	// peerAck is the peer's highest ACK number. After a rebuild it may exceed written.
	peerAck, peerWindowEnd int64

	// endpoint is nil until there is something to send, and again once idle.
	endpoint *endpoint
	// isWriting keeps the endpoint from being freed while the writer uses it without the lock.
	isWriting bool
}

func newSender(progress Progress) sender {
	delivered := int64(progress.Delivered)
	return sender{
		written: delivered, sent: delivered, peerAck: delivered, peerWindowEnd: delivered,
		sentByEarlierOwners: int64(progress.Sent), finOffset: noFIN,
	}
}

// getSentBound returns the most bytes that the peer can have received, without the FIN.
func (s *sender) getSentBound() int64 {
	return min(max(s.sent, s.sentByEarlierOwners, min(s.peerAck, s.written)), s.finOffset)
}

// getNextOffset returns the offset of an empty segment: SND.NXT, kept inside the peer's window.
func (s *sender) getNextOffset() int64 {
	return max(s.peerAck, min(s.sent, s.peerWindowEnd))
}

// getBufferedBytes returns what the endpoint holds.
func (s *sender) getBufferedBytes() int64 {
	if s.endpoint == nil {
		return 0
	}
	return s.written - min(s.peerAck, s.sent)
}

// getPayloadBytes returns the payload size of a full segment.
func (c *Conn) getPayloadBytes() int {
	mss := int(min(c.record.PeerMSS, c.stack.getMSS()))
	if c.record.HasTimestamps {
		return mss - timestampOptionBytes
	}
	return mss
}

// Write copies data to the end of the stream, which starts at Progress.Delivered.
// It skips bytes that the peer already has, and waits for the peer's window and
// the memory budget. It returns the number of bytes taken.
func (c *Conn) Write(ctx context.Context, data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sender.finOffset != noFIN {
		return 0, ErrClosed
	}
	count := 0
	for count < len(data) {
		length, err := c.waitForSpace(ctx, len(data)-count)
		if err != nil {
			return count, err
		}
		chunk := data[count : count+length]
		if err := c.extendStream(length, func(e *endpoint) error { return e.writeData(chunk) }); err != nil {
			return count, err
		}
		count += length
	}
	return count, nil
}

// SkipAcked advances the end of the stream, up to limit, over bytes that the peer
// received from an earlier owner. It returns the offset of the next Write.
func (c *Conn) SkipAcked(ctx context.Context, limit uint64) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.phase < phaseOpen {
		if err := c.waitForSignal(ctx, &c.writable); err != nil {
			return 0, err
		}
	}
	if s := &c.sender; s.written < min(s.peerAck, int64(limit)) {
		c.releaseEndpoint() // It holds only acknowledged bytes.
		s.written = min(s.peerAck, int64(limit))
		c.publishState()
	}
	return uint64(c.sender.written), nil
}

// CloseWrite queues a FIN after the written bytes. Reading continues.
func (c *Conn) CloseWrite(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sender.finOffset != noFIN {
		return nil
	}
	if _, err := c.waitForSpace(ctx, 1); err != nil {
		return err
	}
	c.sender.finOffset = c.sender.written
	return c.extendStream(1, (*endpoint).writeFIN)
}

// waitForSpace waits until some of byteCount bytes may be written, and returns how many.
func (c *Conn) waitForSpace(ctx context.Context, byteCount int) (int, error) {
	for {
		if c.phase >= phaseTimeWait {
			return 0, cmp.Or(c.state.Err, ErrClosed)
		}
		if c.phase == phaseOpen {
			if length := c.getWritableBytes(int64(byteCount)); length > 0 {
				return int(length), ctx.Err()
			}
		}
		if err := c.waitForSignal(ctx, &c.writable); err != nil {
			return 0, err
		}
	}
}

// getWritableBytes returns byteCount if that fits, and otherwise whole segments.
// Little is buffered beyond the peer's window, so a stalled reader holds little memory.
func (c *Conn) getWritableBytes(byteCount int64) int64 {
	s := &c.sender
	if s.endpoint == nil && s.written < s.peerAck {
		return min(byteCount, s.peerAck-s.written)
	}
	space := min(c.stack.budget.getBufferLimit()-s.getBufferedBytes(), s.peerWindowEnd+minBufferBytes-s.written, maxWriteBytes)
	if byteCount <= space {
		return byteCount
	}
	return space - space%int64(c.getPayloadBytes())
}

// extendStream advances the stream by length. Unless the peer has acknowledged
// that range, it calls write, with c.mutex released.
func (c *Conn) extendStream(length int, write func(*endpoint) error) error {
	s := &c.sender
	s.isWriting = true
	defer func() { s.isWriting = false }()
	if s.endpoint == nil && s.written >= s.peerAck {
		if err := c.createEndpoint(); err != nil {
			return err
		}
	}
	s.written += int64(length)
	c.publishState()
	active := s.endpoint
	if active == nil {
		return nil
	}
	c.mutex.Unlock()
	err := write(active)
	c.mutex.Lock()
	if err != nil && !c.state.IsComplete {
		return cmp.Or(c.state.Err, err)
	}
	return nil
}

// createEndpoint runs the synthetic handshake, with c.mutex released.
func (c *Conn) createEndpoint() error {
	s := &c.sender
	parameters := endpointParameters{
		startOffset: s.written, payloadBytes: c.getPayloadBytes(), hasSACK: c.record.HasSACK,
		windowBytes: s.peerWindowEnd - s.peerAck, windowScale: c.record.PeerWindowScale, transmit: c.transmitData,
	}
	c.mutex.Unlock()
	created, err := c.stack.netstack.connectEndpoint(parameters)
	c.mutex.Lock()
	if err != nil {
		return cmp.Or(c.state.Err, err)
	}
	s.endpoint, s.sent = created, s.written
	if c.phase != phaseOpen {
		c.releaseEndpoint()
		return c.state.Err
	}
	c.forwardACK(&segment{})
	return nil
}

func (c *Conn) releaseEndpoint() {
	if c.sender.endpoint != nil {
		go c.sender.endpoint.close() // the lock order forbids a direct call
		c.sender.endpoint = nil
	}
}

// handleACK takes the ACK number, window and SACK blocks of an acceptable segment.
// The endpoint counts acknowledged segments and not ACKs, so it needs none that isSuperseded by the next.
func (c *Conn) handleACK(inbound *segment, ack int64, isSuperseded bool) {
	s := &c.sender
	if ack < s.peerAck {
		return
	}
	windowEnd := ack + int64(inbound.window)<<c.record.PeerWindowScale
	hasChanged := ack != s.peerAck || windowEnd != s.peerWindowEnd
	s.peerAck, s.peerWindowEnd = ack, windowEnd
	if hasChanged {
		c.writable.notifyWaiters()
	}
	// A data segment that repeats an ACK number must not count as a duplicate ACK.
	if s.endpoint != nil && !isSuperseded && (hasChanged || len(inbound.payload) == 0 || inbound.sack.count > 0) {
		c.forwardACK(inbound)
	}
}

// forwardACK gives the endpoint the peer's ACK number, clamped to what the
// endpoint has sent, with the window and the options of inbound.
func (c *Conn) forwardACK(inbound *segment) {
	s := &c.sender
	ack := min(s.peerAck, s.sent)
	translated := s.endpoint.buildACK(ack, s.peerWindowEnd-ack)
	if age := c.getTimestamp() - inbound.timestampEcho; inbound.hasTimestamp && age <= maxEchoAgeMilliseconds {
		s.endpoint.setEchoAge(&translated, age)
	}
	for _, block := range inbound.sack.blocks[:inbound.sack.count] {
		start := max(toOffset(c.record.LocalISN, block.start, ack), s.endpoint.startOffset)
		end := min(toOffset(c.record.LocalISN, block.end, ack), s.sent)
		if start < end {
			translated.sack.addBlock(sackBlock{toSequence(s.endpoint.isn, start), toSequence(s.endpoint.isn, end)})
		}
	}
	c.stack.netstack.injectSegment(&translated)
}

// transmitData splits one offloaded segment of source into packets for the peer.
func (c *Conn) transmitData(source *endpoint, sequence uint32, payload []byte, hasFIN bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := &c.sender
	if s.endpoint != source {
		return
	}
	offset, payloadBytes := toOffset(source.isn, sequence, s.sent), c.getPayloadBytes()
	wasBehindPeer := s.sent < s.peerAck
	s.sent = max(s.sent, offset+countFIN(uint64(len(payload)), hasFIN))

	storage := packetPool.Get().(*packetStorage)
	defer packetPool.Put(storage)
	packetCount := max((len(payload)+payloadBytes-1)/payloadBytes, 1)
	storage.packets = slices.Grow(storage.packets, packetCount)
	storage.buffer = slices.Grow(storage.buffer, len(payload)+packetCount*(minHeaderBytes+timestampOptionBytes))
	packets, buffer := storage.packets[:packetCount], storage.buffer
	outbound := c.buildSegment(offset)
	for index := range packets {
		if index == len(packets)-1 {
			outbound.flags |= flagPSH
			if hasFIN {
				outbound.flags |= flagFIN
			}
		}
		outbound.payload = payload[index*payloadBytes : min((index+1)*payloadBytes, len(payload))]
		start := len(buffer)
		buffer = outbound.appendPacket(buffer)
		packets[index] = buffer[start:len(buffer):len(buffer)]
		outbound.sequence += uint32(len(outbound.payload))
	}
	c.stack.config.Output(packets)

	if wasBehindPeer { // an earlier owner's segments have already been acknowledged
		c.forwardACK(&segment{})
		c.writable.notifyWaiters()
		c.publishState()
	}
}
