package edge

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	firstEphemeralPort = 32768
	// Linux keeps a half-open connection for 63 s, but only for 7 s once they fill half of the listener's backlog (reqsk_timer_handler).
	maxHalfOpenDuration = 5 * time.Second
	maxPollDuration     = 20 * time.Second
	// These bound the time that a server gets to accept a connection before it counts as slow.
	minAcceptTimeout, maxAcceptTimeout = 10 * time.Millisecond, 100 * time.Millisecond
	// A payload's handshake that waits this long after its commit is retracted, since a crash without a counter would fail it.
	maxCommittedDuration = 3 * maxAcceptTimeout
	// The SYN of a dial that holds a slot is repeated at doubling delays between these, since the port's other dials wait for it.
	minRepeatDelay, maxRepeatDelay = time.Millisecond, 100 * time.Millisecond
)

var (
	errRedial         = errors.New("the handshake must start again")
	errRetracted      = errors.New("the handshake must be committed again")
	errQueueMayBeFull = errors.New("only a new handshake can show that the accept queue has room")
)

// handleOffer connects a stream that the far side opened. It does not block.
func (p *peer) handleOffer(id fleet.StreamID, class orderClass) { p.startDial(id, class, func() {}) }

// startDial is handleOffer that calls onLeave, at least once, when the dial has ended.
func (p *peer) startDial(id fleet.StreamID, class orderClass, onLeave func()) {
	if !p.reserveStream(id) {
		onLeave()
		return
	}
	order := p.getDialQueue(class).appendDial(id)
	order.onLeave = onLeave
	p.workers.startTask(func() {
		if waitForSignal(p.ctx, p.listed) {
			p.attachStream(id, order)
		}
	})
}

// dialConnection sets s.conn. It repeats the SYN until the peer answers or the stream is cut.
func (s *stream) dialConnection() error {
	ctx, cancel := context.WithCancelCause(s.peer.ctx)
	defer cancel(nil)
	go func() { cancel(s.waitForCut(ctx)) }()
	err := s.resumeOrStartHandshake(ctx)
	if errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

func (s *stream) resumeOrStartHandshake(ctx context.Context) error {
	if s.attachment.GetInfo().AwaitsAcceptance {
		if err := s.resumeHandshake(ctx); !errors.Is(err, errNotAccepted) {
			return err
		}
	}
	flow, err := s.sendFirstSYN(ctx)
	if err != nil {
		return err
	}
	return s.repeatRefusedHandshake(ctx, flow)
}

func (s *stream) waitForCut(ctx context.Context) error {
	for {
		switch status, changed := s.attachment.GetStatus(); {
		case status.Err != nil:
			return status.Err
		case status.IsReadCut:
			return shard.ErrCut
		case !waitForSignal(ctx, changed):
			return ctx.Err()
		}
	}
}

// sendFirstSYN dials from the far side's own port if that is known and free, and otherwise from a random one.
func (s *stream) sendFirstSYN(ctx context.Context) (tcp.Flow, error) {
	info, stack := s.attachment.GetInfo(), s.peer.network.stack
	record, err := tcp.DecodeRecord(info.Connection)
	if err != nil { // No earlier edge has dialled.
		var flow tcp.Flow
		flow.Peer, flow.Local = s.peer.orderAddresses(info.Spec.DeviceAddress, info.Spec.PayloadAddress)
		record = stack.NewDialRecord(flow)
	}
	record = tcp.Record{Flow: record.Flow, IsActive: true, LocalISN: record.LocalISN, LocalTimestamp: record.LocalTimestamp} // without a retracted answer
	s.ticket = s.peer.pacer.NewTicket(record.Flow.Peer.Port(), s.order.dial.Wake)
	for attempt := 0; ; attempt++ {
		flow := record.Flow
		if _, isDeferred := s.peer.deferredFlows.Load(flow); !isDeferred && flow.Local.Port() != 0 && s.peer.reserveFlow(info.ID, flow) {
			if err := s.attachment.SaveConnection(ctx, custody.Attach{Connection: record.Encode()}); err != nil {
				return flow, err
			}
			if !s.order.waitUntil(ctx, s.order.maySendSYN) {
				return flow, ctx.Err()
			}
			if err := s.dialRecord(record); !errors.Is(err, tcp.ErrFlowInUse) {
				return flow, err
			}
		}
		if sleep.For(ctx, min(time.Duration(attempt)*time.Millisecond, retryInterval)) != nil {
			return flow, ctx.Err()
		}
		flow.Local = chooseEphemeralPort(flow.Local.Addr())
		record = stack.NewDialRecord(flow)
	}
}

func chooseEphemeralPort(address netip.Addr) netip.AddrPort {
	return netip.AddrPortFrom(address, firstEphemeralPort+rand.N[uint16](1<<16-firstEphemeralPort))
}

func (s *stream) dialRecord(record tcp.Record) error {
	status, _ := s.attachment.GetStatus()
	now := time.Now()
	s.ticket.RecordSYN()
	conn, err := s.peer.network.stack.Dial(record, status.Credit)
	if err != nil {
		return err
	}
	if s.conn == nil && len(s.attachment.GetInfo().Connection) > 0 { // A TCP with a half-open connection may ignore a repeat of its SYN.
		conn.RestartHandshake()
	}
	s.conn = conn
	s.order.setConn(conn)
	s.order.recordSYN(record.Flow, now)
	return nil
}

func (s *stream) completeHandshake(ctx context.Context) error {
	for attempt := 0; ; attempt++ {
		record, err := s.waitForAnswer(ctx)
		if err != nil {
			return err
		}
		s.order.recordAnswer()
		if s.isHalfOpenReset = s.peer.isPayload() && !s.ticket.MayStayHalfOpen(); s.isHalfOpenReset {
			s.conn.ResetHalfOpen()
		}
		err = s.acknowledgeAnswer(ctx, record)
		if !errors.Is(err, errRedial) && !errors.Is(err, errQueueMayBeFull) {
			return err
		}
		// No SYN can show room in the accept queue until an earlier handshake is established, which takes a commit.
		if attempt > 1 && errors.Is(err, errQueueMayBeFull) && sleep.For(ctx, minRepeatDelay) != nil {
			return ctx.Err()
		}
		if awaited := s.order.findAwaitedConn(); awaited != nil { // Without SYN cookies, this half-open connection may fill the listener's queue.
			s.conn.ResetHalfOpen()
			awaited.RepeatHandshake()
		}
		s.order.recordSYN(record.Flow, time.Now())
		s.ticket.RecordSYN()
		if s.conn.RestartHandshake(); errors.Is(err, errRedial) || !s.pollAcceptQueue(ctx) {
			s.ticket.FreeSlot()
		}
	}
}

// pollAcceptQueue repeats a SYN for up to maxPollDuration, and reports whether it was answered.
func (s *stream) pollAcceptQueue(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, maxPollDuration)
	defer cancel()
	for delay := minRepeatDelay; ctx.Err() == nil; delay = min(2*delay, maxRepeatDelay) {
		attempt, cancelAttempt := context.WithTimeout(ctx, delay)
		_, err := s.conn.WaitForHandshake(attempt)
		if cancelAttempt(); !errors.Is(err, context.DeadlineExceeded) {
			return err == nil
		}
		s.conn.RepeatHandshake()
	}
	return false
}

