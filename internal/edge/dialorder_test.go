package edge

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// overdueAttachment is overdue while isOverdue is set, if it is the first stream. A later stream reports a commit during that time.
type overdueAttachment struct {
	shard.EdgeAttachment
	t                        *testing.T
	isFirst                  bool
	isOverdue, isOverdueSeen *atomic.Bool
}

func (a overdueAttachment) PeekStatus() shard.Status {
	status := a.EdgeAttachment.PeekStatus()
	if status.IsConnectOverdue = a.isFirst && a.isOverdue.Load(); status.IsConnectOverdue {
		a.isOverdueSeen.Store(true)
	}
	return status
}

func (a overdueAttachment) SaveConnection(request custody.Attach, done func(error)) {
	if request.IsEstablished && a.isOverdue.Load() {
		if a.isFirst {
			done(shard.ErrConnectOverdue)
			return
		}
		a.t.Error("the second stream was committed as established while the first was overdue")
	}
	a.EdgeAttachment.SaveConnection(request, done)
}

// A restart would complete the later handshake first.
func TestHandshakeIsNotCommittedBehindAnOverdueStream(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(1, []byte("first"))
	firstID := f.getNewestStream().ID
	f.openThroughAPI(2, []byte("second"))
	var isOverdue, isOverdueSeen atomic.Bool
	isOverdue.Store(true)
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment {
		return overdueAttachment{inner, t, inner.GetInfo().ID == firstID, &isOverdue, &isOverdueSeen}
	})
	device := &ackRecorder{Device: tunnel.DialSocket(f.socketPath)}
	payload := requireValue(tunnel.NewHost(device, payloadService.Addr()))
	f.closeAtEnd(payload)
	first, second := requireValue(payload.ListenTCP(1)), requireValue(payload.ListenTCP(2))
	f.SetContact(true)
	f.waitUntil("the edge has seen the status", isOverdueSeen.Load)
	time.Sleep(500 * time.Millisecond) // The second SYN is answered meanwhile.
	isOverdue.Store(false)
	f.expectBytes(f.acceptFrom(first), []byte("first"))
	f.expectBytes(f.acceptFrom(second), []byte("second"))
	device.expectPorts(t, 1, 2)
}

// ackRecorder stores the destination port of each connection's first ACK.
type ackRecorder struct {
	tunnel.Device
	mutex sync.Mutex
	flows [][2]uint16
}

func (r *ackRecorder) expectPorts(t *testing.T, expected ...uint16) {
	t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.EqualFunc(r.flows, expected, func(flow [2]uint16, port uint16) bool { return flow[1] == port }) {
		t.Errorf("handshakes completed between the ports %v, expected the destinations %v", r.flows, expected)
	}
}

func (r *ackRecorder) SetReceiver(receive func([][]byte)) {
	r.Device.SetReceiver(func(packets [][]byte) {
		r.mutex.Lock()
		for _, packet := range packets {
			segment := header.TCP(header.IPv4(packet).Payload())
			if flow := [2]uint16{segment.SourcePort(), segment.DestinationPort()}; segment.Flags() == header.TCPFlagAck && !slices.Contains(r.flows, flow) {
				r.flows = append(r.flows, flow)
			}
		}
		r.mutex.Unlock()
		receive(packets)
	})
}

