// Package lifetime ties the timers, retries and waits for a slot of an object on a loop to the end of that object.
package lifetime

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// Scope ends the delayed work of an edge, a peer or a takeover.
type Scope struct {
	Loop    loop.Loop
	IsEnded bool
	onEnd   []func()
}

// RunAtEnd registers callback for EndLifetime.
func (s *Scope) RunAtEnd(callback func()) { s.onEnd = append(s.onEnd, callback) }

// RunAfter calls callback after delay, unless the lifetime has ended by then.
func (s *Scope) RunAfter(delay time.Duration, callback func()) {
	s.Loop.NewTimer(func() {
		if !s.IsEnded {
			callback()
		}
	}).Reset(delay)
}

// RepeatUntilSuccess calls attempt again, after interval, while that reports an error.
func (s *Scope) RepeatUntilSuccess(interval time.Duration, attempt func(done func(error))) {
	attempt(func(err error) {
		if err != nil {
			s.RunAfter(interval, func() { s.RepeatUntilSuccess(interval, attempt) })
		}
	})
}

// EndLifetime accepts a nil receiver, and repeated calls.
func (s *Scope) EndLifetime() {
	if s != nil {
		s.IsEnded = true
		RunCallbacks(&s.onEnd)
	}
}

// Post calls callback on the loop, unless the lifetime has ended by then. Any goroutine may call it.
func (s *Scope) Post(callback func()) {
	s.Loop.Post(func() {
		if !s.IsEnded {
			callback()
		}
	})
}

// StartTicker calls callback every interval, until the lifetime ends.
func (s *Scope) StartTicker(interval time.Duration, callback func()) loop.Timer {
	ticker := loop.StartTicker(s.Loop, interval, callback)
	s.RunAtEnd(ticker.Stop)
	return ticker
}

// RunCallbacks empties a list, and calls what it held.
func RunCallbacks(list *[]func()) {
	callbacks := *list
	*list = nil
	for _, callback := range callbacks {
		callback()
	}
}
