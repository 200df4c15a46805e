package edge

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/edge/transmitgate"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// For each device, the newest maxWithheldBytes of larger packets, and the newest maxWithheldACKCount packets
	// of up to maxACKBytes, are sent after a suspension. A device can have thousands of connections that each wait for an ACK.
	maxWithheldBytes    = 32 << 10
	maxWithheldACKCount = 32 << 10
	maxACKBytes         = 80
)

// withheldOutput is what waits for the end of a device's suspension. Dropping it would
// leave the recovery to retransmissions, whose backoff outlasts the suspension.
type withheldOutput struct {
	// acks has the small packets. A download must not displace them, because the edge repeats its own data, but no ACK.
	packets, acks [][]byte
	byteCount     int
	onRelease     []func()
}

// addPackets takes ownership of packets.
func (w *withheldOutput) addPackets(packets [][]byte) {
	for _, packet := range packets {
		if len(packet) > maxACKBytes {
			w.packets, w.byteCount = append(w.packets, packet), w.byteCount+len(packet)
		} else if w.acks = append(w.acks, packet); len(w.acks) > maxWithheldACKCount {
			w.acks[0], w.acks = nil, w.acks[1:]
		}
	}
	for w.byteCount > maxWithheldBytes {
		w.byteCount -= len(w.packets[0])
		w.packets[0], w.packets = nil, w.packets[1:]
	}
}

// listPackets has the small packets last, so that no FIN or RST overtakes data.
func (w *withheldOutput) listPackets() [][]byte { return slices.Concat(w.packets, w.acks) }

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
	if device.withheld.packets == nil && device.withheld.acks == nil && device.withheld.onRelease == nil {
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
			g.sendUnexpired(output.listPackets())
			lifetime.RunCallbacks(&output.onRelease)
		default:
			g.withheld = append(g.withheld, device)
		}
	}
}
