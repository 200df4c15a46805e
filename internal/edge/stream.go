package edge

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialpace"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// state is one state of a stream. It runs after each change, and returns the next state, or nil to wait for another change.
type state func() state

// stream joins a custody stream to a TCP connection. It is a state machine:
//
//	accept.go ---------------------------\
//	attach.go --> rebuild ----------------+--> pump.go --> reset.go --> ending.go
//	          \-> dial.go, acceptance.go -/
type stream struct {
	// queueStep uses the first cache line, and a step of a pump the fields through cancelRead.
	edge *Edge
	// While isCalling is set, no step runs.
	isQueued, isCalling, isEnded bool
	// isProvisional says that the attachment preceded the claim, so it fences no other gateway.
	isProvisional bool
	// isDenied ends the connection with shard.ErrForbidden.
	isDenied bool
	// dialer and pump are nil outside their states.
	pump   *pump
	dialer *dialer
	peer   *peer
	conn   *tcp.Conn
	// attachment and info are nil until the attachment is committed.
	attachment shard.EdgeAttachment
	info       *custody.StreamInfo
	id         fleet.StreamID

	state state
	// now and status are those at the start of the step.
	now    time.Time
	status shard.Status
	// wakeAt is the earliest time that the step has waited for. timer fires at timerDeadline. Both may be zero.
	wakeAt, timerDeadline time.Time

	// order is nil unless the peer has yet to accept the connection.
	order *queuedDial
	// login is nil unless the connection may be an SSH session with a payload.
	login *savedLogin
	// cancelRead is nil unless a read is in progress.
	cancelRead func()

	timer loop.Timer
	// callErr is the result of the latest call.
	callErr error
	// flow is zero until it is reserved.
	flow tcp.Flow
	// request, if not nil, is the SYN that conn will answer.
	request *tcp.Request
	// ticket is nil unless this edge dialled, or has rebuilt what may be an SSH login.
	ticket *dialpace.Ticket
	// firstBytes, if not empty, is the start of the stream, which has yet to be written to conn.
	firstBytes []byte
	// startOffset is the offset of the first byte that the pump writes to conn.
	startOffset uint64

	// stop is set once the connection is ending. resetting, if not nil, repeats its RST.
	stop        custody.Stop
	resetting   *tcp.Conn
	isDetaching bool
}

// setAttachment starts the state machine.
func (s *stream) setAttachment(attachment shard.EdgeAttachment, epoch uint64, first state) {
	s.attachment, s.info, s.state, s.isProvisional = attachment, attachment.GetInfo(), first, epoch == 0 && !s.peer.isPayload()
	s.isDenied = s.peer.edge.side.isDenied(s.info)
	attachment.SetObserver(s)
	s.queueStep()
}

// setConn accepts the result of a call that may have failed.
func (s *stream) setConn(conn *tcp.Conn, err error) error {
	if err == nil {
		s.conn = conn
		conn.SetObserver(s)
	}
	return err
}

// HandleStatusChange implements shard.StatusObserver.
func (s *stream) HandleStatusChange() { s.queueStep() }

// HandleEvents implements tcp.Observer.
func (s *stream) HandleEvents(changes tcp.Events) {
	if changes&tcp.EventWritable != 0 && s.pump != nil && s.pump.delivery.awaitsRoom {
		s.pump.delivery.awaitsRoom = false
	} else if changes == tcp.EventWritable {
		return
	}
	s.queueStep()
}

// queueStep has the current state run after the callback in progress. The changes of one turn so share a step.
func (s *stream) queueStep() {
	if !s.isQueued && !s.isEnded {
		s.isQueued = true
		s.edge.queueStream(s)
	}
}

