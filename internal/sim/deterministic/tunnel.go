package deterministic

import (
	"encoding/binary"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file models WireGuard's sessions, roaming and timers, without its cryptography.

const (
	accessDelay = 10 * time.Millisecond
	// deviceMTU is large, because the number of packets sets the cost of a run.
	deviceMTU = 16 << 10

	confirmationTimeout     = 2 * time.Second
	sessionIdleTimeout      = 30 * time.Second
	serverAnswerTimeout     = 600 * time.Millisecond
	clientAnswerTimeout     = 900 * time.Millisecond
	clientHandshakeTimeout  = 800 * time.Millisecond
	stockAnswerTimeout      = 15 * time.Second
	stockHandshakeTimeout   = 5 * time.Second
	clientKeepaliveInterval = 25 * time.Second
	rekeyAfterTime          = 120 * time.Second
	maxPendingPackets       = 128
)

var gatewayAddress, clientAddress = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

func buildEndpoint(address netip.Addr, index int) netip.AddrPort {
	return netip.AddrPortFrom(address, uint16(index+1))
}

// accessNetwork is the state of the network between devices and gateways.
type accessNetwork struct {
	random       randomSource
	delay        time.Duration
	sessionCount uint32
	messageCount uint64
}

type messageKind uint8

const (
	messageInitiation messageKind = iota
	messageResponse
	messageTransport
)

type tunnelMessage struct {
	kind    messageKind
	session uint32
	// counter increases over all messages of a run.
	counter uint64
	packets [][]byte
}

// tunnelPeer is what a device or a gateway knows of the other.
type tunnelPeer struct {
	simulation *simulation
	loop       loop.Loop
	// endpoint is the last source of an authentic message.
	endpoint netip.AddrPort
	// Sessions are numbered from 1. next is one that the other side has initiated, and not yet used.
	previous, current, next, initiated uint32
	receivedAt, respondedAt            time.Duration
	pending                            [][]byte
	answerTimeout, handshakeTimeout    time.Duration
	answerTimer, handshakeTimer        loop.Timer
	// isKnown says, at a device, that a gateway has confirmed one of its sessions.
	isKnown bool

	transmit    func(destination netip.AddrPort, message tunnelMessage)
	mayTransmit func(isUnsolicited bool) bool
	// onSession takes the packets that have waited for it.
	onSession func(pending [][]byte)
}

func (p *tunnelPeer) sendInitiation(alternative netip.AddrPort) {
	if p.handshakeTimer.Reset(p.handshakeTimeout); p.mayTransmit(true) {
		p.simulation.access.sessionCount++
		p.initiated = p.simulation.access.sessionCount
		message := tunnelMessage{kind: messageInitiation, session: p.initiated}
		if p.transmit(p.endpoint, message); alternative.IsValid() && alternative != p.endpoint {
			p.transmit(alternative, message)
		}
	}
}

// sendPackets takes ownership of packets. Without any, it sends a keepalive.
func (p *tunnelPeer) sendPackets(packets [][]byte) {
	if p.current == 0 {
		p.pending = append(p.pending, packets...)
		if p.pending = p.pending[max(len(p.pending)-maxPendingPackets, 0):]; !p.handshakeTimer.IsArmed() {
			p.sendInitiation(netip.AddrPort{})
		}
	} else if p.mayTransmit(len(packets) == 0) {
		if slices.ContainsFunc(packets, requiresAnswer) || len(packets) == 0 && p.answerTimeout == stockAnswerTimeout {
			loop.ArmTimer(p.answerTimer, p.answerTimeout)
		}
		p.transmit(p.endpoint, tunnelMessage{kind: messageTransport, session: p.current, packets: packets})
	}
}

func requiresAnswer(packet []byte) bool {
	segment := header.TCP(header.IPv4(packet).Payload())
	return header.IPv4(packet).TransportProtocol() == header.TCPProtocolNumber &&
		(len(segment.Payload()) > 0 || segment.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagFin))
}

// receiveMessage reports whether message is authentic.
func (p *tunnelPeer) receiveMessage(source netip.AddrPort, message tunnelMessage) bool {
	switch {
	case message.kind == messageInitiation:
		p.endpoint, p.next, p.initiated, p.respondedAt = source, message.session, 0, p.loop.Now()
		p.transmit(source, tunnelMessage{kind: messageResponse, session: p.next})
		return true
	case message.kind == messageResponse && message.session != p.initiated,
		message.kind == messageTransport && message.session != p.current && message.session != p.previous && message.session != p.next:
		return false
	}
	p.endpoint, p.receivedAt = source, p.loop.Now()
	if p.answerTimer.Stop(); message.session == p.initiated || message.session == p.next {
		pending := p.pending
		p.previous, p.current, p.next, p.initiated, p.pending = p.current, message.session, 0, 0, nil
		if p.handshakeTimer.Stop(); message.kind == messageResponse {
			p.sendPackets(nil)
		}
		p.onSession(pending)
	}
	return true
}

