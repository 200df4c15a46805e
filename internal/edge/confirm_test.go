package edge

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestStaleSYNDoesNotReachThePayload(t *testing.T) {
	f, device := startLossyFixture(t, func(service testService) testService { return service })
	f.startPayload()
	f.SetContact(true)
	device.dropsInput.Store(true)
	f.startDial()
	f.waitUntil("the SYN is committed", func() bool {
		return len(requireValue(f.Ground.ListConnections(f.ctx, 1, 1))) == 1
	})
	f.openThroughAPI(payloadService.Port(), []byte("later"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("later"))
}

// firstFlowDropper lets only the SYN of its first connection pass.
type firstFlowDropper struct {
	tunnel.Device
	firstPort atomic.Uint32
	isStopped atomic.Bool
}

func (d *firstFlowDropper) Send(packets [][]byte) {
	d.Device.Send(slices.DeleteFunc(packets, func(packet []byte) bool {
		segment := header.TCP(header.IPv4(packet).Payload())
		if header.IPv4(packet).TransportProtocol() != header.TCPProtocolNumber || d.isStopped.Load() {
			return false
		}
		d.firstPort.CompareAndSwap(0, uint32(segment.SourcePort()))
		return uint32(segment.SourcePort()) == d.firstPort.Load() && segment.Flags() != header.TCPFlagSyn
	}))
}

func startFirstFlowLoss(t *testing.T) (*fixture, *firstFlowDropper) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.client = requireValue(tunnel.NewClient(f.buildClientConfig(1)))
	device := &firstFlowDropper{Device: f.client}
	f.engineer = requireValue(tunnel.NewHost(device, deviceAddress))
	f.closeAtEnd(f.engineer)
	f.startPayload()
	f.SetContact(true)
	return f, device
}

func TestLaterConnectionWaitsForAHandshakeWhoseACKWasLost(t *testing.T) {
	f, device := startFirstFlowLoss(t)
	first := f.dialFrom(f.engineer, payloadService)
	sendAndClose(f.dialFrom(f.engineer, payloadService), []byte("second"))
	time.Sleep(timing.RetryInterval)
	device.isStopped.Store(true)
	sendAndClose(first, []byte("first"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("first"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("second"))
}

func TestLaterConnectionOvertakesALateHandshakeInAGap(t *testing.T) {
	f, device := startFirstFlowLoss(t)
	f.SetContact(false)
	waitForSavedBytes := func(byteCount int) {
		f.waitUntil("the bytes are saved", func() bool {
			return slices.ContainsFunc(requireValue(f.Ground.ListStreams(f.ctx, shard.StreamFilter{})), func(info custody.StreamInfo) bool { return info.SavedBytes == uint64(byteCount) })
		})
	}
	first := f.dialFrom(f.engineer, payloadService)
	sendAndClose(f.dialFrom(f.engineer, payloadService), []byte("second"))
	waitForSavedBytes(len("second"))
	device.isStopped.Store(true)
	sendAndClose(first, []byte("first"))
	waitForSavedBytes(len("first"))
	f.SetContact(true)
	f.expectBytes(f.acceptFrom(f.listener), []byte("second"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("first"))
}

func TestDuplicateSYNOfAPayloadDoesNotReachTheGround(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.SetContact(true)
	opened := make(chan struct{}, 2)
	payload, record := f.startStackPayload(interceptedService{f.newSpaceService(), func() { opened <- struct{}{} }})
	duplicate := record
	duplicate.Flow.Local = netip.AddrPortFrom(record.Flow.Local.Addr(), 1)
	payload.run(func() { requireValue(payload.stack.Dial(duplicate, 4096)).Drop() })
	<-opened
	f.waitUntil("the spacecraft has no stream", func() bool { return len(requireValue(f.Space[1].ListConnections(f.ctx, 0, 0))) == 0 })
	payload.dial(record)
	var streams []custody.StreamInfo
	f.waitUntil("the ground has the second stream", func() bool {
		streams = requireValue(f.Ground.ListStreams(f.ctx, shard.StreamFilter{}))
		return slices.ContainsFunc(streams, func(info custody.StreamInfo) bool { return info.Spec.PayloadAddress == record.Flow.Local })
	})
	if len(streams) != 1 {
		t.Errorf("the ground has the streams %+v, expected 1", streams)
	}
}

// The lost answer could have been the RST of a client that was refused.
func TestP3LaterConnectionDoesNotConfirmAnUnansweredHandshake(t *testing.T) {
	f, _ := startFirstFlowLoss(t)
	f.dialFrom(f.engineer, payloadService)
	second := f.dialFrom(f.engineer, payloadService)
	if actual := f.acceptFrom(f.listener).RemoteAddr(); actual.String() != second.LocalAddr().String() {
		t.Errorf("the payload first accepted %v, expected %v", actual, second.LocalAddr())
	}
}
