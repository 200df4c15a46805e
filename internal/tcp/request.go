package tcp

import (
	"net/netip"
	"time"
)

const (
	maxRequests        = 16384
	maxRequestsPerPeer = 2048
	// A refusal is repeated at doubling delays between these, which covers the longest interval between the SYNs of Linux.
	minRefusalDelay, maxRefusalDelay = 500 * time.Millisecond, 32 * time.Second
)

// Request is a flow that has no connection. Further segments of the flow are
// dropped until Accept, Reset, Ignore or Stack.Rebuild resolves the request.
type Request struct {
	Flow Flow
	// Record is set for a SYN. The caller commits it before Accept.
	Record Record
	// OnRepeat, if set, is called for each further SYN of the flow until the request is resolved.
	OnRepeat func()

	stack *Stack
	// first is the segment that raised the request, without its data.
	first segment
	// synEchoDeadline is that of the connection. It is 0 for an imported SYN, whose age is unknown.
	synEchoDeadline time.Duration
	// rejectsCopies is set by RefuseOnce.
	rejectsCopies bool
}

// Accept sends the SYN-ACK, with a window of at most credit bytes.
func (r *Request) Accept(credit uint64) (*Conn, error) {
	defer r.Ignore()
	conn, err := r.stack.addConn(r.Record, Progress{Credit: credit}, false)
	if err == nil {
		conn.machine.synEchoDeadline = r.synEchoDeadline
		conn.runStep((*machine).probePeer)
	}
	return conn, err
}

// Reset answers with a RST, unless the request is already resolved.
func (r *Request) Reset() {
	if r.stack.resolveRequest(r) {
		r.stack.sendSegment(new(r.first.buildReset()))
	}
}

// Refuse is Reset for a SYN. The peer cannot confirm that RST, and may send its next
// SYN only a minute later, so the RST is repeated until the flow is used again.
func (r *Request) Refuse() { r.startRefusal(maxRefusalDelay) }

// RefuseOnce is Reset for a SYN whose peer repeats it soon. The copies that have crossed the RST get another, and raise no request.
func (r *Request) RefuseOnce() {
	r.rejectsCopies = true
	r.startRefusal(0)
}

func (r *Request) startRefusal(maxDelay time.Duration) {
	if !r.stack.resolveRequest(r) {
		return
	}
	r.stack.sendSegment(new(r.first.buildReset()))
	if len(r.stack.refusals) < maxRequests {
		r.stack.refusals[r.Flow] = r
		r.scheduleRefusal(minRefusalDelay, maxDelay)
	}
}

func (r *Request) scheduleRefusal(delay, maxDelay time.Duration) {
	r.stack.clock.NewTimer(func() {
		isCurrent := r.stack.refusals[r.Flow] == r
		if isCurrent && delay < maxDelay {
			r.scheduleRefusal(2*delay, maxDelay)
		} else if isCurrent {
			delete(r.stack.refusals, r.Flow)
		}
		if isCurrent && delay <= maxDelay {
			r.stack.sendSegment(new(r.first.buildReset()))
		}
	}).Reset(delay)
}

// Ignore resolves the request silently. The flow's next segment raises a new one.
func (r *Request) Ignore() {
	r.stack.resolveRequest(r)
}

// EncodeSYN returns the request's SYN as a packet, for ImportSYN of another Stack.
func (r *Request) EncodeSYN() []byte { return r.first.encodePacket() }

// ImportSYN returns the request for a SYN of peer, instead of passing it to OnSYN. It returns
// nil if packet is anything else, or if its flow has a request or a connection.
func (s *Stack) ImportSYN(peer netip.Addr, packet []byte) *Request {
	var syn segment
	if !syn.parsePacket(packet, true) || !syn.hasFlag(flagSYN) || syn.hasFlag(flagACK|flagRST) || syn.source.Addr() != peer {
		s.malformedPackets++
		return nil
	}
	request := s.addRequest(&syn)
	if request != nil {
		request.Record = s.newRecord(request.Flow).applySYN(&syn)
	}
	return request
}

// raiseRequest reports a segment that has no connection.
func (s *Stack) raiseRequest(inbound *segment) {
	if inbound.hasFlag(flagRST) || !inbound.hasFlag(flagSYN|flagACK) {
		s.rejectedSegments++
		return
	}
	if s.isRefusedSYN(inbound) {
		s.sendSegment(new(inbound.buildReset()))
		return
	}
	if pending := s.requests[inbound.getInboundFlow()]; pending != nil && pending.OnRepeat != nil && !inbound.hasFlag(flagACK) {
		pending.OnRepeat()
	}
	request := s.addRequest(inbound)
	switch {
	case request == nil:
	case inbound.hasFlag(flagACK):
		s.handlers.OnUnknownFlow(request)
	default:
		request.Record, request.synEchoDeadline = s.newRecord(request.Flow).applySYN(inbound), s.clock.Now()+maxSYNEchoDelay
		s.handlers.OnSYN(request)
	}
}

func (s *Stack) isRefusedSYN(inbound *segment) bool {
	refused := s.refusals[inbound.getInboundFlow()]
	return refused != nil && refused.rejectsCopies && !inbound.hasFlag(flagACK) && inbound.sequence == refused.first.sequence
}

// addRequest returns nil if the flow has a request or a connection, or at a limit.
func (s *Stack) addRequest(inbound *segment) *Request {
	flow := inbound.getInboundFlow()
	if s.isClosed || s.requests[flow] != nil || s.conns.findConn(flow) != nil {
		return nil
	}
	if len(s.requests) >= maxRequests || s.requestCountByPeer[flow.Peer.Addr()] >= maxRequestsPerPeer {
		s.requestDrops++
		return nil
	}
	request := &Request{Flow: flow, stack: s, first: *inbound}
	request.first.data = nil
	s.requests[flow] = request
	delete(s.refusals, flow)
	s.requestCountByPeer[flow.Peer.Addr()]++
	return request
}

// resolveRequest returns false if request was already resolved.
func (s *Stack) resolveRequest(request *Request) bool {
	if s.requests[request.Flow] != request {
		return false
	}
	s.deleteRequest(request)
	return true
}

func (s *Stack) deleteRequest(request *Request) {
	delete(s.requests, request.Flow)
	peer := request.Flow.Peer.Addr()
	if s.requestCountByPeer[peer]--; s.requestCountByPeer[peer] == 0 {
		delete(s.requestCountByPeer, peer)
	}
}
