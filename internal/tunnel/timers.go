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

func (p *peer) startTimer(since *time.Time) {
	if since.IsZero() {
		*since = time.Now()
	}
	if !p.isTickScheduled {
		p.isTickScheduled = true
		time.AfterFunc(peerTickInterval-rand.N(maxTickJitter), p.runTick)
	}
}

func (p *peer) runTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRemoved || p.local.isClosed() {
		return
	}
	p.isTickScheduled = false
	hasExpired := func(since *time.Time, timeout time.Duration) bool {
		if since.IsZero() {
			return false
		}
		if time.Since(*since) < timeout {
			p.startTimer(since)
			return false
		}
		*since = time.Time{}
		return true
	}
	if hasExpired(&p.unacknowledgedSince, device.KeepaliveTimeout) && p.current.isUsable(time.Now()) {
		p.sendEncrypted(nil)
	}
	if hasExpired(&p.unansweredSince, device.KeepaliveTimeout+device.RekeyTimeout) {
		p.requestSession()
	}
	switch {
	case !hasExpired(&p.initiatedAt, device.RekeyTimeout):
	case time.Now().Before(p.retryUntil):
		p.sendInitiation(netip.AddrPort{})
	default:
		p.sentInitiations = nil
		p.dropPending()
	}
}

func (p *peer) scheduleErasure() {
	if p.erasureTimer != nil {
		p.erasureTimer.Stop()
	}
	p.erasureTimer = time.AfterFunc(keyErasureTime, p.eraseExpiredSessions)
}

func (p *peer) eraseExpiredSessions() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); !p.current.isUsable(now) && !p.next.isUsable(now) {
		p.previous, p.current, p.next = nil, nil, nil
		p.freeUnusedIndexes()
	}
}
