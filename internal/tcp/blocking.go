package tcp

import (
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// BlockingStack is a Stack for goroutines: it runs in real time under one mutex, and has no goroutine of its own.
// It and its connections are safe for concurrent use, except that a connection has one writer.
type BlockingStack struct {
	mutex     sync.Mutex
	stack     *Stack
	startedAt time.Time
	onOpen    func(Flow, *BlockingConn)
	// deferred has the calls of handlers that follow the unlocking of mutex.
	deferred []func()
}

// BlockingHandlers are called without the mutex, and must not block.
type BlockingHandlers struct {
	// OnSYN and OnUnknownFlow are as in Handlers.
	OnSYN, OnUnknownFlow func(BlockingRequest)
	// OnOpen, if set, gets each accepted connection once its peer has answered.
	OnOpen func(Flow, *BlockingConn)
}

// NewBlocking returns a stack without connections. config.Output is called with the mutex held.
func NewBlocking(config Config, handlers BlockingHandlers) (s *BlockingStack, err error) {
	s = &BlockingStack{startedAt: time.Now(), onOpen: handlers.OnOpen}
	deferTo := func(handle func(BlockingRequest)) func(*Request) {
		return func(request *Request) {
			s.deferred = append(s.deferred, func() { handle(BlockingRequest{request.Flow, request, s}) })
		}
	}
	s.stack, err = New(config, blockingClock{s}, Handlers{OnSYN: deferTo(handlers.OnSYN), OnUnknownFlow: deferTo(handlers.OnUnknownFlow)})
	return s, err
}

func (s *BlockingStack) unlock() {
	deferred := s.deferred
	s.deferred = nil
	s.mutex.Unlock()
	for _, call := range deferred {
		call()
	}
}

func (s *BlockingStack) runLocked(call func()) {
	s.mutex.Lock()
	defer s.unlock()
	call()
}

// Input is Stack.Input.
func (s *BlockingStack) Input(packets [][]byte) { s.runLocked(func() { s.stack.Input(packets) }) }

// InputICMP is Stack.InputICMP.
func (s *BlockingStack) InputICMP(packet []byte) (isUsed bool) {
	s.runLocked(func() { isUsed = s.stack.InputICMP(packet) })
	return isUsed
}

// Close is Stack.Close.
func (s *BlockingStack) Close() { s.runLocked(s.stack.Close) }

// Connect is Stack.Dial with a new record. The caller continues with WaitForHandshake.
func (s *BlockingStack) Connect(flow Flow, credit uint64) (*BlockingConn, error) {
	return s.startConn(func() (*Conn, error) { return s.stack.Dial(s.stack.NewDialRecord(flow), credit) })
}

func (s *BlockingStack) startConn(start func() (*Conn, error)) (*BlockingConn, error) {
	s.mutex.Lock()
	defer s.unlock()
	conn, err := start()
	if err != nil {
		return nil, err
	}
	c := &BlockingConn{stack: s, conn: conn}
	conn.SetObserver(ObserverFunc(c.handleEvents))
	return c, nil
}

// BlockingRequest is a Request of a BlockingStack.
type BlockingRequest struct {
	Flow    Flow
	request *Request
	stack   *BlockingStack
}

// Accept is Request.Accept.
func (r BlockingRequest) Accept(credit uint64) (*BlockingConn, error) {
	return r.stack.startConn(func() (*Conn, error) { return r.request.Accept(credit) })
}

// Reset is Request.Reset.
func (r BlockingRequest) Reset() { r.stack.runLocked(r.request.Reset) }

// Ignore is Request.Ignore.
func (r BlockingRequest) Ignore() { r.stack.runLocked(r.request.Ignore) }

// blockingClock runs each timer's callback with the stack's mutex held.
type blockingClock struct{ stack *BlockingStack }

func (c blockingClock) Now() time.Duration { return time.Since(c.stack.startedAt) }

func (c blockingClock) NewTimer(callback func()) loop.Timer {
	t := &blockingTimer{clock: c, deadline: noDeadline}
	t.timer = time.AfterFunc(noDeadline, func() {
		c.stack.runLocked(func() {
			if c.Now() >= t.deadline { // Otherwise Stop or Reset came while this goroutine waited for the mutex.
				t.deadline = noDeadline
				callback()
			}
		})
	})
	return t
}

type blockingTimer struct {
	clock    blockingClock
	timer    *time.Timer
	deadline time.Duration
}

func (t *blockingTimer) Reset(delay time.Duration) {
	t.deadline = t.clock.Now() + delay
	t.timer.Reset(delay)
}

func (t *blockingTimer) Stop() {
	t.deadline = noDeadline
	t.timer.Stop()
}

func (t *blockingTimer) IsArmed() bool { return t.deadline != noDeadline }
