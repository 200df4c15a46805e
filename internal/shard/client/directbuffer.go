package client

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	// directRetryDelay is how long a stream goes through its leader once a segment has missed its deadline.
	// In that time the leader stores the bytes of a slow client, and then withholds Status.Announced.
	directRetryDelay = 3 * time.Second
	// maxSaturatedWait bounds the time for which a slow client of a saturated gateway holds up the other downloads of its pass.
	maxSaturatedWait = 15 * time.Second
)

// directState is a Handle's part in the direct downlink.
type directState struct {
	// buffer is nil while the stream goes through its leader. It and its segments are written on the loop, under the handle's mutex.
	buffer  *directBuffer
	retryAt time.Duration
	// retryRead, if not nil, answers the read in progress from the buffer, if that has its bytes.
	retryRead func()
}

// directBuffer holds a stream's fetched bytes until the client has acknowledged them, and extends the leader's status by them.
type directBuffer struct {
	handle   *Handle
	receiver *directReceiver
	// leaderStatus is the latest from the leader.
	leaderStatus shard.Status
	// The bytes from startOffset to endOffset were fetched, and their ACK is not committed. segments has those of them that the client has not acknowledged.
	segments               []heldSegment
	startOffset, endOffset uint64
	requestedLimit         uint64
	carrier                passlog.Carrier
	// ackedOffset is the client's progress. At progressAt, it last rose or was at the read limit.
	ackedOffset uint64
	progressAt  time.Duration
	timer       loop.Timer
}

type heldSegment struct {
	offset     uint64
	data       []byte
	message    *heldMessage
	receivedAt time.Duration
}

// heldMessage is a delivery, all of which stays in memory while any of its segments does.
type heldMessage struct {
	*bytepool.Shared
	// dataBytes is the length of its held segments.
	dataBytes int
}

func (m *heldMessage) countUnusedBytes() int {
	if m.dataBytes == 0 {
		return 0
	}
	return max(m.CountBytes()-m.dataBytes, 0)
}

// applyDirect follows a new status from the leader, and returns the status to publish.
func (h *Handle) applyDirect(status shard.Status) shard.Status {
	now := h.host.config.Loop.Now()
	mayStart := status.Announced >= status.Readable+protocol.MinDirectBytes && now >= h.direct.retryAt
	if h.direct.buffer == nil && mayStart {
		h.startDirect()
	}
	b := h.direct.buffer
	if b == nil {
		return status
	}
	if committedEnd := min(status.Delivered, b.endOffset); committedEnd > b.startOffset {
		h.host.Counters.DirectBytes.Add(committedEnd - b.startOffset)
		b.startOffset = committedEnd
	}
	hasLeaderLostBytes := status.Readable < b.leaderStatus.Readable
	if b.leaderStatus = status; hasLeaderLostBytes {
		b.receiver.setFetching(h.info.ID.Number, false) // The holders would continue beyond them.
	}
	if b.releaseAckedSegments(); mayStart && !b.hasGap() || status.Announced == 0 {
		b.receiver.setFetching(h.info.ID.Number, mayStart)
	}
	// A stream that has left the subscription keeps the bytes that the leader lacks, because their pass may have ended.
	if !slices.Contains(b.receiver.streams, h.info.ID.Number) && (b.getNextOffset() == status.Readable || !status.HasMore) {
		h.stopDirect()
	}
	return b.extendStatus(status)
}

func (h *Handle) startDirect() {
	if h.host.config.Holders == nil {
		return
	}
	receiver := h.host.ensureDirectReceiver(h.info.ID.Spacecraft)
	if receiver.buffers[h.info.ID.Number] != nil {
		return // An earlier attachment has yet to close.
	}
	b := &directBuffer{handle: h, receiver: receiver}
	b.timer, receiver.buffers[h.info.ID.Number] = h.host.config.Loop.NewTimer(b.checkTimeout), b
	receiver.idleTimer.Stop()
	h.setDirectBuffer(b)
}

// stopDirect discards the buffer, if there is one.
func (h *Handle) stopDirect() {
	if b := h.direct.buffer; b != nil {
		b.receiver.removeBuffer(h.info.ID.Number)
		b.discardSegments()
		b.timer.Stop()
		h.setDirectBuffer(nil)
	}
}

func (h *Handle) setDirectBuffer(buffer *directBuffer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.direct.buffer = buffer
}

