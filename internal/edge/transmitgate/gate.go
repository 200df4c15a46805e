// Package transmitgate decides when a gateway must not send to its devices, because another may have taken them over.
package transmitgate

import (
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
)

// Gate suspends transmission while this gateway may have lost devices without knowing it: after a pause, and without quorum.
// Any message from a former owner would make the client roam back to it. It is safe for concurrent use.
type Gate struct {
	readClock func() time.Duration
	timing    *timeouts.Timing
	// Times are those of GetTime. suspendedAt is 0 while ownership is verified.
	lastTick, suspendedAt atomic.Int64
	// pause is the latest that RecordTick has found, until TakePause.
	pause atomic.Int64
	// allowance is the argument of the latest RecordTick.
	allowance atomic.Int64
}

// DeviceState is a device's part of the Gate.
type DeviceState struct {
	// LastReceive is the time of the latest authenticated message, or 0.
	LastReceive atomic.Int64
	// VerifiedSuspension is the start of the latest suspension in which custody has confirmed the ownership.
	VerifiedSuspension atomic.Int64
}

// Start must precede all other calls.
func (g *Gate) Start(readClock func() time.Duration, timing *timeouts.Timing) {
	g.readClock, g.timing = readClock, timing
	g.lastTick.Store(g.GetTime())
}

// GetTime returns the clock's time in nanoseconds, but at least 1.
func (g *Gate) GetTime() int64 { return max(int64(g.readClock()), 1) }

// SuspendTransmission begins a new suspension.
func (g *Gate) SuspendTransmission() { g.suspendedAt.Store(g.GetTime()) }

// GetSuspension returns the start of the current suspension, or 0.
func (g *Gate) GetSuspension() int64 { return g.suspendedAt.Load() }

// EndSuspension ends the suspension that began at suspendedAt, but no later one.
func (g *Gate) EndSuspension(suspendedAt int64) { g.suspendedAt.CompareAndSwap(suspendedAt, 0) }

// IsOpen reports whether all devices may be answered.
func (g *Gate) IsOpen() bool { return g.isOpenAfter(0) }

// IsOpenToDevice reports whether a message may be sent to device during a suspension.
func (g *Gate) IsOpenToDevice(device *DeviceState, isUnsolicited bool) bool {
	return g.isOpenAfter(device.VerifiedSuspension.Load()) || !isUnsolicited && g.isOpenFor(device.LastReceive.Load())
}

// IsStalled reports whether a pause is in progress.
func (g *Gate) IsStalled() bool {
	return g.GetTime()-g.lastTick.Load() > int64(g.timing.StallTimeout)+g.allowance.Load()
}

// isOpenAfter reports whether a device whose ownership was verified during the suspension that began at suspendedAt may be answered.
func (g *Gate) isOpenAfter(suspendedAt int64) bool {
	return !g.IsStalled() && g.suspendedAt.Load() == suspendedAt
}

// isOpenFor reports whether a device that last sent at LastReceive may be answered during a suspension.
func (g *Gate) isOpenFor(lastReceive int64) bool {
	return !g.IsStalled() && lastReceive > g.suspendedAt.Load()+int64(g.timing.TakeoverTimeout) && g.GetTime()-lastReceive < int64(g.timing.RefusalTimeout)
}

// RecordTick suspends the gate if its caller has been paused since the last call. That must be the loop which tells the other gateways that this one is live.
// A short pause does not restart a suspension, which would then never end on a gateway that lacks CPU time.
// allowance is the additional silence that saturated gateways tolerate, and applies to the next pause.
func (g *Gate) RecordTick(allowance time.Duration) {
	now, previousAllowance := g.GetTime(), time.Duration(g.allowance.Load())
	if pause := time.Duration(now - g.lastTick.Load()); pause > g.timing.StallTimeout+previousAllowance {
		if pause > g.timing.MinTakeoverDelay || g.suspendedAt.Load() == 0 {
			g.SuspendTransmission()
		}
		g.pause.Store(int64(pause))
	}
	g.lastTick.Store(now)
	g.allowance.Store(int64(allowance))
}

// TakePause returns the duration of a pause that has ended since the last call, or 0.
func (g *Gate) TakePause() time.Duration { return time.Duration(g.pause.Swap(0)) }
