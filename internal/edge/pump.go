package edge

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// pump moves bytes and acknowledgements between an established connection and custody. It takes a step at
// each change of either, and has a goroutine only while it delivers bytes. Its fields belong to the step.
type pump struct {
	*stream
	stepper
	// queueStep is called by the attachment.
	queueStep func()
	timer     *time.Timer
	cut       cutTimer
	committed commitPoint
	reported  tcp.State
	// readDeadlines are those that conn enforces.
	readDeadlines custody.ReadDeadlines
	// finOffset is valid if isFINRead. isFINQueued says that custody has got that FIN.
	finOffset              uint64
	isFINRead, isFINQueued bool
	// isPaced says that the pacer needs the peer's next bytes.
	isPaced bool
	// confirmation is nil unless the stream has yet to be confirmed.
	confirmation *confirmation
	delivery     delivery
	// writer admits the peer's bytes. isPaused says that conn has a zero window because it has refused them.
	writer   overload.Writer
	isPaused bool
}

// commitPoint holds the arguments of tcp.Conn.Commit.
type commitPoint struct {
	saved, credit uint64
	isFINSaved    bool
}

// startPump has endConnection called on another goroutine when the connection ends.
func (s *stream) startPump() {
	if info := s.attachment.GetInfo(); s.ticket == nil && s.peer.isPayload() && !info.ID.IsFromSpace() {
		s.adoptLogin()
	}
	p := &pump{stream: s, cut: cutTimer{policy: &s.peer.edge.policy}, isPaced: s.ticket != nil}
	p.delivery.lifetime = s.attachment.GetInfo().Spec.Lifetime
	if p.delivery.offset = s.startOffset; !s.peer.isPayload() || !s.attachment.GetInfo().IsEstablished {
		p.delivery.lastWrite = time.Now()
	}
	p.queueStep = func() { s.peer.edge.steps.requestStep(&p.stepper) }
	p.writer.Limiter = s.peer.edge.limiter
	p.writer.Request = overload.Request{Customer: s.peer.customer, Kind: overload.KindPausable, Notify: func(overload.Verdict) { p.queueStep() }}
	stopWatchingPeer, startEnding := func() bool { return false }, s.peer.workers.reserveTask()
	p.step = func() bool {
		isEnded, err := p.advanceConnection()
		if isEnded {
			p.writer.Close()
			p.endConfirmation()
			p.queueFIN()
			startEnding(func() {
				stopWatchingPeer()
				p.setDeadline(time.Time{})
				p.delivery.stopDelivery()
				p.endWithReset(err)
			})
		}
		return !isEnded
	}
	p.requestCount.Store(1) // No step precedes the registrations.
	p.startConfirmation()
	stopWatchingPeer = context.AfterFunc(s.peer.ctx, p.requestStep)
	if s.isProvisional {
		s.peer.workers.startTask(func() {
			waitForSignal(s.peer.ctx, s.peer.claimed)
			p.requestStep()
		})
	}
	s.conn.SetObserver(p.requestStep)
	p.runSteps()
}

// advanceConnection is one step. It ends without an error once everything that will ever be readable was delivered.
func (p *pump) advanceConnection() (isEnded bool, err error) {
	if p.peer.ctx.Err() != nil {
		return true, context.Cause(p.peer.ctx)
	}
	status, changed := p.attachment.GetStatus()
	if errors.Is(status.Err, shard.ErrFenced) {
		return true, status.Err
	}
	p.attachment.AfterChange(changed, p.queueStep)
	if point := (commitPoint{status.Saved, status.Credit, status.IsFINSaved}); point != p.committed {
		p.committed = point
		p.conn.Commit(status.Saved, status.IsFINSaved, status.Credit)
	}
	if status.ReadDeadlines != p.readDeadlines && !status.IsReadCut { // The status of a cut stream has no deadline.
		p.setReadDeadlines(status.ReadDeadlines)
	}
	state := p.conn.PeekState()
	if p.confirmInTurn() {
		if p.admitBytes(&status) {
			p.saveBytes(&status)
		}
		p.saveFIN(&status)
		p.saveLogin()
	}
	p.leaveQueueIfAccepted(&status, state)
	if state.Acked != p.reported.Acked || state.IsFINAcked != p.reported.IsFINAcked {
		p.attachment.MarkDelivered(state.Acked, state.IsFINAcked)
		p.reported = state
	}
	if state.IsComplete || state.Err != nil || status.Err != nil {
		return true, errors.Join(state.Err, status.Err)
	}
	if p.isProvisional && p.peer.epoch.Load() != 0 {
		return true, errProvisional
	}
	trickleAt, err := p.advanceDelivery(&status)
	if err != nil {
		return true, err
	}
	now := time.Now()
	deadline, cause := p.cut.computeDeadline(now, &status, state)
	if !deadline.IsZero() && !now.Before(deadline) {
		return true, cause
	}
	if deadline.IsZero() || !trickleAt.IsZero() && trickleAt.Before(deadline) {
		deadline = trickleAt
	}
	p.setDeadline(deadline)
	return false, nil
}

// setReadDeadlines has conn transmit no byte while its oldest unacknowledged one is overdue.
// The cluster clock has one mutex for all connections, so it is read only once the local clock shows the deadline.
func (p *pump) setReadDeadlines(marks custody.ReadDeadlines) {
	attachment, localTime, clusterTime := p.attachment, time.Now(), p.attachment.GetClusterTime()
	p.readDeadlines = marks
	p.conn.SetSendExpiry(func(offset uint64) bool {
		deadline := marks.FindDeadline(offset)
		return deadline != 0 && (clusterTime == 0 || time.Since(localTime) >= deadline.Sub(clusterTime)) && attachment.GetClusterTime() >= deadline
	})
}

// setDeadline schedules a step for deadline, or none if that is zero.
func (p *pump) setDeadline(deadline time.Time) {
	switch {
	case p.timer == nil && deadline.IsZero():
	case p.timer == nil:
		p.timer = time.AfterFunc(time.Until(deadline), p.requestStep)
	case deadline.IsZero():
		p.timer.Stop()
	default:
		p.timer.Reset(time.Until(deadline))
	}
}

// saveBytes passes the peer's bytes to custody. The TCP window limits them to the credit.
func (p *pump) saveBytes(status *shard.Status) {
	for !status.IsFINSaved && !p.isFINRead {
		offset, data, err := p.conn.TryRead()
		if p.finOffset, p.isFINRead = offset, errors.Is(err, io.EOF); data == nil && !p.isFINRead {
			return
		}
		if p.isPaced {
			p.isPaced = p.recordReply(offset, data)
		}
		if !p.isFINRead {
			p.cut.receivedEnd = offset + uint64(len(data))
			p.attachment.Write(offset, data)
		}
	}
}

// saveFIN passes the FIN of a peer that closes second only once its delivery progress is committed.
// The ACK of that FIN deletes its socket, so a successor could no longer ask how many bytes it has received.
func (p *pump) saveFIN(status *shard.Status) {
	if !p.isFINRead || p.isFINQueued {
		return
	}
	if state := p.conn.PeekState(); !state.IsFINAcked || status.Delivered >= state.Acked || status.IsReadCut {
		p.queueFIN()
	}
}

func (p *pump) queueFIN() {
	if p.isFINRead && !p.isFINQueued {
		p.isFINQueued = true
		p.attachment.CloseWrite(p.finOffset)
	}
}