// findSegment returns the index of the first segment that ends after offset, or the number of segments.
func (b *directBuffer) findSegment(offset uint64) int {
	return sort.Search(len(b.segments), func(index int) bool {
		return b.segments[index].offset+uint64(len(b.segments[index].data)) > offset
	})
}

func (b *directBuffer) isEmpty() bool { return b.startOffset == b.endOffset }

// hasGap reports whether a new leader lacks bytes below the buffer. The stream must then go through it, because the buffer grows only at its end.
func (b *directBuffer) hasGap() bool { return !b.isEmpty() && b.startOffset > b.leaderStatus.Readable }

// getNextOffset returns the end of the bytes that the client can get from the buffer or from the leader.
func (b *directBuffer) getNextOffset() uint64 {
	if b.isEmpty() {
		return b.leaderStatus.Readable
	}
	return max(b.endOffset, b.leaderStatus.Readable)
}

// addSegment reports false if earlier bytes are missing.
func (b *directBuffer) addSegment(offset uint64, data []byte, message *heldMessage) bool {
	h, next := b.handle, b.getNextOffset()
	if offset > next || offset+uint64(len(data)) <= next {
		return offset <= next
	}
	if next != b.endOffset {
		b.discardSegments()
		b.startOffset = next
	}
	data = data[next-offset:]
	message.AddUser()
	b.chargeBytes(message, len(data))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	b.segments, b.endOffset = append(b.segments, heldSegment{next, data, message, h.host.config.Loop.Now()}), next+uint64(len(data))
	return true
}

func (b *directBuffer) chargeBytes(message *heldMessage, byteCount int) {
	unusedBytes := message.countUnusedBytes()
	message.dataBytes += byteCount
	b.receiver.memory.ChargeSharedBytes(int64(message.countUnusedBytes() - unusedBytes))
	b.receiver.memory.ChargeBytes(b.handle.info.Spec.Customer, int64(byteCount))
}

func (b *directBuffer) countHeldBytes() int {
	if len(b.segments) == 0 {
		return 0
	}
	return int(b.endOffset - b.segments[0].offset)
}

func (b *directBuffer) discardSegments() {
	b.releaseSegments(len(b.segments))
	b.startOffset = b.endOffset
}

// releaseAckedSegments does not wait for the commit of an ACK, because the holder keeps the bytes until then.
func (b *directBuffer) releaseAckedSegments() {
	progress, _ := b.handle.getProgress()
	offset := max(progress.Offset, b.leaderStatus.Delivered)
	if offset > b.ackedOffset || offset >= b.leaderStatus.ReadLimit {
		b.ackedOffset, b.progressAt = offset, b.handle.host.config.Loop.Now()
	}
	b.releaseSegments(b.findSegment(offset))
}

// releaseSegments removes the first count segments. The edge may still read those that it has not marked as delivered, so they are left to the garbage collector.
func (b *directBuffer) releaseSegments(count int) {
	for _, released := range b.segments[:count] {
		b.chargeBytes(released.message, -len(released.data))
	}
	b.handle.mutex.Lock()
	defer b.handle.mutex.Unlock()
	for _, released := range b.segments[:min(count, b.findSegment(b.handle.progress.Offset))] {
		released.message.Release()
	}
	clear(b.segments[:count])
	b.segments = b.segments[count:]
}

// finishBatch follows calls of addSegment. It keeps the read limit ahead of them, and wakes the reader.
func (b *directBuffer) finishBatch() {
	h := b.handle
	if b.releaseAckedSegments(); !b.receiver.hasMemory(h.info.Spec.Customer) && !b.receiver.checkSaturation() {
		b.fallBackToLeader()
	}
	b.raiseReadLimit(protocol.ReadLimitLeadBytes / 2)
	loop.ArmTimer(b.timer, protocol.BufferTimeout)
	b.publishStatus()
}

// computeLeadBytes includes what the buffer holds, so that a read limit lasts until the next record of progress at any rate.
func (b *directBuffer) computeLeadBytes() uint64 {
	if b.isEmpty() {
		return 0
	}
	return protocol.ReadLimitLeadBytes/2 + b.endOffset - b.startOffset
}

// raiseReadLimit requests a higher limit unless the last is minLeadBytes beyond the buffer.
func (b *directBuffer) raiseReadLimit(minLeadBytes uint64) {
	if h := b.handle; max(b.requestedLimit, b.leaderStatus.ReadLimit) < b.endOffset+minLeadBytes {
		b.requestedLimit = b.endOffset + b.computeLeadBytes() + protocol.ReadLimitLeadBytes/2
		callLeader(h, protocol.MethodCommand, custody.Command{Stream: h.info.ID, OwnerEpoch: h.ownerEpoch, Operation: &custody.RaiseReadLimit{Limit: b.requestedLimit}}, func() {})
	}
}