func (s *stream) runStep() {
	if s.isQueued = false; s.isEnded || s.isCalling || s.state == nil {
		return
	}
	s.now, s.status, s.wakeAt = s.edge.getTime(), s.attachment.PeekStatus(), time.Time{}
	if s.isDenied && s.status.Err == nil {
		s.status.Err = shard.ErrForbidden
	}
	for !s.isEnded && !s.isCalling {
		next := s.endCutDial()
		if s.pump != nil { // The closure of its state would be one more cache miss.
			next = s.pump.runState()
		} else if next == nil {
			next = s.state()
		}
		if next == nil {
			break
		}
		s.state = next
	}
	if !s.isEnded {
		s.setTimer(s.wakeAt)
	}
}

// hasReached reports whether deadline has come. If not, it has another step run then. A zero deadline never comes.
func (s *stream) hasReached(deadline time.Time) bool {
	if deadline.After(s.now) && (s.wakeAt.IsZero() || deadline.Before(s.wakeAt)) {
		s.wakeAt = deadline
	}
	return !deadline.IsZero() && !deadline.After(s.now)
}

func (s *stream) setTimer(deadline time.Time) {
	if deadline.Equal(s.timerDeadline) {
		return
	}
	if s.timer == nil {
		s.timer = s.peer.Loop.NewTimer(func() {
			s.timerDeadline = time.Time{}
			s.queueStep()
		})
	}
	if s.timerDeadline = deadline; deadline.IsZero() {
		s.timer.Stop()
	} else {
		s.timer.Reset(deadline.Sub(s.now))
	}
}

// sleepFor returns a state that becomes next after delay.
func (s *stream) sleepFor(delay time.Duration, next state) state {
	deadline := s.now.Add(delay)
	return s.waitUntil(func() bool { return s.hasReached(deadline) }, next)
}

// waitUntil returns a state that becomes next once isMet returns true.
func (s *stream) waitUntil(isMet func() bool, next state) state {
	return func() state {
		if isMet() {
			return next
		}
		return nil
	}
}

// startCall returns next, which runs once done has been called, with its argument in s.callErr. Only the end of the peer interrupts a call.
func (s *stream) startCall(start func(done func(error)), next state) state {
	s.isCalling = true
	start(func(err error) {
		s.isCalling, s.callErr = false, err
		s.queueStep()
	})
	return next
}

// saveConnection returns a state that becomes next once request is committed, and otherwise ends the connection.
func (s *stream) saveConnection(request custody.Attach, next state) state {
	return s.startCall(func(done func(error)) { s.attachment.SaveConnection(request, done) }, func() state {
		if s.callErr != nil {
			return s.endConnection(s.callErr, nil)
		}
		return next
	})
}

// startRead passes the result of a read to done, and has a step run.
func (s *stream) startRead(offset, maxBufferedBytes uint64, done func([]byte, error)) {
	s.cancelRead = s.attachment.Read(offset, maxBufferedBytes, func(data []byte, err error) {
		s.cancelRead = nil
		done(data, err)
		s.queueStep()
	})
}

func (s *stream) stopRead() {
	if s.cancelRead != nil {
		s.cancelRead()
		s.cancelRead = nil
	}
}

// serveConnection starts moving bytes. If err is not nil, it is the reason why the connection could not be made.
func (s *stream) serveConnection(err error) state {
	if s.ignoreRequest(); err != nil {
		return s.endConnection(err, nil)
	}
	return s.startPump()
}

func (s *stream) ignoreRequest() {
	if s.request != nil {
		s.request.Ignore()
		s.request = nil
	}
}

// freeStream ends the state machine, and frees all that it holds, without a segment or a commit.
func (s *stream) freeStream() state {
	if s.isEnded {
		return nil
	}
	s.isEnded = true
	s.setTimer(time.Time{})
	s.ignoreRequest()
	s.stopRead()
	s.ticket.Close()
	s.dropConns()
	s.leaveQueue()
	if s.attachment != nil && !s.isDetaching {
		s.attachment.Close()
	}
	delete(s.peer.flows, s.flow)
	delete(s.peer.streams, s.id)
	return nil
}

func (s *stream) dropConns() {
	for _, conn := range [...]*tcp.Conn{s.conn, s.resetting} {
		if conn != nil {
			conn.Drop()
		}
	}
}
