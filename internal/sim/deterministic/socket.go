package deterministic

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// contentPeriod is prime, so that bytes at a wrong offset differ from the expected ones.
const contentPeriod = 1_000_003

// content is read-only. It has two periods, so that a slice of up to one period may start anywhere in the first.
var content = func() []byte {
	period := make([]byte, contentPeriod)
	newRandomSource(0).fillBytes(period)
	return bytes.Repeat(period, 2)
}()

// transfer is one stream as its two applications see it.
type transfer struct {
	request     shard.OpenRequest
	spacecraft  *node
	isFromSpace bool
	startedAt   time.Duration
	id          fleet.StreamID
	// acceptor is the far side's latest connection, or nil.
	opener, acceptor *socket
	acceptorBehavior behavior
	// The acceptor is switched off until acceptAt, and then, if isRefusing, refuses connections during the fault phase.
	acceptAt                                          time.Duration
	isRefusing, isCancelled, isRefused, hadFailedOpen bool
	// isCancelledUndelivered says that the stream ended cancelled with no byte delivered or in doubt, before commits were lost.
	isCancelledUndelivered bool
	// endedAt is when the monitor first saw the outcome, and acceptedAt when acceptor was set. Each is 0 before.
	endedAt, acceptedAt time.Duration
	// savedAt is when the opener first had a byte acknowledged. acceptanceIndex orders the handshakes of all acceptors.
	savedAt         time.Duration
	acceptanceIndex int
	// dependency, unless nil, must be delivered first.
	dependency *transfer
	// earlierReceivedBytes is the most that an earlier connection of the acceptor received.
	earlierReceivedBytes uint64
	hasSecondConnection  bool
}

func (t *transfer) String() string {
	return fmt.Sprintf("stream %s (%s, %s)", t.id, t.request.DeviceAddress, t.request.PayloadAddress)
}

// mayHaveLostState reports whether the spacecraft's disk was damaged after the transfer began.
func (t *transfer) mayHaveLostState() bool { return t.spacecraft.lostStateAt >= t.startedAt }

// mayHaveFailedWithDisk reports whether that damage preceded the transfer's outcome.
func (t *transfer) mayHaveFailedWithDisk() bool {
	return slices.ContainsFunc(t.spacecraft.damageTimes, func(damagedAt time.Duration) bool { return damagedAt >= t.startedAt && !t.hasEndedBefore(damagedAt) })
}

func (t *transfer) hasEndedBefore(instant time.Duration) bool {
	return t.endedAt != 0 && t.endedAt < instant
}

// behavior is what an application does with its connection.
type behavior struct {
	contentOffset, sendLength uint64
	// A rate of 0 is unlimited.
	sendBytesPerSecond, readBytesPerSecond uint64
	// awaitsFIN delays sending until the peer's FIN.
	awaitsFIN bool
	// omitsFIN leaves the connection open after the last byte.
	omitsFIN bool
	// readAt is when a stalled reader begins.
	readAt time.Duration
	// If abortStop is set, the application resets or vanishes once it has sent and received abortBytes in total.
	abortStop  custody.Stop
	abortBytes uint64
}

func (b *behavior) getContent(offset, length uint64) []byte {
	return content[(b.contentOffset+offset)%contentPeriod:][:min(length, contentPeriod)]
}

func (b *behavior) matchesContent(offset uint64, data []byte) bool {
	for len(data) > 0 {
		expected := b.getContent(offset, uint64(len(data)))
		if !bytes.HasPrefix(data, expected) {
			return false
		}
		offset, data = offset+uint64(len(expected)), data[len(expected):]
	}
	return offset <= b.sendLength
}

// socket is the TCP state of a client or a payload. It outlives the edge's processes.
type socket struct {
	behavior
	transfer  *transfer
	createdAt time.Duration
	// sentBytes were passed to TCP.
	sentBytes, ackedBytes, receivedBytes uint64
	isFINAcked, hasReceivedFIN           bool
	// isActive holds from the SYN until the application has ended.
	isActive bool
}

func (s *simulation) newSocket(owner *transfer, application behavior) *socket {
	created := &socket{behavior: application, transfer: owner}
	s.workload.sockets = append(s.workload.sockets, created)
	return created
}

// getSocket returns nil if the acceptor has no connection.
func (t *transfer) getSocket(isOnBoard bool) *socket {
	if isOnBoard == t.isFromSpace {
		return t.opener
	}
	return t.acceptor
}

func (k *socket) getPeerBehavior() *behavior {
	if k == k.transfer.opener {
		return &k.transfer.acceptorBehavior
	}
	return &k.transfer.opener.behavior
}

// countWrittenBytes returns how much the application has written by now, and whether it has closed its side.
func (k *socket) countWrittenBytes(now time.Duration) (byteCount uint64, isClosed bool) {
	if k.awaitsFIN && !k.hasReceivedFIN {
		return 0, false
	}
	byteCount = math.MaxUint64
	if k.sendBytesPerSecond != 0 {
		byteCount = uint64((now-k.createdAt)/time.Second) * k.sendBytesPerSecond
	}
	return min(byteCount, k.sendLength), byteCount >= k.sendLength && !k.omitsFIN
}

func (s *simulation) receiveBytes(receiver *socket, offset uint64, data []byte) {
	owner := receiver.transfer
	if offset != receiver.receivedBytes || !receiver.getPeerBehavior().matchesContent(offset, data) {
		s.reportViolation(PropertyDelivery, "%s: wrong %d bytes at offset %d, after %d received", owner, len(data), offset, receiver.receivedBytes)
	}
	if receiver != owner.opener && receiver.receivedBytes == 0 && owner.earlierReceivedBytes > 0 {
		s.reportViolation(PropertyDelivery, "%s: delivered on a second connection, after %d bytes on the first", owner, owner.earlierReceivedBytes)
	}
	if receiver != owner.opener && owner.isCancelledUndelivered {
		s.reportViolation(PropertyOutcomes, "%s: %d bytes arrived after its cancellation was confirmed", owner, len(data))
	}
	s.result.Counts["delivered bytes"] += len(data)
	receiver.receivedBytes += uint64(len(data))
}

func (s *simulation) receiveFIN(receiver *socket) {
	if expected := receiver.getPeerBehavior().sendLength; receiver.receivedBytes != expected {
		s.reportViolation(PropertyDelivery, "%s: FIN after %d bytes, expected %d", receiver.transfer, receiver.receivedBytes, expected)
	}
	receiver.hasReceivedFIN = true
}