func (b *directBuffer) checkTimeout() {
	if b.releaseAckedSegments(); len(b.segments) == 0 {
		return
	}
	now, receivedAt := b.handle.host.config.Loop.Now(), b.segments[0].receivedAt
	if now-receivedAt >= protocol.CongestedBufferTimeout {
		b.receiver.lateUntil = now + 2*protocol.BufferTimeout
	}
	if delay := b.computeDeadline(receivedAt) - now; delay > 0 {
		b.timer.Reset(min(delay, protocol.BufferTimeout))
	} else {
		b.fallBackToLeader()
	}
}

// computeDeadline is later for a segment that has waited on a saturated gateway. Its client is probably not the cause, and the leader's path costs more CPU time.
func (b *directBuffer) computeDeadline(receivedAt time.Duration) time.Duration {
	if b.receiver.checkSaturation(); b.receiver.saturatedAt < receivedAt {
		return protocol.ComputeBufferDeadline(receivedAt, b.progressAt)
	}
	return min(max(receivedAt, b.progressAt)+protocol.CongestedBufferTimeout, receivedAt+maxSaturatedWait)
}

func (b *directBuffer) fallBackToLeader() {
	b.handle.direct.retryAt = b.handle.host.config.Loop.Now() + directRetryDelay
	b.receiver.setFetching(b.handle.info.ID.Number, false)
}

func (b *directBuffer) publishStatus() { b.handle.publishStatus(b.extendStatus(b.handle.status)) }

// extendStatus sets the fields of status that depend on the buffer.
func (b *directBuffer) extendStatus(status shard.Status) shard.Status {
	leader := &b.leaderStatus
	status.Readable, status.HasMore, status.IsReadableFinal = leader.Readable, leader.HasMore, leader.IsReadableFinal
	if end := min(b.endOffset, leader.ReadLimit); !b.isEmpty() && !b.hasGap() && end > leader.Readable {
		status.Readable, status.HasMore, status.IsReadableFinal = end, end < leader.Announced, end >= leader.Announced && leader.IsAnnouncedFinal
	}
	return status
}

// ReadDirect implements shard.EdgeAttachment.
func (h *Handle) ReadDirect(offset, maxBytes uint64) (parts [][]byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	b := h.direct.buffer
	if b == nil || len(b.segments) == 0 || offset < b.segments[0].offset {
		return nil
	}
	for index, end := b.findSegment(offset), min(b.endOffset, h.status.Readable, offset+maxBytes); offset < end; index++ {
		data := b.segments[index].data[offset-b.segments[index].offset:]
		data = data[:min(uint64(len(data)), end-offset)]
		parts, offset = append(parts, data), offset+uint64(len(data))
	}
	return parts
}

// Read implements Attachment.
func (h *Handle) Read(ctx context.Context, offset, maxBufferedBytes uint64) ([]byte, error) {
	return loop.Await(ctx, h.host.config.Loop, func(done func([]byte, error)) func() { return h.StartRead(offset, maxBufferedBytes, done) })
}

// StartRead is Attachment.Read for code on the loop. Bytes that a leader has lost can arrive again in
// the buffer, so a read that waits for the leader also waits for those.
func (h *Handle) StartRead(offset, maxBufferedBytes uint64, done func([]byte, error)) (cancel func()) {
	if parts := h.ReadDirect(offset, maxBufferedBytes); len(parts) > 0 {
		data := bytes.Clone(parts[0]) // The caller owns it.
		timer := h.host.config.Loop.NewTimer(func() { done(data, nil) })
		timer.Reset(0)
		return timer.Stop
	}
	cancelRead := h.host.StartReadRequest(protocol.ReadRequest{Stream: h.info.ID, Offset: offset, MaxBufferedBytes: maxBufferedBytes, Customer: h.info.Spec.Customer}, h.status.Readable, func(data []byte, err error) {
		h.direct.retryRead = nil
		done(data, err)
	})
	h.direct.retryRead = func() {
		if len(h.ReadDirect(offset, maxBufferedBytes)) > 0 {
			cancel()
			cancelRead = h.StartRead(offset, maxBufferedBytes, done)
		}
	}
	return func() {
		h.direct.retryRead = nil
		cancelRead()
	}
}
