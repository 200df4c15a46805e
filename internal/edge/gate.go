package edge

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/edge/transmitgate"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// The newest maxWithheldBytes for each device are sent after a suspension.
	maxWithheldBytes = 32 << 10
	// A packet of up to maxACKBytes counts as one byte. A device can have thousands of connections that each wait for an ACK.
	maxACKBytes = 80
)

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
	if g.gate.IsOpen() {
		return true
	}
	value, _ := g.deviceGates.Load(address)
	device, isOwned := value.(*transmitgate.DeviceState)
	return isOwned && g.gate.IsOpenToDevice(device, isUnsolicited)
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
	if device := g.getDevice(address); device != nil {
		g.getWithheldOutput(device).addPackets(tunnel.ClonePackets(packets))
	}
}

func (g *Gateway) runWhenTransmitting(p *peer, callback func()) {
	if g.mayTransmitTo(p.address) {
		callback()
		return
	}
	output := g.getWithheldOutput(g.getDevice(p.address))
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
		case device.IsEnded:
		case g.mayTransmitTo(device.address):
			device.withheld = withheldOutput{}
			g.sendUnexpired(output.packets)
			lifetime.RunCallbacks(&output.onRelease)
		default:
			g.withheld = append(g.withheld, device)
		}
	}
}
