package edge

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// The newest maxWithheldBytes for each device are sent after a suspension.
	maxWithheldBytes = 32 << 10
	// A packet of up to maxACKBytes counts as one byte. A device can have thousands of connections that each wait for an ACK.
	maxACKBytes = 80
)

// transmitGate suspends transmission while this gateway may have lost devices without knowing it: after a pause, and without quorum.
// Any message from a former owner would make the client roam back to it. The loop changes the gate, and the tunnel's goroutines also read it.
type transmitGate struct {
	readClock func() time.Duration
	timing    *Timing
	// Times are those of getTime. suspendedAt is 0 while ownership is verified.
	lastTick, suspendedAt atomic.Int64
}

// deviceGate is a device's part of the transmitGate.
type deviceGate struct {
	// lastReceive is the time of the latest authenticated message, or 0.
	lastReceive atomic.Int64
	// verifiedSuspension is the start of the latest suspension in which custody has confirmed the ownership.
	verifiedSuspension atomic.Int64
}

func (t *transmitGate) startGate(readClock func() time.Duration, timing *Timing) {
	t.readClock, t.timing = readClock, timing
	t.lastTick.Store(t.getTime())
}

func (t *transmitGate) getTime() int64       { return max(int64(t.readClock()), 1) }
func (t *transmitGate) suspendTransmission() { t.suspendedAt.Store(t.getTime()) }
func (t *transmitGate) isOpen() bool         { return t.isOpenAfter(0) }

func (t *transmitGate) isStalled() bool {
	return t.getTime()-t.lastTick.Load() > int64(t.timing.StallTimeout)
}

// isOpenAfter reports whether a device whose ownership was verified during the suspension that began at suspendedAt may be answered.
func (t *transmitGate) isOpenAfter(suspendedAt int64) bool {
	return !t.isStalled() && t.suspendedAt.Load() == suspendedAt
}

// isOpenFor reports whether a device that last sent at lastReceive may be answered during a suspension.
func (t *transmitGate) isOpenFor(lastReceive int64) bool {
	return !t.isStalled() && lastReceive > t.suspendedAt.Load()+int64(t.timing.TakeoverTimeout) && t.getTime()-lastReceive < int64(t.timing.RefusalTimeout)
}

// recordTick suspends the gate if the loop has been paused since the last call. A short
// pause does not restart a suspension, which would then never end on a gateway that lacks CPU time.
func (t *transmitGate) recordTick() (wasStalled bool) {
	now := t.getTime()
	pause := time.Duration(now - t.lastTick.Load())
	if wasStalled = pause > t.timing.StallTimeout; pause > t.timing.MinTakeoverDelay || wasStalled && t.suspendedAt.Load() == 0 {
		t.suspendTransmission()
	}
	t.lastTick.Store(now)
	return wasStalled
}

// withheldOutput is what waits for the end of a device's suspension. Dropping it would
// leave the recovery to retransmissions, whose backoff outlasts the suspension.
type withheldOutput struct {
	packets   [][]byte
	byteCount int
	onRelease []func()
}

func countWithheldBytes(packet []byte) int {
	if len(packet) <= maxACKBytes {
		return 1
	}
	return len(packet)
}

// addPackets takes ownership of packets.
func (w *withheldOutput) addPackets(packets [][]byte) {
	for _, packet := range packets {
		w.packets, w.byteCount = append(w.packets, packet), w.byteCount+countWithheldBytes(packet)
	}
	for w.byteCount > maxWithheldBytes {
		w.byteCount -= countWithheldBytes(w.packets[0])
		w.packets[0], w.packets = nil, w.packets[1:]
	}
}

// mayTransmit may be called from any goroutine. The tunnel may still hold packets
// from before a suspension, so it sends none until sendPackets could admit new ones.
func (g *Gateway) mayTransmit(address netip.Addr, isUnsolicited bool) bool {
	if g.tunnel.HasUnverifiedPeers() {
		return !isUnsolicited
	}
	if g.gate.isOpen() {
		return true
	}
	value, _ := g.deviceGates.Load(address)
	device, isOwned := value.(*deviceGate)
	return isOwned && (g.gate.isOpenAfter(device.verifiedSuspension.Load()) || !isUnsolicited && g.gate.isOpenFor(device.lastReceive.Load()))
}

func (g *Gateway) sendUnexpired(packets [][]byte) {
	if packets = slices.DeleteFunc(packets, g.network.stack.IsPacketExpired); len(packets) > 0 {
		g.tunnel.Send(packets)
	}
}

func (g *Gateway) mayTransmitTo(address netip.Addr) bool { return g.mayTransmit(address, false) }

func (g *Gateway) sendPackets(packets [][]byte) {
	address := getDestination(packets[0])
	if g.mayTransmitTo(address) {
		g.tunnel.Send(packets)
		return
	}
	g.counters[suspendedPackets] += uint64(len(packets))
	if device := g.devices[address]; device != nil {
		g.getWithheldOutput(device).addPackets(tunnel.ClonePackets(packets))
	}
}

func (g *Gateway) runWhenTransmitting(p *peer, callback func()) {
	if g.mayTransmitTo(p.address) {
		callback()
		return
	}
	output := g.getWithheldOutput(g.devices[p.address])
	output.onRelease = append(output.onRelease, callback)
}

// getWithheldOutput must be followed by an addition to its result.
func (g *Gateway) getWithheldOutput(device *ownedDevice) *withheldOutput {
	if device.withheld.packets == nil && device.withheld.onRelease == nil {
		g.withheld = append(g.withheld, device)
	}
	return &device.withheld
}

func (g *Gateway) releaseWithheldOutput() {
	devices := g.withheld
	g.withheld = nil
	for _, device := range devices {
		switch output := device.withheld; {
		case device.isEnded:
		case g.mayTransmitTo(device.address):
			device.withheld = withheldOutput{}
			g.sendUnexpired(output.packets)
			runCallbacks(&output.onRelease)
		default:
			g.withheld = append(g.withheld, device)
		}
	}
}