// scheduleArrival loses or delays a message between a device and a gateway.
func (s *simulation) scheduleArrival(message tunnelMessage, receive func(tunnelMessage)) {
	s.access.messageCount++
	if message.counter = s.access.messageCount; !s.access.random.drawBool(s.accessLoss) {
		s.scheduler.Schedule(s.access.delay, func() { receive(message) })
	}
}

// startClient gives a device its tunnel. A stock client does not fail over, and depends on a takeover or on its gateway's return.
func (s *simulation) startClient(device *host, index int, isStock bool) {
	p := &tunnelPeer{
		simulation: s, loop: device.loop, endpoint: buildEndpoint(gatewayAddress, index%len(s.gateways)),
		answerTimeout: clientAnswerTimeout, handshakeTimeout: clientHandshakeTimeout, mayTransmit: func(bool) bool { return true },
	}
	if isStock {
		p.answerTimeout, p.handshakeTimeout = stockAnswerTimeout, stockHandshakeTimeout
	}
	p.answerTimer = p.loop.NewTimer(func() { p.sendInitiation(netip.AddrPort{}) })
	p.handshakeTimer = p.loop.NewTimer(func() {
		if !isStock {
			p.endpoint = buildEndpoint(gatewayAddress, int(p.endpoint.Port())%len(s.gateways))
		}
		p.sendInitiation(netip.AddrPort{})
	})
	p.onSession = func(pending [][]byte) {
		if len(pending) > 0 {
			p.sendPackets(pending)
		}
	}
	p.transmit = func(destination netip.AddrPort, message tunnelMessage) {
		s.scheduleArrival(message, func(message tunnelMessage) {
			if receiver := s.gateways[destination.Port()-1].process; receiver != nil && receiver.tunnel != nil {
				receiver.edgeLoop.Post(func() { receiver.tunnel.receiveMessage(index, message) })
			}
		})
	}
	device.tunnel, device.sendPackets = p, p.sendPackets
	p.loop.Post(func() { p.sendPackets(nil) })
	loop.StartTicker(p.loop, clientKeepaliveInterval, func() {
		// WireGuard renews every session. Here only an unknown device does, because a renewal would hide the failure of a takeover.
		if p.sendPackets(nil); !p.isKnown && p.current != 0 && p.loop.Now()-p.receivedAt > rekeyAfterTime {
			p.sendInitiation(netip.AddrPort{})
		}
	})
}

// moveDevice makes a device start a session with a gateway.
func (s *simulation) moveDevice(device *host, gateway *node) {
	p := device.tunnel
	p.endpoint, p.previous, p.current = buildEndpoint(gatewayAddress, gateway.index), 0, 0
	p.sendInitiation(netip.AddrPort{})
}

// tunnelServer implements edge.Tunnel for one process.
type tunnelServer struct {
	simulation     *simulation
	process        *process
	handler        tunnel.SessionHandler
	receivePackets func([][]byte)
	peers          map[netip.Addr]*tunnelPeer
	// loadCount counts the new peers. A device's endpoint never changes otherwise.
	loadCount    uint64
	sessions     []*tunnel.SharedSession
	sessionsByID map[uint32]*tunnel.SharedSession
	newSessions  []tunnel.SharedSession
}

func (t *tunnelServer) loadPeer(address netip.Addr) *tunnelPeer {
	s, registry := t.simulation, t.process.gateway.GetCurrentRegistry()
	if t.peers[address] != nil || registry == nil {
		return t.peers[address]
	}
	id := registry.GetDeviceByAddress(address).ID
	device, source := s.devices[id-1], buildEndpoint(gatewayAddress, t.process.node.index)
	p := &tunnelPeer{simulation: s, loop: t.process.edgeLoop, answerTimeout: serverAnswerTimeout, handshakeTimeout: stockHandshakeTimeout}
	p.answerTimer = p.loop.NewTimer(func() { p.sendInitiation(netip.AddrPort{}) })
	p.handshakeTimer = p.loop.NewTimer(func() {
		if p.initiated = 0; len(p.pending) > 0 {
			p.sendInitiation(netip.AddrPort{})
		}
	})
	p.mayTransmit = func(isUnsolicited bool) bool { return t.handler.MayTransmit(address, isUnsolicited) }
	p.onSession = func(pending [][]byte) {
		device.tunnel.isKnown = true
		created := tunnel.SharedSession{Device: id, Index: p.current}
		t.ImportSession(created)
		if t.newSessions = append(t.newSessions, created); len(pending) > 0 {
			t.handler.ResendPackets(pending)
		}
	}
	p.transmit = func(_ netip.AddrPort, message tunnelMessage) {
		s.observeEdgeOutput(device, message.packets)
		logControlSegments(t.process.node.logger, "sent", message.packets)
		s.scheduleArrival(message, func(message tunnelMessage) {
			if device.tunnel.receiveMessage(source, message) {
				device.receivePackets(message.packets)
			}
		})
	}
	t.peers[address] = p
	t.loadCount++
	return p
}

