package deterministic

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

const (
	pacingInterval = 250 * time.Millisecond
	lingerTimeout  = 2 * time.Second
)

// connection joins a custody stream to a socket, by the rules of package edge.
type connection struct {
	*session
	id     fleet.StreamID
	handle *client.Handle
	socket *socket
	timer  loop.Timer

	isEstablished, isCommitting, isClosed bool
	isReading, hasReadFailed, isFINQueued bool
	cancelRead                            func()
	writeOffset, readOffset               uint64
	// sentLimit is the most that the socket can have received, as far as this edge knows.
	sentLimit uint64
	// ackedBytes is what this edge saw the socket acknowledge.
	ackedBytes uint64
	resetAt    time.Duration
	refusal    *shard.RefusalError
}

func (c *connection) startConnection() {
	s, info := c.simulation, c.handle.GetInfo()
	owner := s.findTransfer(info.Spec)
	c.node.logger.Debug("attached", "id", c.id, "transfer", owner, "is_established", info.IsEstablished)
	c.handle.Subscribe(c.advanceConnection)
	if info.Connection != nil {
		c.socket = s.findSocket(info.Connection)
	}
	// Only an old disk makes an edge dial a socket that has carried bytes, and the result is a new connection.
	if c.socket == nil || !info.IsEstablished && c.socket.sentBytes+c.socket.receivedBytes > 0 {
		c.socket = s.newSocket(owner, owner.acceptorBehavior)
	}
	if c.socket == owner.opener && c.host.finishConnecting(c.socket) || owner.id.Number == 0 && !owner.isFromSpace {
		owner.id = c.id
	}
	if !info.IsEstablished {
		c.saveConnection(false)
		return
	}
	if info.IsTentative && c.isCurrent() && c.socket.stop == custody.StopNone { // The client has completed the handshake.
		c.handle.Confirm()
	}
	status, _ := c.handle.GetStatus()
	c.isEstablished, c.writeOffset, c.ackedBytes, c.sentLimit = true, status.Saved, status.Delivered, status.ReadLimit
	c.readOffset = max(status.Delivered, c.socket.receivedBytes)
	if status.Readable < c.socket.receivedBytes && !c.socket.isOnBoard() {
		s.result.Counts["rebuild with the client ahead of the leader"]++
	}
	if status.Saved < c.socket.ackedBytes || status.ReadLimit < c.socket.receivedBytes || c.socket.isFINAcked && !status.IsFINSaved {
		if (!c.socket.isOnBoard() || !owner.mayHaveLostState()) && !s.mayHaveLostCommits(owner) {
			s.reportViolation(PropertyDelivery, "%s: %s has status %+v, but the socket had %d bytes acknowledged and %d received",
				owner, c.node.Name, status, c.socket.ackedBytes, c.socket.receivedBytes)
		}
		c.socket.stop = custody.StopReset
	}
	c.advanceConnection()
}

func (c *connection) saveConnection(isEstablished bool) {
	c.isCommitting = true
	c.handle.StartSaveConnection(custody.Attach{Connection: c.socket.record, IsEstablished: isEstablished}, func(err error) {
		if c.isCommitting = false; errors.Is(err, shard.ErrConnectOverdue) {
			c.armTimer()
			return
		}
		if err != nil {
			c.failConnection(err)
			return
		}
		if c.isEstablished = isEstablished; isEstablished {
			c.node.endCounterLosses(c.simulation.scheduler.Now())
		}
		c.advanceConnection()
	})
}

func (c *connection) failConnection(err error) {
	switch {
	case errors.Is(err, shard.ErrFenced):
		c.endSession()
	case errors.Is(err, shard.ErrCut):
		c.detachStream(custody.StopCut)
	default:
		c.detachStream(custody.StopUnreachable)
	}
}

// advanceConnection runs after every change of the status, read and timeout.
func (c *connection) advanceConnection() {
	if c.isClosed || c.isCommitting {
		return
	}
	status, _ := c.handle.GetStatus()
	if k := c.socket; c.isEstablished && k.abortStop != custody.StopNone && k.sentBytes+k.receivedBytes >= k.abortBytes {
		k.stop = cmp.Or(k.stop, k.abortStop)
	}
	switch {
	case status.Err != nil:
		c.failConnection(status.Err)
	case !c.isCurrent():
	case c.socket.stop != custody.StopNone:
		c.detachStream(c.socket.stop)
	case status.IsReadCut || c.hasReadFailed:
		c.ackedBytes = c.socket.receivedBytes
		c.detachStream(custody.StopCut)
	case !c.isEstablished && status.IsConnectOverdue:
	case !c.isEstablished:
		c.dialSocket()
	default:
		c.saveBytes(&status)
		c.deliverBytes(&status)
		c.finishIfDue(&status)
	}
}

func (c *connection) dialSocket() {
	switch owner, now := c.socket.transfer, c.simulation.scheduler.Now(); {
	case now < owner.acceptAt:
		c.timer.Reset(owner.acceptAt - now)
	case owner.isRefusing:
		c.detachStream(custody.StopRefused)
	case owner.id.Number == 0:
		c.timer.Reset(retryInterval)
	case owner.id != c.id:
		// The payload repeated its SYN to a spacecraft that had lost this stream, which therefore has no bytes.
		c.detachStream(custody.StopReset)
	default:
		if previous := owner.acceptor; previous != nil && previous != c.socket {
			owner.earlierReceivedBytes = max(owner.earlierReceivedBytes, previous.receivedBytes)
			owner.hasSecondConnection = true
		}
		owner.acceptor, owner.acceptedAt = c.socket, c.simulation.scheduler.Now()
		c.saveConnection(true)
	}
}

