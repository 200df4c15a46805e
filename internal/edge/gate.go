package edge

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// stallTimeout is below the half second of silence after which other gateways take over.
	stallTimeout = 350 * time.Millisecond
	// A device that still sends here takeoverTimeout into a suspension has not been taken over.
	takeoverTimeout = 2 * time.Second
	// It is answered until it has been silent for refusalTimeout, which outlasts a call that fails. A later packet could undo a slow takeover.
	refusalTimeout = 8 * time.Second
	// The newest maxWithheldBytes for each device are sent after a suspension.
	maxWithheldBytes = 32 << 10
	// A packet of up to maxACKBytes counts as one byte. A device can have thousands of connections that each wait for an ACK.
	maxACKBytes = 80
)

// transmitGate suspends transmission while this gateway may have lost devices
// without knowing it: after a pause, and without quorum. Any message
// from a former owner would make the client roam back to it.
type transmitGate struct {
	start time.Time
	// Times are nanoseconds since start. suspendedAt is 0 while ownership is verified.
	lastTick, suspendedAt atomic.Int64
}

func (t *transmitGate) getTime() int64       { return max(int64(time.Since(t.start)), 1) }
func (t *transmitGate) suspendTransmission() { t.suspendedAt.Store(t.getTime()) }
func (t *transmitGate) isStalled() bool      { return t.getTime()-t.lastTick.Load() > int64(stallTimeout) }
func (t *transmitGate) isOpen() bool         { return t.isOpenAfter(0) }

// isOpenAfter reports whether a device whose ownership was verified during the suspension that began at suspendedAt may be answered.
func (t *transmitGate) isOpenAfter(suspendedAt int64) bool {
	return !t.isStalled() && t.suspendedAt.Load() == suspendedAt
}

// isOpenFor reports whether a device that last sent at lastReceive may be answered during a suspension.
func (t *transmitGate) isOpenFor(lastReceive int64) bool {
	return !t.isStalled() && lastReceive > t.suspendedAt.Load()+int64(takeoverTimeout) && t.getTime()-lastReceive < int64(refusalTimeout)
}

// recordTick suspends the gate if the process has been paused since the last call. A short
// pause does not restart a suspension, which would then never end on a gateway that lacks CPU time.
func (t *transmitGate) recordTick() (wasStalled bool) {
	now := t.getTime()
	pause := time.Duration(now - t.lastTick.Load())
	if wasStalled = pause > stallTimeout; pause > minTakeoverDelay || wasStalled && t.suspendedAt.Load() == 0 {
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
	// isReleased is closed when the suspension or the device has ended.
	isReleased chan struct{}
}

// withheldTable is safe for concurrent use.
type withheldTable struct {
	mutex  sync.Mutex
	byPeer map[*peer]*withheldOutput
}

func countWithheldBytes(packet []byte) int {
	if len(packet) <= maxACKBytes {
		return 1
	}
	return len(packet)
}

// addPackets takes ownership of packets.
func (t *withheldTable) addPackets(p *peer, packets [][]byte) (isReleased <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	output := t.byPeer[p]
	if output == nil {
		output = &withheldOutput{isReleased: make(chan struct{})}
		t.byPeer[p] = output
	}
	for _, packet := range packets {
		output.packets, output.byteCount = append(output.packets, packet), output.byteCount+countWithheldBytes(packet)
	}
	for output.byteCount > maxWithheldBytes {
		output.byteCount -= countWithheldBytes(output.packets[0])
		output.packets[0], output.packets = nil, output.packets[1:]
	}
	return output.isReleased
}

func (t *withheldTable) takeOutputs(isSelected func(*peer) bool) map[*peer]*withheldOutput {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := map[*peer]*withheldOutput{}
	for p, output := range t.byPeer {
		if isSelected(p) {
			taken[p] = output
			delete(t.byPeer, p)
		}
	}
	return taken
}

// MayTransmit implements tunnel.SessionHandler. The tunnel may still hold packets
// from before a suspension, so it sends none until sendPackets could admit new ones.
func (g *gateway) MayTransmit(address netip.Addr, isUnsolicited bool) bool {
	if server := g.config.Server; server != nil && server.HasUnverifiedPeers() {
		return !isUnsolicited
	}
	if g.gate.isOpen() {
		return true
	}
	device := g.getDevice(address)
	return device != nil && (g.gate.isOpenAfter(device.verifiedSuspension.Load()) || !isUnsolicited && g.gate.isOpenFor(device.lastReceive.Load()))
}

// IsPacketExpired implements tunnel.SessionHandler.
func (g *gateway) IsPacketExpired(packet []byte) bool { return g.network.stack.IsPacketExpired(packet) }

func (g *gateway) mayTransmitTo(address netip.Addr) bool { return g.MayTransmit(address, false) }

func (g *gateway) sendPackets(packets [][]byte) {
	if len(packets) == 0 || g.mayTransmitTo(getDestination(packets[0])) {
		g.config.Server.Send(packets)
		return
	}
	g.counters[suspendedPackets].Add(uint64(len(packets)))
	if p := g.getPeer(getDestination(packets[0])); p != nil {
		g.withheld.addPackets(p, tunnel.ClonePackets(packets))
	}
}

func (g *gateway) waitForTransmission(p *peer) bool {
	for !g.mayTransmitTo(p.address) {
		if !waitForSignal(p.ctx, g.withheld.addPackets(p, nil)) {
			return false
		}
	}
	return true
}

func (g *gateway) releaseWithheldOutput() {
	for ticks := time.Tick(monitorInterval); waitForSignal(g.ctx, ticks); {
		for p, output := range g.withheld.takeOutputs(func(p *peer) bool { return p.ctx.Err() != nil || g.mayTransmitTo(p.address) }) {
			if close(output.isReleased); p.ctx.Err() == nil {
				g.config.Server.Send(slices.DeleteFunc(output.packets, g.IsPacketExpired))
			}
		}
	}
}