func (t *tunnelServer) receiveMessage(deviceIndex int, message tunnelMessage) {
	address, source := t.simulation.devices[deviceIndex].address, buildEndpoint(clientAddress, deviceIndex)
	p := t.peers[address]
	if message.kind == messageInitiation {
		p = t.loadPeer(address)
	}
	isAuthentic := p != nil && p.receiveMessage(source, message)
	if message.kind != messageTransport {
		return
	}
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, message.session), message.counter)
	switch sender, gateway, isFresh := t.VerifyMessage(data); {
	case isAuthentic && len(message.packets) == 0:
		t.handler.HandleKeepalive(address)
	case isAuthentic:
		logControlSegments(t.process.node.logger, "received", message.packets)
		t.receivePackets(message.packets)
	case isFresh:
		t.simulation.result.Counts["misdirected message"]++
		t.handler.HandleMisdirectedMessage(tunnel.MisdirectedMessage{Device: sender, Gateway: gateway, Source: source, Data: data})
	}
}

func (t *tunnelServer) Send(packets [][]byte) {
	for _, packet := range tunnel.ClonePackets(packets) {
		if p := t.peers[netip.AddrFrom4(header.IPv4(packet).DestinationAddress().As4())]; p != nil {
			p.sendPackets([][]byte{packet})
		}
	}
}

func (*tunnelServer) GetMTU() int                                           { return deviceMTU }
func (*tunnelServer) CountDrops() uint64                                    { return 0 }
func (*tunnelServer) HasUnverifiedPeers() bool                              { return false }
func (*tunnelServer) HoldsFloatingAddress() bool                            { return false }
func (*tunnelServer) UsesFloatingAddress(netip.Addr) bool                   { return false }
func (*tunnelServer) ConnectFromFloatingAddress(netip.Addr, netip.AddrPort) {}

func (t *tunnelServer) CountPathChanges(netip.Addr) uint64 { return t.loadCount }

func (t *tunnelServer) GetEndpoint(address netip.Addr) netip.AddrPort {
	if p := t.peers[address]; p != nil {
		return p.endpoint
	}
	return netip.AddrPort{}
}

func (t *tunnelServer) HasActiveSession(address netip.Addr, maxSilence time.Duration) bool {
	p := t.peers[address]
	return p != nil && p.current != 0 && p.loop.Now()-p.receivedAt < maxSilence
}

func (t *tunnelServer) AwaitsConfirmation(address netip.Addr) bool {
	p := t.peers[address]
	return p != nil && p.next != 0 && p.loop.Now()-p.respondedAt < confirmationTimeout
}

func (t *tunnelServer) Connect(address netip.Addr, endpoint netip.AddrPort) {
	if t.HasActiveSession(address, sessionIdleTimeout) {
		t.peers[address].sendPackets(nil)
	} else if endpoint.IsValid() && !t.AwaitsConfirmation(address) && t.loadPeer(address) != nil {
		p := t.peers[address]
		p.endpoint, p.previous, p.current = endpoint, 0, 0
		p.sendInitiation(netip.AddrPort{})
	}
}

func (t *tunnelServer) RenewSession(address netip.Addr, alternative netip.AddrPort) {
	if p := t.peers[address]; p != nil {
		p.sendInitiation(alternative)
	}
}

func (t *tunnelServer) Disconnect(address netip.Addr) {
	if p := t.peers[address]; p != nil {
		p.answerTimer.Stop()
		p.handshakeTimer.Stop()
		delete(t.peers, address)
	}
}

func (t *tunnelServer) TakeNewSessions() (sessions []tunnel.SharedSession) {
	sessions, t.newSessions = t.newSessions, nil
	return sessions
}

func (t *tunnelServer) ListSessions(isSelected func(gateway string) bool) (sessions []tunnel.SharedSession) {
	for _, session := range t.sessions {
		if isSelected(session.Gateway) {
			sessions = append(sessions, *session)
		}
	}
	return sessions
}

func (t *tunnelServer) ImportSession(shared tunnel.SharedSession) {
	if t.sessionsByID[shared.Index] == nil {
		t.sessions, t.sessionsByID[shared.Index] = append(t.sessions, &shared), &shared
	}
}

// VerifyMessage takes a session's number and a counter.
func (t *tunnelServer) VerifyMessage(message []byte) (sender fleet.DeviceID, gateway string, isFresh bool) {
	session, counter := t.sessionsByID[binary.BigEndian.Uint32(message)], binary.BigEndian.Uint64(message[4:])
	if session == nil || counter < session.MinCounter {
		return 0, "", false
	}
	session.MinCounter = counter + 1
	return session.Device, session.Gateway, true
}

// logControlSegments logs each SYN and RST.
func logControlSegments(logger *slog.Logger, message string, packets [][]byte) {
	for _, packet := range packets {
		ip := header.IPv4(packet)
		if segment := header.TCP(ip.Payload()); ip.TransportProtocol() == header.TCPProtocolNumber && segment.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagRst) {
			logger.Debug(message, "flags", segment.Flags(), "from", segment.SourcePort(), "to", segment.DestinationPort(), "sequence", segment.SequenceNumber(), "ack", segment.AckNumber())
		}
	}
}
