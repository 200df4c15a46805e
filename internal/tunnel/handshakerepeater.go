package tunnel

import (
	"sync"
	"time"
)

const (
	// The delay before an initiation is repeated doubles from the first to the last. WireGuard's own is 5 s.
	firstInitiationDelay = 500 * time.Millisecond
	lastInitiationDelay  = 2 * time.Second
)

// handshakeRepeater repeats the latest handshake that a client started. It is safe for concurrent use.
type handshakeRepeater struct {
	mutex sync.Mutex
	timer *time.Timer
}

func (r *handshakeRepeater) startHandshake(sendInitiation func(), isFinished func() bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sendInitiation()
	var timer *time.Timer
	delay := firstInitiationDelay
	timer = time.AfterFunc(delay, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.timer != timer || isFinished() {
			return
		}
		sendInitiation()
		if delay *= 2; delay <= lastInitiationDelay {
			timer.Reset(delay)
		}
	})
	r.timer = timer
}
