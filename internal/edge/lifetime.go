package edge

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// lifetime ends the delayed work of an edge, a peer or a takeover.
type lifetime struct {
	loop    loop.Loop
	isEnded bool
	onEnd   []func()
}

// runAfter calls callback after delay, unless the lifetime has ended by then.
func (l *lifetime) runAfter(delay time.Duration, callback func()) {
	l.loop.NewTimer(func() {
		if !l.isEnded {
			callback()
		}
	}).Reset(delay)
}

// repeatUntilSuccess calls attempt again, after interval, while that reports an error.
func (l *lifetime) repeatUntilSuccess(interval time.Duration, attempt func(done func(error))) {
	attempt(func(err error) {
		if err != nil {
			l.runAfter(interval, func() { l.repeatUntilSuccess(interval, attempt) })
		}
	})
}

// endLifetime accepts a nil receiver, and repeated calls.
func (l *lifetime) endLifetime() {
	if l != nil {
		l.isEnded = true
		runCallbacks(&l.onEnd)
	}
}

// post calls callback on the loop, unless the lifetime has ended by then. Any goroutine may call it.
func (l *lifetime) post(callback func()) {
	l.loop.Post(func() {
		if !l.isEnded {
			callback()
		}
	})
}

// startTicker calls callback every interval, until the lifetime ends.
func (l *lifetime) startTicker(interval time.Duration, callback func()) loop.Timer {
	ticker := loop.StartTicker(l.loop, interval, callback)
	l.onEnd = append(l.onEnd, ticker.Stop)
	return ticker
}

// runCallbacks empties a list, and calls what it held.
func runCallbacks(list *[]func()) {
	callbacks := *list
	*list = nil
	for _, callback := range callbacks {
		callback()
	}
}
