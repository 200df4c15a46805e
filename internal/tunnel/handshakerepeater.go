package tunnel

import (
	"sync"
	"time"
)

const (
	// The delay before an initiation is repeated doubles from the first to the last. WireGuard's own is 5 s.
	firstInitiationDelay = 500 * time.Millisecond
	lastInitiationDelay  = 2 * time.Second
	// After unresponsiveTimeout, two initiations have gone unanswered.
	unresponsiveTimeout = 800 * time.Millisecond
)

// handshakeRepeater repeats the latest handshake that a client started. It is safe for concurrent use.
type handshakeRepeater struct {
	mutex      sync.Mutex
	timer      *time.Timer
	startedAt  time.Time
	isFinished func() bool
}

// getPendingDuration returns the age of the latest handshake, or 0 if that is finished.
func (r *handshakeRepeater) getPendingDuration() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished == nil || r.isFinished() {
		return 0
	}
	return time.Since(r.startedAt)
}

func (r *handshakeRepeater) startHandshake(sendInitiation func(), isFinished func() bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startedAt, r.isFinished = time.Now(), isFinished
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
