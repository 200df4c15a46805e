package edge

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// maxOutputBytes exceeds a full queue of datagrams that fit one frame. Each packet is charged outputOverheadBytes more.
	maxOutputBytes      = 32 << 20
	outputOverheadBytes = 64
	outputBatchCount    = 256
)

// datagramOutput holds a peer's datagrams and ICMP errors until it can be reached, so that they also share system calls.
type datagramOutput struct {
	packets   []outputPacket
	byteCount int
	// timer runs sendOutput. It is armed while there are packets.
	timer loop.Timer
	// The first waitingCount packets are discarded unless the peer is online by deadline.
	waitingCount int
	deadline     time.Time
}

type outputPacket struct {
	data []byte
	// isFromCustody says that the packet's loss needs an event.
	isFromCustody bool
}

// queueOutput takes ownership of packet.
func (p *peer) queueOutput(packet outputPacket) {
	switch o, cost := &p.output, len(packet.data)+outputOverheadBytes; {
	case p.IsEnded:
		p.reportLoss(packet, shard.ReasonUnreachable)
	case o.byteCount+cost > maxOutputBytes:
		p.reportLoss(packet, shard.ReasonQueueFull)
	default:
		o.packets, o.byteCount = append(o.packets, packet), o.byteCount+cost
		loop.ArmTimer(o.timer, 0)
	}
}

func (p *peer) reportLoss(packet outputPacket, reason string) {
	if packet.isFromCustody {
		p.edge.discardDatagram(packet.data, reason)
	}
}

// discardDatagram reports a packet from the far side that is never delivered.
func (e *Edge) discardDatagram(packet []byte, reason string) {
	e.counters[undeliverableNotices]++
	e.service.ReportUndeliveredPacket(packet, reason)
}

// takePackets has the timer continue with the remaining ones.
func (o *datagramOutput) takePackets(count int) (taken []outputPacket) {
	taken, o.packets, o.waitingCount = o.packets[:count], o.packets[count:], 0
	for _, packet := range taken {
		o.byteCount -= len(packet.data) + outputOverheadBytes
	}
	if o.timer.Reset(0); len(o.packets) == 0 {
		o.packets = nil
		o.timer.Stop()
	}
	return taken
}

func (p *peer) discardOutput(count int) {
	for _, packet := range p.output.takePackets(count) {
		p.reportLoss(packet, shard.ReasonUnreachable)
	}
}

func (p *peer) sendOutput() {
	o, side, now := &p.output, p.edge.side, p.edge.getTime()
	switch {
	case !side.mayTransmitTo(p.address):
	case side.isOnline(p):
		var batch [][]byte
		for _, packet := range o.takePackets(min(len(o.packets), outputBatchCount)) {
			batch = append(batch, packet.data)
		}
		p.network.sendPackets(batch)
		return
	case o.waitingCount == 0:
		o.waitingCount, o.deadline = len(o.packets), now.Add(side.requestSession(p))
	case now.After(o.deadline):
		p.discardOutput(o.waitingCount)
		return
	}
	o.timer.Reset(p.timing.SessionPollInterval)
}
