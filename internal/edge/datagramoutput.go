package edge

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// maxOutputBytes exceeds a full queue of datagrams that fit one frame. Each packet is charged outputOverheadBytes more.
	maxOutputBytes      = 32 << 20
	outputOverheadBytes = 64
	outputBatchCount    = 256
	// A device that has been silent for deviceSilenceTimeout gets datagrams only after a handshake within deviceAnswerTimeout.
	deviceSilenceTimeout = 30 * time.Second
	deviceAnswerTimeout  = 6 * time.Second
	// payloadAttachTimeout lets a payload on a socket reconnect.
	payloadAttachTimeout = time.Second
)

// datagramOutput holds a peer's datagrams and ICMP errors until it can be reached, and keeps their system calls off the loops and socket readers.
type datagramOutput struct {
	mutex     sync.Mutex
	packets   []outputPacket
	byteCount int
	isRunning bool
}

type outputPacket struct {
	data []byte
	// isFromCustody says that the packet's loss needs an event.
	isFromCustody bool
}

// queueOutput takes ownership of packet.
func (p *peer) queueOutput(packet outputPacket) {
	o, cost := &p.output, len(packet.data)+outputOverheadBytes
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.byteCount+cost > maxOutputBytes {
		p.discardOutput(packet, shard.ReasonQueueFull)
	} else if o.isRunning = o.isRunning || p.workers.startTask(p.sendOutput); o.isRunning {
		o.packets, o.byteCount = append(o.packets, packet), o.byteCount+cost
	} else {
		p.discardOutput(packet, shard.ReasonUnreachable)
	}
}

func (p *peer) discardOutput(packet outputPacket, reason string) {
	if packet.isFromCustody {
		p.edge.discardDatagram(packet.data, reason)
	}
}

// discardDatagram reports a packet from the far side that is never delivered.
func (e *Edge) discardDatagram(packet []byte, reason string) {
	e.incrementCounter(undeliverableNotices)
	e.service.ReportUndeliveredPacket(packet, reason)
}

// takePackets ends the run of sendOutput if it returns none.
func (o *datagramOutput) takePackets() (packets []outputPacket) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	packets, o.packets, o.byteCount, o.isRunning = o.packets, nil, 0, len(o.packets) > 0
	return packets
}

func (p *peer) sendOutput() {
	var batch [][]byte
	for packets := p.output.takePackets(); len(packets) > 0; packets = p.output.takePackets() {
		isReachable := true
		for chunk := range slices.Chunk(packets, outputBatchCount) {
			isReachable = isReachable && (p.edge.policy.waitForSession == nil || p.edge.policy.waitForSession(p))
			for _, packet := range chunk {
				if isReachable {
					batch = append(batch, packet.data)
				} else {
					p.discardOutput(packet, shard.ReasonUnreachable)
				}
			}
			p.network.sendPackets(batch)
			batch = batch[:0]
		}
	}
}

// waitForSession implements policy.waitForSession.
func (g *gateway) waitForSession(p *peer) bool {
	server := g.config.Server
	if p.ctx.Err() != nil || !g.waitForTransmission(p) {
		return false
	}
	if server.HasActiveSession(p.address, deviceSilenceTimeout) {
		return true
	}
	if connect := p.connect.Load(); connect != nil {
		(*connect)()
	}
	server.RenewSession(p.address, netip.AddrPort{})
	return p.pollCondition(deviceAnswerTimeout, func() bool { return server.HasActiveSession(p.address, deviceSilenceTimeout) }) && g.waitForTransmission(p)
}

// waitForAttachment implements policy.waitForSession on board. A TUN interface cannot tell whether its payload is on.
func waitForAttachment(p *peer) bool {
	socket, isSocket := p.network.device.(*tunnel.Socket)
	return !isSocket || p.pollCondition(payloadAttachTimeout, socket.IsConnected)
}

// pollCondition returns false if timeout passes, or the peer ends, before isMet returns true.
func (p *peer) pollCondition(timeout time.Duration, isMet func() bool) bool {
	for deadline := time.Now().Add(timeout); !isMet(); {
		if time.Now().After(deadline) || sleep.For(p.ctx, retryInterval/10) != nil {
			return false
		}
	}
	return true
}
