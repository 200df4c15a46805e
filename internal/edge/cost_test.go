package edge

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file runs the edge alone, in virtual time: without WireGuard, and with a custody that saves everything at once.

type instantService struct {
	shard.EdgeService
	loop        loop.Loop
	streamCount uint64
}

func (s *instantService) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.streamCount++
	info := custody.StreamInfo{ID: fleet.StreamID{Number: s.streamCount}, Connection: request.Connection}
	s.loop.Post(func() { done(&instantAttachment{info: info, status: shard.Status{Credit: 1 << 40}}, nil) })
}

type instantAttachment struct {
	shard.EdgeAttachment
	info     custody.StreamInfo
	status   shard.Status
	observer shard.StatusObserver
}

func (a *instantAttachment) Write(offset uint64, data []byte) {
	a.status.Saved = offset + uint64(len(data))
	a.observer.HandleStatusChange()
}

func (a *instantAttachment) GetInfo() *custody.StreamInfo              { return &a.info }
func (a *instantAttachment) PeekStatus() shard.Status                  { return a.status }
func (a *instantAttachment) SetObserver(observer shard.StatusObserver) { a.observer = observer }
func (*instantAttachment) Detach(_ shard.Detachment, done func(error)) { done(nil) }
func (*instantAttachment) Prefetch(int)                                {}
func (*instantAttachment) Close()                                      {}

// inlineLoop runs posted callbacks when the test says so, without the allocations of a virtual loop.
type inlineLoop struct {
	*loop.Virtual
	posted []func()
}

func (l *inlineLoop) Post(callback func()) { l.posted = append(l.posted, callback) }

func (l *inlineLoop) runPosted() {
	for index := 0; index < len(l.posted); index++ {
		l.posted[index]()
	}
	l.posted = l.posted[:0]
}

// scriptedClient is a device that sends one segment at a time.
type scriptedClient struct {
	*loop.Scheduler
	loop *inlineLoop
	peer *peer
	// receive gets the edge's packets.
	receive func(packets [][]byte)
	// answerCount counts them by default. answerSequence is the sequence number of the latest.
	answerCount    int
	answerSequence uint32
	packets        [][]byte
}

type scriptedFlow struct{ index, sequence, ack uint32 }

func (c *scriptedClient) Send(packets [][]byte) { c.receive(packets) }
func (*scriptedClient) GetMTU() int             { return tunnel.MTU }
func (*scriptedClient) CountDrops() uint64      { return 0 }

func startScriptedClient() *scriptedClient {
	c := &scriptedClient{Scheduler: loop.NewScheduler(1), packets: [][]byte{make([]byte, tunnel.MTU)}}
	c.loop = &inlineLoop{Virtual: c.NewLoop()}
	c.receive = func(packets [][]byte) {
		c.answerCount, c.answerSequence = c.answerCount+len(packets), header.TCP(header.IPv4(packets[0]).Payload()).SequenceNumber()
	}
	config := Config{Loop: c.loop, Service: &instantService{loop: c.loop}, Random: rand.New(rand.NewPCG(1, 1)), ReadWallClock: time.Now, Timing: timing}
	network := &netInterface{device: c, sendPackets: c.Send, findPeer: func(netip.Addr) *peer { return c.peer }}
	requireValue(0, requireValue(newEdge(config, &Spacecraft{})).addInterface(network, tcp.Config{IsInputAuthenticated: true}))
	c.peer = newPeer(network, deviceAddress, 1)
	c.peer.epoch = 1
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
	c.peer.network.receivePackets(c.packets)
	c.loop.runPosted()
}

func (c *scriptedClient) openFlow(index int) scriptedFlow {
	flow := scriptedFlow{index: uint32(index)}
	c.sendSegment(&flow, header.TCPFlagSyn, 0)
	flow.sequence, flow.ack = 1, c.answerSequence+1
	return flow
}

func (c *scriptedClient) writeBytes(flow *scriptedFlow, byteCount int) {
	previousCount := c.answerCount
	if c.sendSegment(flow, header.TCPFlagAck, byteCount); c.answerCount != previousCount+1 {
		panic("the write did not get one ACK")
	}
}

func measureLiveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

func BenchmarkSmallWrite(b *testing.B) {
	client, flows := startScriptedClient(), make([]scriptedFlow, 10_000)
	initialBytes := measureLiveBytes()
	for index := range flows {
		flows[index] = client.openFlow(index)
		client.writeBytes(&flows[index], 100)
	}
	for index := 0; b.Loop(); index++ {
		client.writeBytes(&flows[index%len(flows)], 100)
	}
	b.ReportMetric((measureLiveBytes()-initialBytes)/float64(len(flows)), "B/connection")
	runtime.KeepAlive(client)
}

func BenchmarkNewConnection(b *testing.B) {
	client := startScriptedClient()
	for index := 0; b.Loop(); index++ {
		flow := client.openFlow(index)
		client.writeBytes(&flow, 200)
		client.sendSegment(&flow, header.TCPFlagRst, 0)
	}
}