// acknowledgeAnswer commits record and sends the handshake's last ACK, each in its turn.
// It returns errRedial after a wait in which the peer may have dropped its half-open connection.
func (s *stream) acknowledgeAnswer(ctx context.Context, record tcp.Record) error {
	staleAt := time.Now().Add(maxHalfOpenDuration)
	halfOpen, cancel := context.WithDeadline(ctx, staleAt)
	defer cancel()
	for err := errRetracted; err != nil; {
		if err := s.saveHandshake(ctx, record, halfOpen.Done()); err != nil {
			return err
		}
		s.prefetchFirstBytes(halfOpen)
		s.ticket.RecordFirstBytes(s.firstBytes)
		if err = s.waitForCompletion(ctx, staleAt, halfOpen.Done()); err != nil && ctx.Err() == nil {
			s.retractHandshake(record)
		}
		if err != nil && !errors.Is(err, errRetracted) {
			return err
		}
	}
	if err := s.peer.ctx.Err(); err != nil { // Earlier dials leave the queue when the peer ends, possibly before ctx does.
		return err
	}
	s.conn.Establish()
	return s.commitAcceptance(ctx, record)
}

// retractHandshake precedes the reset of a committed handshake.
// A payload's later handshakes are retracted with it, since they would overtake it after a restart.
func (s *stream) retractHandshake(record tcp.Record) {
	request := custody.Attach{Connection: record.Encode(), IsRetracted: true}
	if s.peer.isPayload() && s.order != nil {
		if s.order.commits.Acquire(s.peer.ctx, retractionWeight) != nil {
			return
		}
		defer s.order.commits.Release(retractionWeight)
		numbers := s.order.retractCommits()
		if s.commitDuration = 0; numbers == nil {
			return
		}
		request.AlsoRetracted = numbers[1:]
	}
	_ = s.attachment.SaveConnection(s.peer.ctx, request) // The next commit reports a failure.
}

