package tunnel

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.zx2c4.com/wireguard/device"
)

// This file has a peer's timers: section 6 of the WireGuard paper.

// maxTickJitter spreads the repeats of initiations that started together, as in a takeover (section 6.1).
const maxTickJitter = device.RekeyTimeoutJitterMaxMs * time.Millisecond

// The timeouts of peer.unacknowledgedSince and unansweredSince.
const keepaliveTimeout, answerTimeout = device.KeepaliveTimeout, device.KeepaliveTimeout + device.RekeyTimeout

// startTimer does nothing if the timer is running.
func (p *peer) startTimer(since *time.Time, now time.Time, timeout time.Duration) {
	if since.IsZero() {
		*since = now
		p.scheduleTick(now, timeout)
	}
}

// scheduleTick keeps an earlier tick, so a peer with steady traffic has one in each keepaliveTimeout.
func (p *peer) scheduleTick(now time.Time, delay time.Duration) {
	if deadline := now.Add(delay); p.tickDeadline.IsZero() || deadline.Before(p.tickDeadline) {
		p.tickDeadline = deadline
		p.local.ticks.scheduleTick(p, deadline.Add(rand.N(maxTickJitter)))
	}
}

func (p *peer) runTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRemoved || p.local.isClosed() {
		return
	}
	now := time.Now()
	p.tickDeadline = time.Time{}
	hasExpired := func(since *time.Time, timeout time.Duration) bool {
		if since.IsZero() {
			return false
		}
		if remaining := timeout - now.Sub(*since); remaining > 0 {
			p.scheduleTick(now, remaining)
			return false
		}
		*since = time.Time{}
		return true
	}
	if hasExpired(&p.unacknowledgedSince, keepaliveTimeout) && p.current.isUsable(now) {
		p.sendEncrypted(now, nil)
	}
	if hasExpired(&p.unansweredSince, answerTimeout) {
		p.requestSession()
	}
	if hasExpired(&p.keyedAt, keyErasureTime) {
		p.previous, p.current, p.next = nil, nil, nil
		p.freeUnusedIndexes()
	}
	switch {
	case !hasExpired(&p.initiatedAt, device.RekeyTimeout):
	case now.Before(p.retryUntil):
		p.sendInitiation(netip.AddrPort{})
	default:
		p.sentInitiations = nil
		p.dropPending()
	}
}

func (p *peer) scheduleErasure() {
	p.keyedAt = time.Time{}
	p.startTimer(&p.keyedAt, time.Now(), keyErasureTime)
}
