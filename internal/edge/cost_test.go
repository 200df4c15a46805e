package edge

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file measures the edge alone: without WireGuard, and with a custody that saves everything at once.

type instantService struct {
	shard.Service
	streamCount atomic.Uint64
}

func (s *instantService) OpenStream(_ context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	return &instantAttachment{number: s.streamCount.Add(1), connection: request.Connection, status: shard.Status{Credit: 1 << 40}}, nil
}

type instantAttachment struct {
	shard.Attachment
	number     uint64
	connection []byte

	mutex    sync.Mutex
	status   shard.Status
	callback func()
}

func (a *instantAttachment) GetInfo() custody.StreamInfo {
	return custody.StreamInfo{ID: fleet.StreamID{Number: a.number}, Connection: a.connection}
}

func (a *instantAttachment) GetStatus() (shard.Status, <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.status, nil
}

func (a *instantAttachment) Write(offset uint64, data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.status.Saved = offset + uint64(len(data))
	a.callback()
}

func (a *instantAttachment) AfterChange(_ <-chan struct{}, callback func()) { a.callback = callback }
func (*instantAttachment) Detach(context.Context, shard.Detachment) error   { return nil }
func (*instantAttachment) Close()                                           {}

// scriptedClient sends one segment at a time.
type scriptedClient struct {
	network *netInterface
	// answers has the sequence number of each segment from the edge.
	answers chan uint32
	packets [][]byte
}

type scriptedFlow struct{ index, sequence, ack uint32 }

func startScriptedClient(t testing.TB) *scriptedClient {
	edge := newEdge(&instantService{}, policy{isAllowed: func(_, _ netip.Addr) bool { return true }})
	device, other := tunnel.NewPipe(tunnel.MTU)
	c := &scriptedClient{network: &netInterface{device: device}, answers: make(chan uint32, 16), packets: [][]byte{make([]byte, tunnel.MTU)}}
	c.network.sendPackets = func(packets [][]byte) { c.answers <- header.TCP(header.IPv4(packets[0]).Payload()).SequenceNumber() }
	requireValue(0, edge.addInterface(c.network, tcp.Config{IsInputAuthenticated: true}))
	owned := newPeer(c.network, deviceAddress, 1)
	owned.epoch.Store(1)
	close(owned.claimed)
	c.network.findPeer = func(netip.Addr) *peer { return owned }
	edge.workers.startTask(owned.waitForEnd)
	t.Cleanup(func() { _, _ = edge.Close(), other.Close() })
	return c
}

func (c *scriptedClient) sendSegment(flow *scriptedFlow, flags header.TCPFlags, byteCount int) {
	ip := header.IPv4(c.packets[0][:header.IPv4MinimumSize+header.TCPMinimumSize+byteCount])
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip)), Protocol: uint8(header.TCPProtocolNumber),
		SrcAddr: tcpip.AddrFrom4(deviceAddress.As4()), DstAddr: tcpip.AddrFrom4(payloadService.Addr().As4()),
	})
	header.TCP(ip.Payload()).Encode(&header.TCPFields{
		SrcPort: uint16(1 + flow.index%60_000), DstPort: uint16(1 + flow.index/60_000), SeqNum: flow.sequence, AckNum: flow.ack,
		DataOffset: header.TCPMinimumSize, Flags: flags, WindowSize: 1 << 15,
	})
	c.packets[0], flow.sequence = ip, flow.sequence+uint32(byteCount)
	c.network.receivePackets(c.packets)
}

func (c *scriptedClient) openFlow(index int) scriptedFlow {
	flow := scriptedFlow{index: uint32(index)}
	c.sendSegment(&flow, header.TCPFlagSyn, 0)
	flow.sequence, flow.ack = 1, <-c.answers+1
	return flow
}

func (c *scriptedClient) writeBytes(flow *scriptedFlow, byteCount int) {
	c.sendSegment(flow, header.TCPFlagAck, byteCount)
	<-c.answers
}

func measureLiveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

func BenchmarkSmallWrite(b *testing.B) {
	client, flows := startScriptedClient(b), make([]scriptedFlow, 10_000)
	initialBytes := measureLiveBytes()
	for index := range flows {
		flows[index] = client.openFlow(index)
		client.writeBytes(&flows[index], 100)
	}
	for index := 0; b.Loop(); index++ {
		client.writeBytes(&flows[index%len(flows)], 100)
	}
	b.ReportMetric((measureLiveBytes()-initialBytes)/float64(len(flows)), "B/connection")
}

func BenchmarkNewConnection(b *testing.B) {
	client := startScriptedClient(b)
	for index := 0; b.Loop(); index++ {
		flow := client.openFlow(index)
		client.writeBytes(&flow, 200)
		client.sendSegment(&flow, header.TCPFlagRst, 0)
	}
}
