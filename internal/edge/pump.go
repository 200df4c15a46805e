package edge

import (
	"errors"
	"io"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/cuttimer"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// pump moves bytes and acknowledgements between an established connection and custody. It takes a step at each change of either.
type pump struct {
	*stream
	cut       cuttimer.Timer
	committed commitPoint
	reported  tcp.State
	// readDeadlines are those that conn enforces.
	readDeadlines custody.ReadDeadlines
	// finOffset is valid if isFINRead. isFINQueued says that custody has got that FIN.
	finOffset              uint64
	isFINRead, isFINQueued bool
	// isPaced says that the pacer needs the peer's next bytes.
	isPaced bool
	// isTentative says that the stream has yet to be confirmed. Until orderDeadline, unless that is zero, it is in peer.confirmations.
	isTentative   bool
	orderDeadline time.Time
	delivery      delivery
	// writer admits the peer's bytes. isPaused says that conn has a zero window because they are refused.
	writer   overload.Writer
	isPaused bool
	// reopenedUntil, unless zero, ends the wait for the bytes that a reopened window brings.
	reopenedUntil time.Time
}

// commitPoint holds the causes of a tcp.Conn.Commit.
type commitPoint struct {
	saved, credit uint64
	isFINSaved    bool
	// isStalled says that the shard does not commit. The peer then has a zero window.
	isStalled bool
}

func (s *stream) startPump() state {
	if s.ticket == nil && s.peer.isPayload() && !s.id.IsFromSpace() {
		s.adoptLogin()
	}
	p := &pump{stream: s, cut: cuttimer.New(s.peer.timing, s.peer.isPayload()), isPaced: s.ticket != nil}
	if p.delivery.offset = s.startOffset; !s.peer.isPayload() || !s.info.IsEstablished {
		p.delivery.lastWrite = s.now
	}
	s.dialer, s.pump = nil, p
	p.startAdmission()
	if p.startConfirmation(); s.isProvisional {
		s.peer.runAfterClaim(s.queueStep)
	}
	return p.runState
}

func (p *pump) runState() state {
	if isEnded, err := p.advanceConnection(); isEnded {
		return p.endWithReset(err)
	}
	return nil
}

// stopPump precedes the end of the connection.
func (p *pump) stopPump() {
	p.pump = nil
	p.writer.Close()
	p.leaveConfirmationOrder()
	p.queueFIN()
	p.stopDelivery()
}

// advanceConnection is one step. It ends without an error once everything that will ever be readable was delivered.
func (p *pump) advanceConnection() (isEnded bool, err error) {
	status := &p.status
	if errors.Is(status.Err, shard.ErrFenced) {
		return true, status.Err
	}
	if point := (commitPoint{status.Saved, p.computeWindowEnd(), status.IsFINSaved, status.IsStalled}); point != p.committed {
		if point.isStalled != p.committed.isStalled {
			p.setPaused(point.isStalled)
		}
		if point.saved > p.committed.saved {
			p.closeWindowIfThrottled()
		}
		p.committed = point
		p.conn.Commit(point.saved, point.isFINSaved, point.credit)
	}
	if status.ReadDeadlines != p.readDeadlines && !status.IsReadCut { // The status of a cut stream has no deadline.
		p.setReadDeadlines(status.ReadDeadlines)
	}
	state := p.conn.GetState()
	if p.confirmInTurn() {
		if p.admitBytes() {
			p.saveBytes()
		}
		p.saveFIN(state)
		p.saveLogin()
	}
	p.leaveQueueIfAccepted(state)
	if state.Acked != p.reported.Acked || state.IsFINAcked != p.reported.IsFINAcked {
		p.attachment.MarkDelivered(state.Acked, state.IsFINAcked)
		p.reported = state
	}
	if state.IsComplete || state.Err != nil || status.Err != nil {
		return true, errors.Join(state.Err, status.Err)
	}
	if p.isProvisional && p.peer.isClaimed() {
		return true, errProvisional
	}
	if err := p.advanceDelivery(); err != nil {
		return true, err
	}
	deadline, cause := p.cut.ComputeDeadline(p.now, status, state)
	return p.hasReached(deadline), cause
}

// setReadDeadlines has conn transmit no byte while its oldest unacknowledged one is overdue.
// The cluster clock has one mutex for all loops, so it is read only once the loop's clock shows the deadline.
func (p *pump) setReadDeadlines(marks custody.ReadDeadlines) {
	attachment, clock := p.attachment, p.peer.Loop
	localTime, clusterTime := clock.Now(), attachment.GetClusterTime()
	p.readDeadlines = marks
	p.conn.SetSendExpiry(func(offset uint64) bool {
		deadline := marks.FindDeadline(offset)
		return deadline != 0 && (clusterTime == 0 || clock.Now()-localTime >= deadline.Sub(clusterTime)) && attachment.GetClusterTime() >= deadline
	})
}

// saveBytes passes the peer's bytes to custody. admitBytes limits them to the credit.
func (p *pump) saveBytes() {
	for !p.status.IsFINSaved && !p.isFINRead {
		offset, data, err := p.conn.Read()
		if p.finOffset, p.isFINRead = offset, errors.Is(err, io.EOF); data == nil && !p.isFINRead {
			return
		}
		if p.isPaced {
			p.isPaced = p.recordReply(offset, data)
		}
		if !p.isFINRead {
			p.cut.ReceivedEnd = offset + uint64(len(data))
			p.attachment.Write(offset, data)
			p.conn.FreeData(data)
		}
	}
}

// saveFIN passes the FIN of a peer that closes second only once its delivery progress is committed.
// The ACK of that FIN deletes its socket, so a successor could no longer ask how many bytes it has received.
func (p *pump) saveFIN(state tcp.State) {
	if !state.IsFINAcked || p.status.Delivered >= state.Acked || p.status.IsReadCut {
		p.queueFIN()
	}
}

func (p *pump) queueFIN() {
	if p.isFINRead && !p.isFINQueued {
		p.isFINQueued = true
		p.attachment.CloseWrite(p.finOffset)
	}
}
