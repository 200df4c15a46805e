package edge

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

func (p *peer) getOrderClass(spec *custody.Spec) dialoffer.Class {
	if p.isPayload() {
		return dialoffer.BuildClass(spec)
	}
	return dialoffer.Class{}
}

func buildTarget(flow tcp.Flow) dialorder.Target {
	return dialorder.Target{Source: flow.Local.Addr(), Port: flow.Peer.Port()}
}

const retractionSlotCount = math.MaxInt32

// dialQueue has the streams of one dialoffer.Class that the peer has yet to accept.
type dialQueue struct {
	dialorder.Queue
	streams map[*dialorder.Dial]*stream
	// Each commit of a handshake holds one slot of commits, and a retraction holds retractionSlotCount, which is all of them.
	commits lifetime.SlotPool
}

// queuedDial is one stream's entry in a dialQueue.
type queuedDial struct {
	dialorder.Dial
	queue *dialQueue
	// isRecovered says that an earlier process committed the handshake, and isCompleting that Edge.completingCount counts it.
	isRecovered, isCompleting bool
	onLeave                   func()
}

func (p *peer) getDialQueue(class dialoffer.Class) *dialQueue {
	if p.dials[class] == nil {
		p.dials[class] = &dialQueue{streams: map[*dialorder.Dial]*stream{}, commits: lifetime.SlotPool{FreeCount: retractionSlotCount}}
	}
	return p.dials[class]
}

func (q *dialQueue) addStream(s *stream) *dialorder.Dial {
	s.order = &queuedDial{Dial: dialorder.Dial{Number: s.id.Number, Wake: s.queueStep}, queue: q}
	q.streams[&s.order.Dial] = s
	return &s.order.Dial
}

func (q *dialQueue) appendDial(s *stream) { q.AppendDial(q.addStream(s)) }

func (q *dialQueue) appendCommitted(s *stream, flow tcp.Flow) {
	q.AppendCommitted(q.addStream(s), buildTarget(flow))
	s.order.isRecovered = true
}

// leaveQueue lets later dials proceed without this stream's, if it has one.
func (s *stream) leaveQueue() {
	order := s.order
	if s.order = nil; order != nil && order.isCompleting {
		s.peer.edge.completingCount--
	}
	if order == nil || s.peer.IsEnded { // The queues end with their peer.
		return
	}
	order.queue.RemoveDial(&order.Dial)
	if delete(order.queue.streams, &order.Dial); order.onLeave != nil {
		order.onLeave()
	}
}

// countCompletion counts a dial that has sent its last ACK until it leaves its queue.
func (s *stream) countCompletion() {
	if !s.order.isCompleting {
		s.order.isCompleting = true
		s.peer.edge.completingCount++
	}
}

func (s *stream) recordAcceptance() {
	if s.order != nil {
		s.order.queue.RecordAcceptance(&s.order.Dial)
	}
}

// findAwaitedConn returns the earliest dial's connection if this dial must redial for it, or nil.
func (s *stream) findAwaitedConn() *tcp.Conn {
	if queue := s.order.queue; queue.MustRedial(&s.order.Dial) {
		return queue.streams[queue.GetFirstDial()].conn
	}
	return nil
}

func (q *dialQueue) recordHostAnswer(dial *dialorder.Dial, sentAt, now time.Time) {
	q.repeatHandshakes(q.RecordHostAnswer(dial, sentAt, now))
}

func (q *dialQueue) repeatHandshakes(dials []*dialorder.Dial) {
	for _, dial := range dials {
		if conn := q.streams[dial].conn; conn != nil {
			conn.RepeatHandshake()
		}
	}
}

// suspendSilentDials has each silent dial that awaits its answer attempt its suspension. Only a target's latest dial can succeed, so that goes first.
func (q *dialQueue) suspendSilentDials() {
	for _, dial := range slices.Backward(q.ListSilentDials()) {
		if s := q.streams[dial]; s.dialer != nil {
			s.dialer.maySuspend = true
			s.queueStep()
		}
	}
}
