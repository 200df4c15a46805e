package connect

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// An ACK removes a reply's bytes from custody. This file sends it only once the tool's socket has acknowledged them.

// The kernel signals no ACK, so the send queue is polled. The interval doubles between these limits.
const (
	minACKPollInterval = time.Millisecond
	maxACKPollInterval = 50 * time.Millisecond
)

// replyWriter writes remote's bytes to a tool, and passes the tool's ACKs on.
type replyWriter struct {
	*localConnection
	remote       *remoteConnection
	writtenBytes atomic.Int64
	// getState is getSocketState, and keepsQueueAfterClose is the constant of that name, except in tests.
	getState             func(*net.TCPConn) (isOpen bool, unackedBytes int, err error)
	keepsQueueAfterClose bool
	// isComplete says that remote's FIN follows writtenBytes, and isFINQueued that the send queue counts a FIN.
	isComplete, isFINQueued atomic.Bool
	changed                 chan struct{}
	// deliveryMutex keeps concurrent calls of forwardACK from lowering remote.deliveredBytes.
	deliveryMutex sync.Mutex
}

func newReplyWriter(socket *localConnection, remote *remoteConnection) *replyWriter {
	return &replyWriter{localConnection: socket, remote: remote, changed: make(chan struct{}, 1), getState: getSocketState, keepsQueueAfterClose: keepsQueueAfterClose}
}

func (w *replyWriter) Write(data []byte) (int, error) {
	defer w.signalChange()
	byteCount, err := w.localConnection.Write(data)
	w.writtenBytes.Add(int64(byteCount))
	return byteCount, err
}

func (w *replyWriter) CloseWrite() error {
	defer w.signalChange()
	// The FIN can close the socket between two polls, so the bytes before it must be counted first.
	for interval := minACKPollInterval; !w.keepsQueueAfterClose && w.forwardACK() == replyPending; interval = min(2*interval, maxACKPollInterval) {
		time.Sleep(interval)
	}
	err := w.localConnection.CloseWrite()
	w.isFINQueued.Store(err == nil)
	w.isComplete.Store(true)
	return err
}

// Read passes on the ACKs that came with the tool's bytes, FIN or RST, before the relay passes those on.
func (w *replyWriter) Read(buffer []byte) (int, error) {
	defer w.forwardACK()
	return w.localConnection.Read(buffer)
}

func (w *replyWriter) signalChange() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

type replyState int

const (
	replyIdle    replyState = iota // The tool has all written bytes.
	replyPending                   // The tool may yet acknowledge more.
	replyComplete
	replyRejected // The socket has closed with unacknowledged bytes.
)

// forwardACK reads the counters before the send queue, so a concurrent write can only lower the offset.
func (w *replyWriter) forwardACK() replyState {
	isComplete, isFINQueued, writtenBytes := w.isComplete.Load(), w.isFINQueued.Load(), w.writtenBytes.Load()
	isOpen, unackedBytes, err := w.getState(w.TCPConn)
	if err != nil {
		return replyRejected
	}
	if isFINQueued {
		unackedBytes = max(unackedBytes-1, 0)
	}
	w.deliveryMutex.Lock()
	deliveredBytes := max(w.remote.deliveredBytes.Load(), writtenBytes-int64(unackedBytes))
	w.remote.deliveredBytes.Store(deliveredBytes)
	w.deliveryMutex.Unlock()
	isAcked := deliveredBytes >= writtenBytes
	w.remote.AcknowledgeBytes(uint64(max(deliveredBytes-w.remote.insertedBytes.Load(), 0)), isComplete && isAcked)
	switch {
	case isAcked && isComplete:
		return replyComplete
	case isAcked:
		return replyIdle
	case isOpen:
		return replyPending
	default:
		return replyRejected
	}
}

// forwardACKs reports whether the tool got the whole reply. If the tool rejects it, it interrupts remote's Read.
func (w *replyWriter) forwardACKs(ctx context.Context) bool {
	for interval := minACKPollInterval; ; {
		var poll <-chan time.Time
		switch w.forwardACK() {
		case replyComplete:
			return true
		case replyRejected:
			_ = w.remote.SetReadDeadline(time.Now())
			return false
		case replyPending:
			poll = time.After(interval)
		case replyIdle:
		}
		select {
		case <-w.changed:
			interval = minACKPollInterval
		case <-poll:
			interval = min(2*interval, maxACKPollInterval)
		case <-ctx.Done():
			return false
		}
	}
}

// Abort also ends forwardACKs.
func (w *replyWriter) Abort() {
	defer w.signalChange()
	w.forwardACK()
	w.localConnection.Abort()
}

// waitUntilSent waits until the peer has acknowledged the send queue, which a RST would discard.
func waitUntilSent(socket *net.TCPConn, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if isOpen, unsentBytes, _ := getSocketState(socket); !isOpen || unsentBytes == 0 {
			return
		}
	}
}
