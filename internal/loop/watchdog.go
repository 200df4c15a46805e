package loop

import (
	"sync/atomic"
	"time"
)

const (
	// WatchdogInterval is the time between calls of Watchdog.CheckProgress.
	WatchdogInterval = 200 * time.Millisecond
	// StallTimeout is the time without a returned callback after which a loop is stalled.
	StallTimeout = 3 * time.Second
)

// Watchdog detects a callback that does not return. It counts callbacks, so a loop with
// a long backlog is not stalled, and checks instead of time, so a paused process is not either.
type Watchdog struct {
	target         Loop
	callbackCount  uint64
	idleCheckCount atomic.Int64
}

// NewWatchdog returns a watchdog of target.
func NewWatchdog(target Loop) *Watchdog { return &Watchdog{target: target} }

// CheckProgress must run on another loop. It reports whether the result of IsStalled has changed.
func (w *Watchdog) CheckProgress() (hasChanged bool) {
	wasStalled := w.IsStalled()
	if count := w.target.CountCallbacks(); count != w.callbackCount {
		w.callbackCount = count
		w.idleCheckCount.Store(0)
	} else if w.idleCheckCount.Add(1) == 1 {
		w.target.Post(func() {}) // An idle loop then makes progress.
	}
	return w.IsStalled() != wasStalled
}

// IsStalled may be called from any goroutine.
func (w *Watchdog) IsStalled() bool { return w.GetStallTime() >= StallTimeout }

// GetStallTime returns for how long the checks have seen no progress. It may be called from any goroutine.
func (w *Watchdog) GetStallTime() time.Duration {
	return time.Duration(w.idleCheckCount.Load()) * WatchdogInterval
}
