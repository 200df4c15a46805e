package edge

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// orderClass is a set of one peer's streams that are connected in order. A device has one class.
type orderClass struct {
	engineer fleet.EngineerID
	priority fleet.Priority
}

func buildOrderClass(spec *custody.Spec) orderClass { return orderClass{spec.Engineer, spec.Priority} }

func (p *peer) getOrderClass(spec *custody.Spec) orderClass {
	if p.isPayload() {
		return buildOrderClass(spec)
	}
	return orderClass{}
}

func (p *peer) getDialQueue(class orderClass) *dialQueue {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.dials[class] == nil {
		p.dials[class] = &dialQueue{
			commits: semaphore.NewWeighted(retractionWeight), conns: map[*dialorder.Dial]*tcp.Conn{}, interrupts: map[*dialorder.Dial]context.CancelFunc{},
		}
	}
	return p.dials[class]
}

func (p *peer) findSilentTargets(class orderClass) map[dialorder.Target]bool {
	q := p.getDialQueue(class)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.order.FindSilentTargets()
}

const retractionWeight = math.MaxInt32

// dialQueue lets the goroutines of one orderClass share a dialorder.Queue.
type dialQueue struct {
	// Each commit of a handshake holds 1 of commits, and a retraction holds retractionWeight, which is all of it.
	commits *semaphore.Weighted

	mutex sync.Mutex
	order dialorder.Queue
	conns map[*dialorder.Dial]*tcp.Conn
	// interrupts end each dial's latest wait for a SYN-ACK.
	interrupts map[*dialorder.Dial]context.CancelFunc
}

// queuedDial is one stream's entry in a dialQueue.
type queuedDial struct {
	*dialQueue
	dial *dialorder.Dial
	// changed receives when the dial may be able to advance.
	changed chan struct{}
	// isRecovered says that an earlier process committed the handshake.
	isRecovered bool
	onLeave     func()
	// completingCount, if not nil, counts this dial.
	completingCount *atomic.Int64
}

func buildTarget(flow tcp.Flow) dialorder.Target {
	return dialorder.Target{Source: flow.Local.Addr(), Port: flow.Peer.Port()}
}

func (q *dialQueue) newDial(id fleet.StreamID) *queuedDial {
	changed := make(chan struct{}, 1)
	return &queuedDial{dialQueue: q, changed: changed, dial: &dialorder.Dial{Number: id.Number, Wake: func() { sendSignal(changed) }}}
}

func (q *dialQueue) appendDial(id fleet.StreamID) *queuedDial {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.newDial(id)
	q.order.AppendDial(d.dial)
	return d
}

func (q *dialQueue) appendCommitted(id fleet.StreamID, flow tcp.Flow) *queuedDial {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.newDial(id)
	d.isRecovered = true
	q.order.AppendCommitted(d.dial, buildTarget(flow))
	return d
}

// leaveQueue lets later dials proceed without this one. It accepts a nil receiver, and repeated calls.
func (d *queuedDial) leaveQueue() {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.order.RemoveDial(d.dial); d.completingCount != nil {
		d.completingCount.Add(-1)
		d.completingCount = nil
	}
	delete(d.interrupts, d.dial)
	if delete(d.conns, d.dial); d.onLeave != nil {
		d.onLeave()
	}
}

// setConn names the connection that sends the dial's probes.
func (d *queuedDial) setConn(conn *tcp.Conn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.conns[d.dial] = conn
}

func (d *queuedDial) setInterrupt(interrupt context.CancelFunc) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.interrupts[d.dial] = interrupt
}

// interruptSilentDials has each silent dial that waits for a SYN-ACK attempt its suspension.
func (q *dialQueue) interruptSilentDials() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for dial, interrupt := range q.interrupts {
		if dial.IsSilent() {
			interrupt()
		}
	}
}

// findAwaitedConn returns the earliest dial's connection if this dial must redial for it, or nil.
func (d *queuedDial) findAwaitedConn() *tcp.Conn {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.order.MustRedial(d.dial) {
		return nil
	}
	return d.conns[d.order.GetFirstDial()]
}

// waitUntil returns false if ctx ends before mayAdvance returns true.
func (d *queuedDial) waitUntil(ctx context.Context, mayAdvance func() bool) bool {
	for !mayAdvance() {
		if !waitForSignal(ctx, d.changed) {
			return false
		}
	}
	return ctx.Err() == nil
}

func (d *queuedDial) maySendSYN() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.MaySendSYN(d.dial)
}

func (d *queuedDial) recordSYN(flow tcp.Flow, sentAfter time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.order.RecordSYN(d.dial, buildTarget(flow), sentAfter)
}

func (d *queuedDial) recordAnswer() {
	d.sendProbes(func() []*dialorder.Dial { return d.order.RecordAnswer(d.dial, time.Now()) })
}

// recordAcceptance accepts a nil receiver.
func (d *queuedDial) recordAcceptance() {
	if d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.order.RecordAcceptance(d.dial)
	}
}

func (d *queuedDial) recordHostAnswer(sentAt time.Time) {
	d.sendProbes(func() []*dialorder.Dial { return d.order.RecordHostAnswer(d.dial, sentAt, time.Now()) })
}

func (d *queuedDial) needsHostProbe() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.NeedsHostProbe(d.dial)
}

// sendProbes repeats the handshakes that listDials returns under the mutex.
func (d *queuedDial) sendProbes(listDials func() []*dialorder.Dial) {
	var conns []*tcp.Conn
	d.mutex.Lock()
	for _, earlier := range listDials() {
		if conn := d.conns[earlier]; conn != nil { // A rebuild without one is about to send its first probe.
			conns = append(conns, conn)
		}
	}
	d.mutex.Unlock()
	for _, conn := range conns {
		conn.RepeatHandshake()
	}
}

func (d *queuedDial) mustRedial() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.MustRedial(d.dial)
}

func (d *queuedDial) recordRefusal() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.order.RecordRefusal(d.dial)
}

func (d *queuedDial) mayCommit() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.MayCommit(d.dial)
}

func (d *queuedDial) startCommit() (after uint64, isStarted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.StartCommit(d.dial)
}

func (d *queuedDial) finishCommit(isCommitted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.order.FinishCommit(d.dial, isCommitted)
}

func (d *queuedDial) allowRetraction() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dial.AllowRetraction()
}

func (d *queuedDial) retractCommits() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.RetractCommits(d.dial)
}

func (d *queuedDial) isCommitted() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.dial.IsCommitted()
}

func (d *queuedDial) startCompletion() (isStarted bool) {
	return d.startCompletionIf(func() bool { return true })
}

// startCompletionIf calls mayStart only in the dial's turn.
func (d *queuedDial) startCompletionIf(mayStart func() bool) (isStarted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.order.MayComplete(d.dial) && mayStart() && d.order.StartCompletion(d.dial, time.Now())
}