// The payload's TCP answers a repeat of the SYN with a bare ACK, and its next SYN-ACK is due only after a retransmission timeout.
func TestHalfOpenConnectionOfAnEarlierProcessKeepsItsPosition(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(payloadService.Port(), []byte("first"))
	var isOverdue, isOverdueSeen atomic.Bool
	isOverdue.Store(true)
	f.startPayload()
	for range 2 {
		f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment {
			return overdueAttachment{inner, t, true, &isOverdue, &isOverdueSeen}
		})
		isOverdueSeen.Store(false)
		f.SetContact(true)
		f.waitUntil("the edge has seen the status", isOverdueSeen.Load)
		time.Sleep(300 * time.Millisecond) // Its SYN is answered meanwhile.
	}
	time.Sleep(3100 * time.Millisecond)
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return inner })
	time.Sleep(1100 * time.Millisecond) // The shard repeats its offer each second.
	f.openThroughAPI(payloadService.Port(), []byte("second"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("first"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("second"))
}

// segmentFilter is a payload's attachment that survives restarts of the edge.
type segmentFilter struct {
	mutex sync.Mutex
	// isDropped is called with the mutex held.
	isDropped func(header.TCP) bool
	// ackedPorts has the destination ports in the order of their first ACK.
	ackedPorts        []uint16
	toEdge, toPayload tunnel.Device
}

func (f *fixture) startFilteredPayload(isDropped func(header.TCP) bool) *segmentFilter {
	toPayload, hostEnd := tunnel.NewPipe(tunnel.MTU)
	filter := &segmentFilter{isDropped: isDropped, toPayload: toPayload}
	f.payload = requireValue(tunnel.NewHost(hostEnd, payloadService.Addr()))
	f.closeAtEnd(f.payload)
	f.closeAtEnd(toPayload)
	f.restartBehindFilter(filter)
	toPayload.SetReceiver(func(packets [][]byte) {
		filter.mutex.Lock()
		defer filter.mutex.Unlock()
		filter.toEdge.Send(tunnel.ClonePackets(packets))
	})
	return filter
}

func (f *fixture) restartBehindFilter(filter *segmentFilter) {
	_ = f.onBoard.Close()
	edgeEnd, toEdge := tunnel.NewPipe(tunnel.MTU)
	f.closeAtEnd(toEdge)
	filter.mutex.Lock()
	filter.toEdge = toEdge
	filter.mutex.Unlock()
	toEdge.SetReceiver(func(packets [][]byte) {
		filter.mutex.Lock()
		defer filter.mutex.Unlock()
		for _, packet := range packets {
			if segment := header.TCP(header.IPv4(packet).Payload()); !filter.isDropped(segment) {
				if port := segment.DestinationPort(); segment.Flags().Contains(header.TCPFlagAck) && !slices.Contains(filter.ackedPorts, port) {
					filter.ackedPorts = append(filter.ackedPorts, port)
				}
				filter.toPayload.Send([][]byte{slices.Clone(packet)})
			}
		}
	})
	f.resumeSpacecraft(f.newSpaceService(), edgeEnd)
}

func (s *segmentFilter) expectAscendingPorts(t *testing.T) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.IsSorted(s.ackedPorts) {
		t.Errorf("handshakes completed on ports %v, expected ascending order", s.ackedPorts)
	}
}

func TestPayloadThatWasOffAcceptsInSavedOrder(t *testing.T) {
	const streamCount, filteredPort = 20, 5
	f := startSpaceSegment(t, shardtest.NewRecords())
	var isOn atomic.Bool
	filter := f.startFilteredPayload(func(segment header.TCP) bool { return !isOn.Load() || segment.DestinationPort() == filteredPort })
	f.SetContact(true)
	var listeners []net.Listener
	for port := uint16(1); port <= streamCount; port++ {
		if port != filteredPort {
			listeners = append(listeners, requireValue(f.payload.ListenTCP(port)))
		}
		isOn.Store(port == streamCount) // The last stream's first SYN precedes the repeats of the others.
		f.openThroughAPI(port, nil)
		time.Sleep(40 * time.Millisecond)
	}
	for _, listener := range listeners {
		f.acceptFrom(listener)
	}
	filter.expectAscendingPorts(t)
}

func TestLostLastACKKeepsItsPosition(t *testing.T) {
	for name, mustRestart := range map[string]bool{"in one process": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSpaceSegment(t, shardtest.NewRecords())
			var isRepaired, wasDropped atomic.Bool
			filter := f.startFilteredPayload(func(segment header.TCP) bool {
				isDropped := segment.DestinationPort() == 1 && segment.Flags().Contains(header.TCPFlagAck) && !isRepaired.Load()
				wasDropped.CompareAndSwap(false, isDropped)
				return isDropped
			})
			first, second := requireValue(f.payload.ListenTCP(1)), requireValue(f.payload.ListenTCP(2))
			for port := range uint16(2) {
				f.openThroughAPI(port+1, []byte("command"))
			}
			f.waitUntil("the commands are saved", func() bool { return f.getNewestStream().End == custody.EndFIN })
			f.SetContact(true)
			f.waitUntil("both handshakes are committed", func() bool {
				infos := requireValue(f.Space[1].ListConnections(f.ctx, 0, 0))
				return len(infos) == 2 && infos[0].IsEstablished && infos[1].IsEstablished && wasDropped.Load()
			})
			if mustRestart {
				f.restartBehindFilter(filter)
			}
			time.Sleep(300 * time.Millisecond)
			isRepaired.Store(true)
			f.expectBytes(f.acceptFrom(first), []byte("command"))
			f.expectBytes(f.acceptFrom(second), []byte("command"))
			filter.expectAscendingPorts(t)
		})
	}
}

// The payload answers one SYN, the second stream's, and is then off for longer than a filtered port may delay others.
func TestOneAnswerBeforeAnOutageLetsNoStreamOvertake(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	var answeredAt time.Time
	filter := f.startFilteredPayload(func(segment header.TCP) bool {
		if answeredAt.IsZero() && segment.DestinationPort() == 2 {
			answeredAt = time.Now()
			return false
		}
		return segment.Flags() == header.TCPFlagSyn && (answeredAt.IsZero() || time.Since(answeredAt) < 1400*time.Millisecond)
	})
	first, second := requireValue(f.payload.ListenTCP(1)), requireValue(f.payload.ListenTCP(2))
	for port := range uint16(2) {
		f.openThroughAPI(port+1, []byte("command"))
	}
	f.SetContact(true)
	f.expectBytes(f.acceptFrom(first), []byte("command"))
	f.expectBytes(f.acceptFrom(second), []byte("command"))
	filter.expectAscendingPorts(t)
}