// waitForCompletion returns nil once it is the dial's turn and the server's accept queue has room.
func (s *stream) waitForCompletion(ctx context.Context, staleAt time.Time, stale <-chan struct{}) error {
	var stalled, retractionDue <-chan time.Time
	if s.peer.isPayload() {
		retractionDue = time.After(maxCommittedDuration)
	}
	for ctx.Err() == nil && time.Now().Before(staleAt) {
		isTurn := false
		switch isStarted := s.order.startCompletionIf(func() bool { isTurn = true; return s.startCompletion() }); {
		case isStarted:
			return ctx.Err()
		case !s.order.isCommitted():
			return errRetracted
		case isTurn && s.ticket.MustRedial():
			return errQueueMayBeFull
		case isTurn && stalled == nil:
			stalled = time.After(min(max(s.commitDuration*time.Duration(s.ticket.CountSlots()), minAcceptTimeout), maxAcceptTimeout))
		}
		select {
		case <-s.order.changed:
		case <-stale:
		case <-retractionDue:
			return errRetracted
		case <-stalled:
			s.ticket.RecordStall()
			stalled = nil
		}
	}
	return cmp.Or(ctx.Err(), errRedial)
}

// saveHandshake commits record once it is the dial's turn, it has a slot, and the stream is not overdue.
func (s *stream) saveHandshake(ctx context.Context, record tcp.Record, stale <-chan struct{}) error {
	var redialDue <-chan time.Time
	for {
		status, changed := s.attachment.GetStatus()
		if !status.IsConnectOverdue && !s.peer.edge.isStopping.Load() && s.order.mayCommit() {
			if s.requeueDial() {
				return errSuspended
			}
			if isCommitted, err := s.commitInTurn(ctx, record); isCommitted || err != nil {
				return err
			}
		} else if s.commitDuration == 0 { // After a commit, later dials may hold all other slots.
			s.ticket.FreeSlot()
		}
		if !s.order.mustRedial() {
			redialDue = nil
		} else if redialDue == nil {
			redialDue = time.After(dialorder.ProbeInterval)
		}
		select {
		case <-s.order.changed:
		case <-changed:
		case <-redialDue:
			return errRedial
		case <-stale:
			return cmp.Or(ctx.Err(), errRedial)
		}
	}
}

// commitInTurn returns false without an error if the commit must be tried again after a change.
func (s *stream) commitInTurn(ctx context.Context, record tcp.Record) (isCommitted bool, err error) {
	if !s.ticket.AcquireSlot() {
		return false, nil
	}
	if s.isHalfOpenReset || s.ticket.MustRedial() {
		return false, errQueueMayBeFull
	}
	if err := s.order.commits.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.order.commits.Release(1)
	after, isStarted := s.order.startCommit()
	if !isStarted {
		return false, nil
	}
	if !s.peer.isPayload() { // A device's streams are on different shards.
		after = 0
	}
	startedAt := time.Now()
	err = s.attachment.SaveConnection(ctx, custody.Attach{Connection: record.Encode(), IsEstablished: true, AwaitsAcceptance: true, After: after})
	if s.order.finishCommit(err == nil); err == nil {
		s.commitDuration = max(time.Since(startedAt), 1)
	}
	return err == nil, ignorePostponement(err)
}

func ignorePostponement(err error) error {
	if errors.Is(err, shard.ErrConnectOverdue) || errors.Is(err, shard.ErrConflict) {
		return nil
	}
	return err
}

// leaveQueueIfAccepted lets the next handshake complete once a payload has acknowledged or sent a byte or a FIN, which
// proves that it got this one's last ACK. A stream with nothing to deliver can get no such proof, and a device needs none.
func (s *stream) leaveQueueIfAccepted(status *shard.Status, state tcp.State) {
	if s.order == nil {
		return
	}
	if state.IsAccepted {
		s.order.recordAcceptance()
	}
	isProven := state.Acked > 0 || state.IsFINAcked || status.Saved > 0 || status.IsFINSaved
	isEmpty := status.Readable == 0 && status.ReadEnd != custody.EndFIN
	if isProven || isEmpty && !s.conn.IsSynchronizing() || !s.peer.isPayload() {
		s.ticket.FreeSlot()
		s.order.leaveQueue()
		s.order = nil
	}
}

// recordReply tells the pacer that the server has sent data at offset, and reports whether further replies matter.
func (s *stream) recordReply(offset uint64, data []byte) bool {
	if offset == 0 {
		s.ticket.RecordFirstBytes(data)
	}
	state := s.conn.PeekState()
	return s.ticket.RecordReply(state.Acked)
}
