package client

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/overload"
)

const (
	quorumPollInterval = 250 * time.Millisecond
	// Under overload a leader is often unheard for a moment. Only leaderlessTimeout without one counts as a loss.
	leaderlessTimeout = 2 * time.Second
	// While a majority of a shard's gateways is live, a sender waits electionTimeout for an election and its first commit.
	electionTimeout = 10 * time.Second
	// A leader that is heard but does not answer for SlowLeaderTimeout cannot hear this gateway, or has no quorum of working disks.
	SlowLeaderTimeout = 30 * time.Second
	// StallTimeout is the longest that a writer waits for an answer after its admission, whatever keeps its shard from committing.
	StallTimeout = 8*time.Second - overload.MaxWait
)

// quorumTimer decides when a sender is told that its shard does not commit: after callTimeout without a quorum, and otherwise after maxDelay.
// New traffic outlasts a slow commit, which is likely to succeed and would make its refusal untrue.
type quorumTimer struct {
	host       *Host
	spacecraft fleet.SpacecraftID
	maxDelay   time.Duration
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

func (h *Host) newQuorumTimer(spacecraft fleet.SpacecraftID, maxDelay time.Duration, onLoss func()) *quorumTimer {
	return &quorumTimer{host: h, spacecraft: spacecraft, maxDelay: maxDelay, onLoss: onLoss}
}

func (h *Host) hasLeader(spacecraft fleet.SpacecraftID) bool {
	return h.router.GetLeader(h.FindShard(spacecraft)) != ""
}

// hasLiveMajority reports whether this gateway and a majority of the gateways of the spacecraft's shard hear each other.
func (h *Host) hasLiveMajority(spacecraft fleet.SpacecraftID) bool {
	placement := h.GetRegistry().GetPlacement(h.FindShard(spacecraft))
	return placement != nil && placement.HasQuorum(h.router.ListTwoWayGateways())
}

func (t *quorumTimer) pollLeader() {
	now, timeout := t.host.config.Loop.Now(), leaderlessTimeout
	if t.host.hasLeader(t.spacecraft) {
		t.ledAt = now
	} else if t.host.hasLiveMajority(t.spacecraft) {
		timeout = electionTimeout - firstPollDelay
	}
	if now-t.ledAt < timeout && now-t.startedAt < t.maxDelay || t.isDue != nil && !t.isDue() {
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