func (c *connection) saveBytes(status *shard.Status) {
	s, k := c.simulation, c.socket
	if status.Saved > k.sentBytes || status.IsFINSaved && status.Saved != k.sendLength {
		s.reportViolation(PropertyDelivery, "%s: status %+v after %d of %d bytes were sent", k.transfer, *status, k.sentBytes, k.sendLength)
	}
	k.ackedBytes, k.isFINAcked = max(k.ackedBytes, status.Saved), k.isFINAcked || status.IsFINSaved
	if status.IsWriteCut || status.IsFINSaved {
		return
	}
	if status.Refusal != nil && c.refusal == nil {
		s.recordRefusal(c.process, k.transfer.request.PayloadAddress, status.Refusal)
	}
	if c.refusal = status.Refusal; status.Credit == status.Saved && status.Refusal == nil && (!status.IsStalled || s.isUndisturbedNow()) && !k.isOnBoard() {
		s.reportViolation(PropertyRefusal, "%s: zero window at offset %d without a refusal", k.transfer, status.Saved)
	}
	writtenBytes, isClosed := k.countWrittenBytes(s.scheduler.Now())
	for limit := min(writtenBytes, status.Credit); c.writeOffset < limit; {
		data := bytes.Clone(k.getContent(c.writeOffset, min(limit-c.writeOffset, drawLogUniform[uint64](c.node.random, 512, 512<<10))))
		c.handle.Write(c.writeOffset, data)
		c.writeOffset += uint64(len(data))
	}
	if k.sentBytes = max(k.sentBytes, c.writeOffset); isClosed && c.writeOffset == k.sendLength && !c.isFINQueued {
		c.isFINQueued = true
		c.handle.CloseWrite(k.sendLength)
	}
	if !isClosed && (!k.awaitsFIN || k.hasReceivedFIN) {
		c.armTimer()
	}
}

func (c *connection) armTimer() {
	if !c.timer.IsArmed() {
		c.timer.Reset(pacingInterval)
	}
}

func (c *connection) deliverBytes(status *shard.Status) {
	s, k := c.simulation, c.socket
	switch {
	case c.isReading, c.readOffset < status.Readable && status.IsReadPostponed:
	case c.readOffset < status.Readable && s.scheduler.Now() < k.readAt:
		c.armTimer()
	case c.readOffset < status.Readable:
		c.isReading = true
		c.cancelRead = c.handle.StartRead(c.readOffset, status.Readable-c.readOffset, func(data []byte, err error) {
			if c.isReading, c.hasReadFailed = false, err != nil; err == nil && c.isCurrent() {
				c.sendSegment(data[:min(uint64(len(data)), status.Readable-c.readOffset)])
			}
			c.advanceConnection()
		})
	case status.ReadEnd == custody.EndFIN && !k.hasReceivedFIN:
		s.receiveFIN(k)
		c.loop.Post(c.advanceConnection)
	}
	c.ackedBytes = k.receivedBytes
	c.handle.MarkDelivered(k.receivedBytes, k.hasReceivedFIN)
}

func (c *connection) sendSegment(data []byte) {
	s, k := c.simulation, c.socket
	if k.readBytesPerSecond != 0 {
		data = data[:min(uint64(len(data)), k.readBytesPerSecond)]
		k.readAt = s.scheduler.Now() + time.Duration(len(data))*time.Second/time.Duration(k.readBytesPerSecond)
	}
	s.receiveBytes(k, c.readOffset, data)
	c.readOffset += uint64(len(data))
	c.sentLimit = max(c.sentLimit, c.readOffset)
}

// finishIfDue ends a complete connection, and resets a cut one once it has delivered its prefix.
func (c *connection) finishIfDue(status *shard.Status) {
	now := c.simulation.scheduler.Now()
	switch {
	case c.socket.hasReceivedFIN && status.IsFINSaved:
		c.detachStream(custody.StopComplete)
	case !status.IsWriteCut && status.ReadEnd != custody.EndReset, status.HasMore, c.ackedBytes < status.Readable:
	case status.IsFINSaved || c.resetAt != 0 && now >= c.resetAt:
		c.detachStream(custody.StopComplete)
	default:
		c.resetAt = cmp.Or(c.resetAt, now+lingerTimeout)
		c.armTimer()
	}
}

func (c *connection) detachStream(stop custody.Stop) {
	if c.isClosed {
		return
	}
	c.node.logger.Debug("detaching", "id", c.id, "stop", stop, "delivered", c.ackedBytes, "sent", c.sentLimit, "saved", c.socket.ackedBytes)
	if k := c.socket; c.isCurrent() && (!k.hasReceivedFIN || !k.isFINAcked) {
		k.stop = cmp.Or(k.stop, custody.StopReset)
	}
	c.isCommitting = true
	c.cancelRead()
	detail := custody.StopDetail{IsFINUnacked: !c.socket.hasReceivedFIN}
	c.handle.StartDetach(shard.Detachment{Stop: stop, StopDetail: detail, Delivered: c.ackedBytes, Sent: c.sentLimit}, func(error) { c.closeConnection() })
}

func (c *connection) closeConnection() {
	if c.connections[c.id] == c {
		delete(c.connections, c.id)
	}
	c.isClosed = true
	c.timer.Stop()
	c.cancelRead()
	if c.handle != nil {
		c.handle.Close()
	}
}
