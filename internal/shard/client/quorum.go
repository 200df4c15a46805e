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
	// A leader that is heard but does not answer for this long cannot hear this gateway, or has no working disk.
	SlowLeaderTimeout = 30 * time.Second
)

// quorumTimer decides when new traffic is refused for lack of a quorum. A slow
// commit is no reason: it is likely to succeed, which would make the refusal untrue.
// That includes a new leader's first commit, which waits for a lagging follower.
type quorumTimer struct {
	host  *Host
	timer loop.Timer
	// ledAt is the latest poll that found a leader, or the time of the first poll.
	startedAt, ledAt time.Duration
	// isRunning can be false while timer is armed, which saves two timer operations for each write.
	isRunning bool
}

func (h *Host) newQuorumTimer(spacecraft fleet.SpacecraftID, onLoss func()) *quorumTimer {
	t := &quorumTimer{host: h}
	t.timer = h.config.Loop.NewTimer(func() {
		switch now := h.config.Loop.Now(); {
		case !t.isRunning:
		case now < t.ledAt:
			t.timer.Reset(t.ledAt - now)
		case h.router.HasLeader(h.FindShard(spacecraft)) && now-t.startedAt <= SlowLeaderTimeout-leaderlessTimeout:
			t.ledAt = now
			t.timer.Reset(quorumPollInterval)
		case now-t.ledAt < leaderlessTimeout:
			t.timer.Reset(quorumPollInterval)
		default:
			t.isRunning = false
			onLoss()
		}
	})
	return t
}

// start does nothing if the timer is running, or if calls have no timeout.
func (t *quorumTimer) start() {
	if !t.isRunning && t.host.getCallOptions().Timeout > 0 {
		t.startedAt, t.isRunning = t.host.config.Loop.Now(), true
		t.ledAt = t.startedAt + callTimeout - leaderlessTimeout
		loop.ArmTimer(t.timer, callTimeout-leaderlessTimeout)
	}
}

// pause is stop for a timer that is likely to start again.
func (t *quorumTimer) pause() { t.isRunning = false }

func (t *quorumTimer) stop() {
	t.pause()
	t.timer.Stop()
}
