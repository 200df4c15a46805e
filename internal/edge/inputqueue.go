package edge

import (
	"bytes"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file sheds the TCP load of a gateway whose socket readers fall behind. A socket's queue is one FIFO for all customers, whose overflow
// no one can answer. So the readers then only move segments here. Customers take equal turns, and a flow's turn handles all of its segments
// with one write and one ACK. A flow that has waited for pauseDelay gets a zero window and a refused event.

const (
	pauseDelay = 2 * time.Second
	// Zero windows are sent at this interval, so that they share system calls and events.
	pauseInterval = time.Second
	// A customer may queue twice as much as maxInputBytes has free. Each segment is charged segmentOverheadBytes more.
	maxInputBytes        = 32 << 20
	segmentOverheadBytes = 64
	// A turn ends with the flow that reaches turnSegmentCount.
	turnSegmentCount    = 64
	maxInputWorkerCount = 4
)

type inputKey struct {
	peer                        *peer
	destination                 netip.Addr
	sourcePort, destinationPort uint16
}

type inputFlow struct {
	inputKey
	queuedAt time.Time
	segments [][]byte
	// lastData is the latest segment with bytes, or nil.
	lastData []byte
}

type customerInput struct {
	id fleet.CustomerID
	// flows are in the order of their first segments. The first pausedCount have had their zero window.
	flows                  []*inputFlow
	pausedCount, byteCount int
}

// inputQueue holds the segments of some devices. It is safe for concurrent use.
type inputQueue struct {
	isReady chan struct{}

	mutex sync.Mutex
	// customers are in the order of their turns.
	customers []*customerInput
	flows     map[inputKey]*inputFlow
	byteCount int
}

func newInputQueue() *inputQueue {
	return &inputQueue{isReady: make(chan struct{}, 1), flows: map[inputKey]*inputFlow{}}
}

// addSegment copies a valid TCP packet, unless it repeats a queued one. It reports false if the customer has no room.
func (q *inputQueue) addSegment(now time.Time, sender *peer, id fleet.CustomerID, packet header.IPv4) (hasRoom bool) {
	tcp := header.TCP(packet.Payload())
	key, cost := inputKey{sender, getDestination(packet), tcp.SourcePort(), tcp.DestinationPort()}, len(packet)+segmentOverheadBytes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.customers, func(other *customerInput) bool { return other.id == id })
	if index < 0 {
		index, q.customers = len(q.customers), append(q.customers, &customerInput{id: id})
	}
	customer, flow := q.customers[index], q.flows[key]
	if hasRoom = customer.byteCount+cost <= 2*(maxInputBytes-q.byteCount); !hasRoom || flow != nil && flow.hasCopy(tcp) {
		return hasRoom
	}
	if flow == nil {
		flow = &inputFlow{inputKey: key, queuedAt: now}
		q.flows[key], customer.flows = flow, append(customer.flows, flow)
		sender.queuedFlowCount.Add(1)
		sendSignal(q.isReady)
	}
	flow.segments = append(flow.segments, bytes.Clone(packet))
	if len(tcp) > int(tcp.DataOffset()) {
		flow.lastData = flow.segments[len(flow.segments)-1]
	}
	customer.byteCount, q.byteCount = customer.byteCount+cost, q.byteCount+cost
	return true
}

// hasCopy reports whether tcp is a retransmission of the flow's first or last queued segment with bytes, which is what a sender's timers repeat.
func (f *inputFlow) hasCopy(tcp header.TCP) bool {
	return len(tcp) > int(tcp.DataOffset()) && f.lastData != nil && slices.ContainsFunc([][]byte{f.segments[0], f.lastData}, func(packet []byte) bool {
		other := header.TCP(header.IPv4(packet).Payload())
		return len(other) == len(tcp) && other.DataOffset() == tcp.DataOffset() && other.Flags() == tcp.Flags() &&
			other.SequenceNumber() == tcp.SequenceNumber() && other.AckNumber() == tcp.AckNumber() && other.WindowSize() == tcp.WindowSize()
	})
}

