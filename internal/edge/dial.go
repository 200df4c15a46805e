package edge

import (
	"bytes"
	"cmp"
	"errors"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file connects a stream that the far side opened:
//
//	chooseFlow > sendFirstSYN > awaitAnswer > awaitCommitTurn > prefetchFirstBytes > awaitCompletionTurn > awaitAcceptance
//
// Until the last of these, the handshake can start again (redial.go).

const firstEphemeralPort = 32768

// dialer is the state of a stream until its peer has accepted the connection.
type dialer struct {
	*stream
	// record is that of the latest handshake.
	record tcp.Record
	// flowCount counts the flows that were not free, and restartCount the restarts of the handshake since the last dial.
	flowCount, restartCount int
	// commitDuration is that of the latest commit of the handshake, or 0 before the first.
	commitDuration time.Duration
	// After staleAt the peer may have dropped its half-open connection. The other deadlines may be zero.
	staleAt, redialAt, retractAt, stallAt time.Time
	// isHalfOpenReset says that the latest answer to a SYN was reset, and must not be committed.
	isHalfOpenReset bool
	// isResuming says that an earlier edge committed the handshake. wasOffered says that custody has offered the stream since.
	isResuming, wasOffered bool
	// maySuspend says that the dial was proven silent while it awaited its answer.
	maySuspend bool
	// isVerifying says that resolveConflict waits for custody.
	isVerifying bool

	firstSYNAt       time.Time
	redialDelay      time.Duration
	isClosedReported bool
}

// startDial connects a stream. It calls onLeave, unless that is nil, once the dial has left its queue.
func (p *peer) startDial(id fleet.StreamID, class dialoffer.Class, onLeave func()) {
	if s := p.reserveStream(id); s != nil {
		p.getDialQueue(class).appendDial(s)
		s.order.onLeave = onLeave
		p.runAfterListing(func() { s.attachStream(nil) })
	} else if onLeave != nil {
		onLeave()
	}
}

func (s *stream) startDialer() state {
	s.dialer = &dialer{stream: s}
	if s.info.AwaitsAcceptance {
		return s.dialer.resumeHandshake()
	}
	return s.dialer.chooseFlow
}

// endCutDial precedes each state. It returns nil unless the stream is dialling, and has been cut.
func (s *stream) endCutDial() state {
	if s.dialer == nil || s.status.Err == nil && !s.status.IsReadCut {
		return nil
	}
	s.dialer = nil
	return func() state { return s.endConnection(cmp.Or(s.status.Err, shard.ErrCut), nil) }
}

// chooseFlow dials from the far side's own port if that is known and free, and otherwise from a random one.
func (d *dialer) chooseFlow() state {
	record, err := tcp.DecodeRecord(d.info.Connection)
	if err != nil { // No earlier edge has dialled.
		var flow tcp.Flow
		flow.Peer, flow.Local = d.peer.orderAddresses(d.info.Spec.DeviceAddress, d.info.Spec.PayloadAddress)
		record = d.peer.network.stack.NewDialRecord(flow)
	}
	d.record = tcp.Record{Flow: record.Flow, IsActive: true, LocalISN: record.LocalISN, LocalTimestamp: record.LocalTimestamp} // without a retracted answer
	d.renewTicket()
	return d.commitFlow
}

func (d *dialer) renewTicket() {
	d.ticket.Close()
	d.ticket, d.commitDuration = d.peer.pacer.NewTicket(d.record.Flow.Peer.Port(), d.queueStep), 0
}

func (d *dialer) commitFlow() state {
	if flow := d.record.Flow; flow.Local.Port() == 0 || d.peer.isDeferred(flow) || !d.reserveFlow(flow) {
		return d.replaceFlow
	}
	return d.saveConnection(custody.Attach{Connection: d.record.Encode()}, d.sendFirstSYN)
}

func (d *dialer) replaceFlow() state {
	flow, delay := d.record.Flow, min(time.Duration(d.flowCount)*d.peer.timing.MinRepeatDelay, d.peer.timing.RetryInterval)
	flow.Local = d.peer.edge.chooseEphemeralPort(flow.Local.Addr())
	d.record, d.flowCount = d.peer.network.stack.NewDialRecord(flow), d.flowCount+1
	return d.sleepFor(delay, d.commitFlow)
}

func (e *Edge) chooseEphemeralPort(address netip.Addr) netip.AddrPort {
	return netip.AddrPortFrom(address, uint16(firstEphemeralPort+e.random.IntN(1<<16-firstEphemeralPort)))
}

func (d *dialer) sendFirstSYN() state {
	if !d.order.queue.MaySendSYN(&d.order.Dial) {
		return nil
	}
	switch err := d.dialRecord(d.record); {
	case errors.Is(err, tcp.ErrFlowInUse):
		return d.replaceFlow
	case err != nil:
		return d.endConnection(err, nil)
	}
	d.firstSYNAt, d.redialDelay = d.now, d.peer.timing.MinRedialDelay
	return d.awaitAnswer
}

func (d *dialer) dialRecord(record tcp.Record) error {
	isFirst := d.conn == nil
	d.ticket.RecordSYN()
	if err := d.setConn(d.peer.network.stack.Dial(record, d.status.Credit)); err != nil {
		return err
	}
	if isFirst && len(d.info.Connection) > 0 { // A TCP with a half-open connection may ignore a repeat of its SYN.
		d.conn.RestartHandshake()
	}
	d.recordSYN()
	return nil
}

func (d *dialer) recordSYN() {
	d.maySuspend = false
	d.order.queue.RecordSYN(&d.order.Dial, buildTarget(d.record.Flow), d.now)
}

func (d *dialer) awaitAnswer() state {
	record, isFinished, err := d.conn.GetHandshake()
	switch {
	case !isFinished && d.maySuspend:
		d.maySuspend = false
		d.suspendDial()
		return nil
	case !isFinished:
		d.resolveConflict()
		return nil
	case errors.Is(err, tcp.ErrRefused):
		return d.redialRefused
	case err != nil:
		return d.endConnection(err, nil)
	}
	d.order.queue.repeatHandshakes(d.order.queue.RecordAnswer(&d.order.Dial, d.now))
	if d.isHalfOpenReset = d.peer.isPayload() && !d.ticket.MayStayHalfOpen(); d.isHalfOpenReset {
		d.conn.ResetHalfOpen()
	}
	d.record, d.staleAt, d.redialAt = record, d.now.Add(d.peer.timing.MaxHalfOpenDuration), time.Time{}
	return d.awaitCommitTurn
}

// awaitCommitTurn commits the handshake once it is the dial's turn, it has a slot, and the stream is not overdue.
func (d *dialer) awaitCommitTurn() state {
	queue, dial := d.order.queue, &d.order.Dial
	switch {
	case d.hasReached(d.staleAt):
		return d.restartHandshake
	case d.status.IsConnectOverdue || d.peer.edge.isStopping || !queue.MayCommit(dial):
		if d.commitDuration == 0 { // After a commit, later dials may hold all other slots.
			d.ticket.FreeSlot()
		}
	case d.requeueDial():
		return nil
	case !d.ticket.AcquireSlot():
		if d.ticket.AreLoginsStalled() {
			d.conn.ResetHalfOpen()
			d.ticket.FreeSlot()
			return d.awaitStalledLogins
		}
	case d.isHalfOpenReset || d.ticket.MustRedial():
		return d.pollAcceptQueue
	default:
		d.redialAt = time.Time{}
		return d.startCall(d.commitHandshake, d.finishCommit)
	}
	if !queue.MustRedial(dial) {
		d.redialAt = time.Time{}
	} else if d.redialAt.IsZero() {
		d.redialAt = d.now.Add(dialorder.ProbeInterval)
	}
	if d.hasReached(d.redialAt) {
		return d.restartHandshake
	}
	return nil
}

// commitHandshake fails with shard.ErrConflict if the dial has lost its turn while a retraction was in progress.
func (d *dialer) commitHandshake(done func(error)) {
	queue, dial, edge := d.order.queue, &d.order.Dial, d.peer.edge
	queue.commits.AcquireSlots(&d.peer.Scope, 1, func(free func()) {
		after, isStarted := queue.StartCommit(dial)
		if !isStarted {
			free()
			done(shard.ErrConflict)
			return
		}
		if !d.peer.isPayload() { // A device's streams are on different shards.
			after = 0
		}
		startedAt := edge.getTime()
		d.attachment.SaveConnection(custody.Attach{Connection: d.record.Encode(), IsEstablished: true, AwaitsAcceptance: true, After: after}, func(err error) {
			if d.isEnded {
				return
			}
			if queue.FinishCommit(dial, err == nil); err == nil {
				d.commitDuration = max(edge.getTime().Sub(startedAt), 1)
			}
			free()
			done(err)
		})
	})
}

func (d *dialer) finishCommit() state {
	switch {
	case errors.Is(d.callErr, shard.ErrConnectOverdue), errors.Is(d.callErr, shard.ErrConflict):
		return d.awaitCommitTurn
	case d.callErr != nil:
		return d.endConnection(d.callErr, nil)
	}
	return d.prefetchFirstBytes
}

// prefetchFirstBytes overlaps the disk reads of queued dials, each of which waits for the ACK of its predecessor's first bytes.
func (d *dialer) prefetchFirstBytes() state {
	if d.peer.isPayload() && d.status.Readable > 0 {
		d.startRead(0, custody.OpeningBytes, func(data []byte, _ error) { // After an error, the pump reads again.
			d.firstBytes = bytes.Clone(data[:min(len(data), custody.OpeningBytes)])
		})
	}
	return d.waitUntil(func() bool { return d.cancelRead == nil || d.hasReached(d.staleAt) }, func() state {
		d.stopRead()
		d.ticket.RecordFirstBytes(d.firstBytes)
		if d.retractAt, d.stallAt = (time.Time{}), (time.Time{}); d.peer.isPayload() {
			d.retractAt = d.now.Add(d.peer.timing.MaxCommittedDuration)
		}
		return d.awaitCompletionTurn
	})
}

// awaitCompletionTurn sends the handshake's last ACK once it is the dial's turn and the server's accept queue has room.
func (d *dialer) awaitCompletionTurn() state {
	queue, dial, timing := d.order.queue, &d.order.Dial, d.peer.timing
	switch isTurn := queue.MayComplete(dial); {
	case d.hasReached(d.staleAt):
		return d.retractHandshake(d.restartHandshake)
	case isTurn && !d.peer.edge.isStopping && d.ticket.StartCompletion():
		queue.StartCompletion(dial, d.now)
		d.countCompletion()
		d.conn.Establish()
		return d.awaitAcceptance
	case !dial.IsCommitted():
		return d.retractHandshake(d.awaitCommitTurn)
	case isTurn && d.ticket.MustRedial():
		return d.retractHandshake(d.pollAcceptQueue)
	case d.hasReached(d.retractAt):
		return d.retractHandshake(d.awaitCommitTurn)
	case d.hasReached(d.stallAt):
		d.ticket.RecordStall()
		d.stallAt = time.Time{}
		return d.awaitCompletionTurn
	case isTurn && d.stallAt.IsZero():
		d.stallAt = d.now.Add(min(max(d.commitDuration*time.Duration(d.ticket.CountSlots()), timing.MinAcceptTimeout), timing.MaxAcceptTimeout))
		return d.awaitCompletionTurn
	}
	return nil
}

// leaveQueueIfAccepted lets the next handshake complete once a payload has acknowledged or sent a byte or a FIN, which
// proves that it got this one's last ACK. A stream with nothing to deliver can get no such proof, and a device needs none.
func (s *stream) leaveQueueIfAccepted(state tcp.State) {
	if s.order == nil {
		return
	}
	if state.IsAccepted {
		s.recordAcceptance()
	}
	status := &s.status
	isProven := state.Acked > 0 || state.IsFINAcked || status.Saved > 0 || status.IsFINSaved
	isEmpty := status.Readable == 0 && status.ReadEnd != custody.EndFIN
	if isProven || isEmpty && !s.conn.IsSynchronizing() || !s.peer.isPayload() {
		s.ticket.FreeSlot()
		s.leaveQueue()
	}
}

// recordReply tells the pacer that the server has sent data at offset, and reports whether further replies matter.
func (s *stream) recordReply(offset uint64, data []byte) bool {
	if offset == 0 {
		s.ticket.RecordFirstBytes(data)
	}
	return s.ticket.RecordReply(s.conn.GetState().Acked)
}
