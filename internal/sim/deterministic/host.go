package deterministic

import (
	"errors"
	"io"
	"math"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file runs the applications of devices and payloads on package tcp.

const (
	pacingInterval = 250 * time.Millisecond
	// A reader that is stalled or slow has the smaller window.
	receiveWindowBytes, slowWindowBytes = 512 << 10, 4 << 10
	sendBufferBytes                     = 1 << 20
	halfOpenTimeout                     = 63 * time.Second
	// keepaliveInterval lets an application learn that a lost disk had its connection.
	keepaliveInterval = 10 * time.Second
)

// host is a device or a payload. It never fails.
type host struct {
	simulation *simulation
	address    netip.Addr
	loop       *loop.Virtual
	stack      *tcp.Stack
	// sendPackets takes ownership of packets.
	sendPackets func(packets [][]byte)
	tunnel      *tunnelPeer // nil on a payload
	// vanishedFlows get no answer during the fault phase.
	vanishedFlows map[tcp.Flow]bool
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *simulation) createHosts() {
	s.access, s.hosts = accessNetwork{random: newRandomSource(s.scheduler.Random.Uint64()), delay: accessDelay}, map[netip.Addr]*host{}
	for index, record := range s.seed.Records.Devices {
		s.devices = append(s.devices, s.newHost(record.Address, deviceMTU))
		s.startClient(s.devices[index], index, index%3 == 2 && s.hasStockClients)
	}
	for _, record := range s.seed.Records.Payloads {
		spacecraft := s.spacecraft[record.Spacecraft-1]
		s.newHost(record.Address, payloadMTU).sendPackets = func(packets [][]byte) {
			s.scheduler.Schedule(payloadDelay, func() {
				if receiver := spacecraft.process; receiver != nil && receiver.payloadEdge != nil {
					receiver.edgeLoop.Post(func() { receiver.payloadEdge.ReceivePackets(record.Address, packets) })
				}
			})
		}
	}
}

func (s *simulation) newHost(address netip.Addr, mtu int) *host {
	h := &host{simulation: s, address: address, loop: s.scheduler.NewLoop(), vanishedFlows: map[tcp.Flow]bool{}}
	config := tcp.Config{
		MTU: mtu, IsEndHost: true, IsInputAuthenticated: true, PeerTimeout: halfOpenTimeout, MemoryBudgetBytes: 1 << 30,
		ReadWallClock: func() time.Time { return s.getTrueTime().ToTime() },
		Output:        func(packets [][]byte) { h.sendPackets(tunnel.ClonePackets(packets)) },
	}
	s.access.random.fillBytes(config.ISNKey[:])
	h.stack = requireValue(tcp.New(config, h.loop, tcp.Handlers{OnSYN: h.handleSYN, OnUnknownFlow: h.handleUnknownFlow}))
	s.hosts[address] = h
	return h
}

func (h *host) receivePackets(packets [][]byte) {
	for index, packet := range packets {
		if header.IPv4(packet).TransportProtocol() == header.TCPProtocolNumber {
			h.stack.Input(packets[index : index+1])
		}
	}
}

func (h *host) handleUnknownFlow(request *tcp.Request) {
	if h.vanishedFlows[request.Flow] && h.simulation.scheduler.Now() < h.simulation.faultDuration {
		request.Ignore()
	} else {
		request.Reset()
	}
}

// handleSYN identifies a transfer by its source port, which an edge keeps unless an earlier stream of that transfer holds it.
func (h *host) handleSYN(request *tcp.Request) {
	s, addresses := h.simulation, flow{request.Flow.Peer, request.Flow.Local}
	if h.tunnel != nil {
		addresses = flow{request.Flow.Local, request.Flow.Peer}
	}
	switch owner := s.workload.transfersByFlow[addresses]; {
	case owner == nil:
		s.result.Counts["SYN from another port"]++
		request.Reset()
	case s.scheduler.Now() < owner.acceptAt:
		request.Ignore()
	case owner.isRefusing && s.scheduler.Now() < s.faultDuration:
		request.Reset()
	default:
		h.startApplication(s.newSocket(owner, owner.acceptorBehavior), request.Flow, requireValue(request.Accept(slowWindowBytes)))
	}
}

func (s *simulation) dialTransfer(started *transfer) {
	addresses := tcp.Flow{Local: started.request.DeviceAddress, Peer: started.request.PayloadAddress}
	if started.isFromSpace {
		addresses.Local, addresses.Peer = addresses.Peer, addresses.Local
	}
	h := s.hosts[addresses.Local.Addr()]
	h.startApplication(started.opener, addresses, requireValue(h.stack.Dial(h.stack.NewDialRecord(addresses), slowWindowBytes)))
}

// application runs a socket's behavior. It takes every byte on arrival, and a slow reader keeps its window small.
type application struct {
	*socket
	host             *host
	flow             tcp.Flow
	conn             *tcp.Conn
	timer            loop.Timer
	isOpen, isClosed bool
	credit           uint64
}

func (h *host) startApplication(k *socket, addresses tcp.Flow, conn *tcp.Conn) {
	a := &application{socket: k, host: h, flow: addresses, conn: conn}
	a.timer, k.isActive = h.loop.NewTimer(a.advanceApplication), true
	conn.SetSendBufferBytes(sendBufferBytes)
	conn.Commit(math.MaxInt64, false, slowWindowBytes)
	conn.SetObserver(tcp.ObserverFunc(func(tcp.Events) { a.timer.Reset(0) }))
}

func (a *application) advanceApplication() {
	s, owner := a.host.simulation, a.transfer
	if !a.isActive || !a.isOpen && !a.openSocket() {
		return
	}
	a.readContent()
	state := a.conn.GetState()
	if a.socket == owner.opener && a.ackedBytes == 0 && state.Acked > 0 {
		owner.savedAt = s.scheduler.Now()
	}
	a.ackedBytes, a.isFINAcked = state.Acked, state.IsFINAcked
	switch {
	case state.Err != nil, a.isFINAcked && a.hasReceivedFIN:
		s.logger.Debug("connection ended", "transfer", owner, "is_on_board", a.host.tunnel == nil, "error", state.Err)
		a.isActive = false
	case a.abortStop == custody.StopNone || a.ackedBytes+a.receivedBytes < a.abortBytes:
		a.writeContent()
	case a.abortStop == custody.StopReset:
		a.isActive = false
		a.conn.Abort()
	default:
		a.isActive, a.host.vanishedFlows[a.flow] = false, true
		a.conn.Drop()
	}
}

// openSocket reports whether the handshake has succeeded.
func (a *application) openSocket() bool {
	s, owner := a.host.simulation, a.transfer
	if a.socket == owner.opener {
		_, isFinished, err := a.conn.GetHandshake()
		if owner.isRefused = errors.Is(err, tcp.ErrRefused) || errors.Is(err, tcp.ErrTimeout); owner.isRefused || !isFinished {
			a.isActive = !isFinished
			return false
		}
	} else {
		if a.isActive = a.conn.GetState().Err == nil || a.conn.PeekReceivedEnd() > 0; !a.isActive || a.conn.IsSynchronizing() {
			return false
		}
		if previous := owner.acceptor; previous != nil {
			owner.earlierReceivedBytes, owner.hasSecondConnection = max(owner.earlierReceivedBytes, previous.receivedBytes), true
		}
		owner.acceptor, owner.acceptedAt = a.socket, s.scheduler.Now()
		s.recordAcceptance(owner)
	}
	if a.isOpen, a.createdAt = true, s.scheduler.Now(); a.host.tunnel == nil || s.losesCommits {
		a.conn.SetKeepaliveInterval(keepaliveInterval)
	}
	return true
}

func (a *application) readContent() {
	s := a.host.simulation
	for !a.hasReceivedFIN {
		offset, data, err := a.conn.Read()
		if errors.Is(err, io.EOF) {
			s.receiveFIN(a.socket)
		}
		if len(data) == 0 {
			break
		}
		s.receiveBytes(a.socket, offset, data)
	}
	earlierCredit := a.credit
	switch now := s.scheduler.Now(); {
	case a.hasReceivedFIN:
	case now < a.readAt:
		loop.ArmTimer(a.timer, min(a.readAt-now, pacingInterval))
	case a.readBytesPerSecond == 0:
		a.credit = a.receivedBytes + receiveWindowBytes
	case a.credit <= a.receivedBytes+slowWindowBytes:
		a.credit, a.readAt = max(a.credit, a.receivedBytes)+a.readBytesPerSecond, now+time.Second
		loop.ArmTimer(a.timer, pacingInterval)
	}
	if a.credit > earlierCredit {
		a.conn.Commit(0, false, a.credit)
	}
}

func (a *application) writeContent() {
	writtenBytes, isFinished := a.countWrittenBytes(a.host.simulation.scheduler.Now())
	for a.sentBytes < writtenBytes {
		count, _ := a.conn.Write(a.getContent(a.sentBytes, writtenBytes-a.sentBytes))
		if a.sentBytes += uint64(count); count == 0 {
			return
		}
	}
	if isFinished && !a.isClosed {
		a.isClosed = a.conn.CloseWrite() == nil
	} else if !isFinished && (!a.awaitsFIN || a.hasReceivedFIN) {
		loop.ArmTimer(a.timer, pacingInterval)
	}
}
