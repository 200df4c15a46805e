package client

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	quorumPollInterval = 250 * time.Millisecond
	// Under overload a leader is often unheard for a moment. Only leaderlessTimeout without one counts as a loss.
	leaderlessTimeout = 2 * time.Second
	// SlowLeaderTimeout is the longest that a sender waits for an answer, whatever keeps a known leader from committing.
	SlowLeaderTimeout = 8 * time.Second
)

// quorumTimer decides when a sender is told that its shard does not commit: after callTimeout without a leader, and otherwise after SlowLeaderTimeout.
type quorumTimer struct {
	host       *Host
	spacecraft fleet.SpacecraftID
	onLoss     func()
	// isDue, unless nil, postpones onLoss while it returns false.
	isDue func() bool
	// ledAt is the latest poll that found a leader, or the time of the first poll.
	startedAt, ledAt time.Duration
	// Until its first poll, a running timer is in its host's quorumTimers. pollTimer is nil before.
	previous, next *quorumTimer
	pollTimer      loop.Timer
}

// firstPollDelay is the time from the start of a quorumTimer until it first looks for a leader.
const firstPollDelay = callTimeout - leaderlessTimeout

// quorumTimers is a circular list in the order of start. Most timers stop within milliseconds, and so cost no timer of the loop.
type quorumTimers struct {
	sentinel quorumTimer
	timer    loop.Timer
}

func newQuorumTimers(target loop.Loop) *quorumTimers {
	l := &quorumTimers{}
	l.sentinel.previous, l.sentinel.next = &l.sentinel, &l.sentinel
	l.timer = target.NewTimer(func() {
		for count := 0; l.sentinel.next != &l.sentinel; count++ {
			first := l.sentinel.next
			if delay := first.ledAt - target.Now(); delay > 0 || count == loop.SliceLength {
				l.timer.Reset(delay)
				return
			}
			first.stop()
			first.pollTimer = target.NewTimer(first.pollLeader)
			first.pollLeader()
		}
	})
	return l
}

func (h *Host) newQuorumTimer(spacecraft fleet.SpacecraftID, onLoss func()) *quorumTimer {
	return &quorumTimer{host: h, spacecraft: spacecraft, onLoss: onLoss}
}

func (t *quorumTimer) pollLeader() {
	now := t.host.config.Loop.Now()
	if t.host.router.GetLeader(t.host.FindShard(t.spacecraft)) != "" && now-t.startedAt <= SlowLeaderTimeout-leaderlessTimeout {
		t.ledAt = now
	}
	if now-t.ledAt < leaderlessTimeout || t.isDue != nil && !t.isDue() {
		t.pollTimer.Reset(quorumPollInterval)
	} else {
		t.stop()
		t.onLoss()
	}
}

// start does nothing if the timer is running, or if calls have no timeout.
func (t *quorumTimer) start() {
	if t.next != nil || t.pollTimer != nil || t.host.getCallOptions().Timeout == 0 {
		return
	}
	list := t.host.quorumTimers
	t.startedAt = t.host.config.Loop.Now()
	t.ledAt, t.previous, t.next = t.startedAt+firstPollDelay, list.sentinel.previous, &list.sentinel
	t.previous.next, t.next.previous = t, t
	loop.ArmTimer(list.timer, firstPollDelay)
}

func (t *quorumTimer) stop() {
	if t.next != nil {
		t.previous.next, t.next.previous = t.next, t.previous
		t.previous, t.next = nil, nil
	}
	if t.pollTimer != nil {
		t.pollTimer.Stop()
		t.pollTimer = nil
	}
}