func TestStreamWaitsOnlyForItsOwnEngineerAndPriority(t *testing.T) {
	records, colleague := shardtest.NewRecords(), netip.MustParseAddrPort("10.144.0.2:0")
	records.Engineers[1].Customer = 1
	f := startSpaceSegment(t, records)
	f.openThroughAPI(payloadService.Port(), []byte("locked"))
	overdueID := f.getNewestStream().ID
	var isOverdue, isOverdueSeen atomic.Bool
	isOverdue.Store(true)
	f.startPayload()
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment {
		if inner.GetInfo().ID != overdueID {
			return inner
		}
		return overdueAttachment{inner, t, true, &isOverdue, &isOverdueSeen}
	})
	f.SetContact(true)
	f.waitUntil("the edge has seen the status", isOverdueSeen.Load)
	bulk := fleet.PriorityBulk
	for _, request := range []shard.OpenRequest{{DeviceAddress: colleague}, {DeviceAddress: netip.AddrPortFrom(deviceAddress, 0), Priority: &bulk}} {
		request.PayloadAddress = payloadService
		attachment := requireValue(f.Ground.OpenStream(f.ctx, request))
		t.Cleanup(attachment.Close)
		attachment.Write(0, []byte("free"))
		f.expectBytes(f.acceptFrom(f.listener), []byte("free"))
	}
}

func TestHandshakesBehindAnUnacceptedOneAreRetracted(t *testing.T) {
	t.Parallel()
	const streamCount = 4
	f := startSpaceSegment(t, shardtest.NewRecords())
	var isAccepting, hasDropped atomic.Bool
	filter := f.startFilteredPayload(func(segment header.TCP) bool {
		isDropped := !isAccepting.Load() && segment.Flags().Contains(header.TCPFlagAck)
		hasDropped.CompareAndSwap(false, isDropped)
		return isDropped
	})
	var listeners []net.Listener
	for port := range uint16(streamCount) {
		listeners = append(listeners, requireValue(f.payload.ListenTCP(port+1)))
		f.openThroughAPI(port+1, []byte("command"))
	}
	f.SetContact(true)
	f.waitUntil("the first ACK is dropped", hasDropped.Load)
	time.Sleep(timing.MaxCommittedDuration)
	f.waitUntil("only the first handshake is committed", func() bool {
		infos := requireValue(f.Space[1].ListConnections(f.ctx, 0, 0))
		return len(slices.DeleteFunc(infos, func(info custody.StreamInfo) bool { return !info.IsEstablished })) == 1
	})
	isAccepting.Store(true)
	for _, listener := range listeners {
		f.expectBytes(f.acceptFrom(listener), []byte("command"))
	}
	filter.expectAscendingPorts(t)
}

// slowAcceptance delays the commit that follows the payload's acceptance.
type slowAcceptance struct {
	shard.EdgeAttachment
	delay time.Duration
}

func (a slowAcceptance) SaveConnection(request custody.Attach, done func(error)) {
	if request.IsEstablished && !request.AwaitsAcceptance && request.After == 0 {
		time.AfterFunc(a.delay, func() { a.EdgeAttachment.SaveConnection(request, done) })
	} else {
		a.EdgeAttachment.SaveConnection(request, done)
	}
}

// The later handshakes start again after MaxHalfOpenDuration, and each answer to them probes the first connection.
func TestSlowCommitDoesNotMakeAPortSilent(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(1, []byte("first"))
	firstID := f.getNewestStream().ID
	f.openThroughAPI(1, []byte("second"))
	f.openThroughAPI(2, []byte("third"))
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment {
		if inner.GetInfo().ID != firstID {
			return inner
		}
		return slowAcceptance{inner, timing.MaxHalfOpenDuration + 3*dialorder.MaxMissCount*dialorder.ProbeInterval}
	})
	device := &ackRecorder{Device: tunnel.DialSocket(f.socketPath)}
	payload := requireValue(tunnel.NewHost(device, payloadService.Addr()))
	f.closeAtEnd(payload)
	first, second := requireValue(payload.ListenTCP(1)), requireValue(payload.ListenTCP(2))
	f.SetContact(true)
	f.expectBytes(f.acceptFrom(first), []byte("first"))
	f.expectBytes(f.acceptFrom(first), []byte("second"))
	f.expectBytes(f.acceptFrom(second), []byte("third"))
	device.expectPorts(t, 1, 1, 2)
}