// takeTurn removes the next customer's oldest flows.
func (q *inputQueue) takeTurn() (flows []*inputFlow) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(flows) == 0 && len(q.customers) > 0 {
		customer := q.customers[0]
		for count := 0; count < turnSegmentCount && len(customer.flows) > 0; {
			flow := customer.flows[0]
			customer.flows[0], customer.flows, customer.pausedCount = nil, customer.flows[1:], max(customer.pausedCount-1, 0)
			delete(q.flows, flow.inputKey)
			for _, packet := range flow.segments {
				customer.byteCount -= len(packet) + segmentOverheadBytes
				q.byteCount -= len(packet) + segmentOverheadBytes
			}
			flows, count = append(flows, flow), count+len(flow.segments)
		}
		if q.customers = slices.Delete(q.customers, 0, 1); len(customer.flows) > 0 {
			q.customers = append(q.customers, customer)
		}
	}
	return flows
}

// takeOverdueSegments returns, by peer, a segment with bytes of each flow that has newly waited for pauseDelay.
func (q *inputQueue) takeOverdueSegments(now time.Time) map[*peer][][]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	overdue := map[*peer][][]byte{}
	for _, customer := range q.customers {
		for ; customer.pausedCount < len(customer.flows) && now.Sub(customer.flows[customer.pausedCount].queuedAt) >= pauseDelay; customer.pausedCount++ {
			if flow := customer.flows[customer.pausedCount]; flow.lastData != nil {
				overdue[flow.peer] = append(overdue[flow.peer], flow.lastData)
			}
		}
	}
	return overdue
}

// startInputQueues starts one worker for each queue. All segments of a device go through one, so that they keep their order.
func (g *gateway) startInputQueues() {
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), maxInputWorkerCount) {
		queue := newInputQueue()
		g.inputQueues = append(g.inputQueues, queue)
		g.workers.startTask(func() {
			for waitForSignal(g.ctx, queue.isReady) {
				g.drainInput(queue)
			}
		})
	}
}

// deferSegment implements netInterface.deferSegment.
func (g *gateway) deferSegment(sender *peer, packet header.IPv4) bool {
	if sender.queuedFlowCount.Load() == 0 && !g.config.Server.IsBacklogged() || len(packet.Payload()) < header.TCPMinimumSize {
		return false
	}
	if !g.inputQueues[sender.device%fleet.DeviceID(len(g.inputQueues))].addSegment(time.Now(), sender, g.findCustomer(sender), packet) {
		g.incrementCounter(droppedInputSegments)
	}
	return true
}

// findCustomer returns 0 for a device that has left the registry.
func (g *gateway) findCustomer(p *peer) fleet.CustomerID {
	registry := g.config.Registry()
	if device := registry.GetDevice(p.device); device != nil {
		if engineer := registry.GetEngineer(device.Engineer); engineer != nil {
			return engineer.Customer
		}
	}
	return 0
}

// drainInput returns once the queue is empty.
func (g *gateway) drainInput(queue *inputQueue) {
	pausedAt := time.Now()
	for flows := queue.takeTurn(); len(flows) > 0 && g.ctx.Err() == nil; flows = queue.takeTurn() {
		for _, flow := range flows {
			if flow.peer.ctx.Err() == nil {
				g.network.stack.Input(flow.segments)
			}
			flow.peer.queuedFlowCount.Add(-1)
		}
		if now := time.Now(); now.Sub(pausedAt) >= pauseInterval {
			pausedAt = now
			g.pauseOverdueFlows(queue, now)
		}
		runtime.Gosched() // Commits and ACKs go first, so that the backlog stays here, where it is answered.
	}
}

func (g *gateway) pauseOverdueFlows(queue *inputQueue, now time.Time) {
	for _, segments := range queue.takeOverdueSegments(now) {
		for _, flow := range g.network.stack.PauseSenders(segments) {
			g.incrementCounter(pausedConnections)
			g.service.ReportRefusal(shard.Refusal{DeviceAddress: flow.Peer, PayloadAddress: flow.Local, Reason: shard.ReasonOverloaded})
		}
	}
}
