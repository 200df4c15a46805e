package edge

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"passvpn/internal/edge/tcpsplice"
)

// overtakeTimeout is how long an unanswered SYN holds up later connections once the peer has answered one of them.
const overtakeTimeout = time.Second

// dialQueue makes a peer accept connections in the order of their offers, while their commits
// overlap. A server accepts in the order of the handshakes' last ACKs, so those are ordered as
// well as the first SYNs. It then does not matter which repeated SYN a peer that was off gets first.
// A restart completes every committed handshake at once, so none is committed while an earlier one is unanswered or held.
type dialQueue struct {
	mutex sync.Mutex
	// These are closed once the latest dial has taken that step, or failed.
	lastSYN, lastCommit, lastACK <-chan struct{}
	// unanswered has, in order, the dials whose SYN is later than every answered one.
	unanswered []*dialOrder
}

// dialOrder is one dial's position in a dialQueue. Its methods accept a nil receiver.
type dialOrder struct {
	syn, commit, ack orderedStep
	conn             *tcpsplice.Conn
	hasResult        atomic.Bool
}

// orderedStep may run once previous is closed.
type orderedStep struct {
	previous    <-chan struct{}
	releaseNext func()
}

func appendStep(last *<-chan struct{}) orderedStep {
	done := make(chan struct{})
	step := orderedStep{previous: *last, releaseNext: sync.OnceFunc(func() { close(done) })}
	*last = done
	return step
}

// finishStep releases the next step once all earlier ones are done. It does not block.
func (s orderedStep) finishStep(ctx context.Context) {
	go func() {
		waitForSignal(ctx, s.previous)
		s.releaseNext()
	}()
}

func (q *dialQueue) appendDial() *dialOrder {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return &dialOrder{syn: appendStep(&q.lastSYN), commit: appendStep(&q.lastCommit), ack: appendStep(&q.lastACK)}
}

func (q *dialQueue) recordSYN(order *dialOrder, conn *tcpsplice.Conn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	order.conn, q.unanswered = conn, append(q.unanswered, order)
	order.syn.releaseNext()
}

// recordResult ends the wait for a SYN-ACK. An answer shows that the peer is on, so earlier SYNs are repeated at once.
func (q *dialQueue) recordResult(ctx context.Context, order *dialOrder, isAnswered bool) {
	order.hasResult.Store(true)
	var overtaken []*dialOrder
	q.mutex.Lock()
	if index := slices.Index(q.unanswered, order); index >= 0 {
		if isAnswered {
			overtaken = slices.Clone(q.unanswered[:index])
		}
		q.unanswered = slices.Delete(q.unanswered, index-len(overtaken), index+1)
	}
	q.mutex.Unlock()
	for _, earlier := range overtaken {
		earlier.conn.RepeatSYN()
		time.AfterFunc(overtakeTimeout, func() {
			if !earlier.hasResult.Load() {
				earlier.finishDial(ctx)
			}
		})
	}
}

// releaseNext lets later dials proceed without this one.
func (o *dialOrder) releaseNext() {
	if o != nil {
		o.syn.releaseNext()
		o.commit.releaseNext()
		o.ack.releaseNext()
	}
}

// finishDial lets later dials proceed once all earlier ones have.
func (o *dialOrder) finishDial(ctx context.Context) {
	if o != nil {
		o.syn.finishStep(ctx)
		o.commit.finishStep(ctx)
		o.ack.finishStep(ctx)
	}
}
