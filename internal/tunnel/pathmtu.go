package tunnel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	minPathMTU = 576
	// pathMTULifetime is the least time between two searches that were answered.
	pathMTULifetime = 15 * time.Second
	mtuProbeTimeout = 2 * time.Second
	// mtuReorderWindow is the wait, after the first reply, for a larger one.
	mtuReorderWindow = 100 * time.Millisecond
	// quotedBytes covers the IP and TCP headers.
	quotedBytes = 128
)

// mtuCandidates are multiples of WireGuard's padding. 1,200 bytes fit in IPv6 packets of 1,280.
var mtuCandidates = []int{MTU, 1408, 1392, 1376, 1360, 1344, 1328, 1312, 1280, 1248, 1216, 1200, 1024, minPathMTU}

// pathMTUDevice is a tunnel client that measures which packets reach the gateway. Its port queues ICMP errors for the receiver.
type pathMTUDevice struct {
	*port
	client   Device
	address  netip.Addr
	onChange func(mtu int)
	echoID   uint16
	mtu      atomic.Int64
	// largePacketSent starts a search, so an idle tunnel sends no probe.
	largePacketSent chan struct{}
	replySizes      chan int
}

// DiscoverPathMTU wraps and takes ownership of the client of the device at address. It pings the gateway with packets of
// several sizes, and answers a packet that is too large with "fragmentation needed", as the router that drops it should have.
func DiscoverPathMTU(client Device, address netip.Addr, onChange func(mtu int)) Device {
	d := &pathMTUDevice{
		port: newPort(), client: client, address: address, onChange: onChange, echoID: uint16(rand.Uint32()),
		largePacketSent: make(chan struct{}, 1), replySizes: make(chan int, 2*len(mtuCandidates)),
	}
	d.mtu.Store(MTU)
	client.SetReceiver(func(packets [][]byte) { d.deliverPackets(slices.DeleteFunc(slices.Clone(packets), d.takeProbeReply)) })
	go d.drainQueue(batchSize, func(packets [][]byte) error {
		d.deliverPackets(packets)
		return nil
	})
	go d.runSearches()
	return d
}

func (d *pathMTUDevice) GetMTU() int        { return int(d.mtu.Load()) }
func (d *pathMTUDevice) CountDrops() uint64 { return d.client.CountDrops() }

func (d *pathMTUDevice) Close() error {
	d.closePort()
	return d.client.Close()
}

// Send drops each packet that it answers with an error, because its sender will repeat it.
func (d *pathMTUDevice) Send(packets [][]byte) {
	runStart := 0
	for index, packet := range packets {
		ip, mtu := header.IPv4(packet), d.GetMTU()
		if len(packet) >= minPathMTU {
			signalChannel(d.largePacketSent)
		}
		if len(packet) > mtu && ip.IsValid(len(packet)) && ip.Flags()&header.IPv4FlagDontFragment != 0 {
			d.port.Send([][]byte{tcp.BuildICMP(ip.DestinationAddress(), ip.SourceAddress(),
				header.ICMPv4DstUnreachable, header.ICMPv4FragmentationNeeded, uint32(mtu), packet[:quotedBytes])})
			d.client.Send(packets[runStart:index])
			runStart = index + 1
		}
	}
	d.client.Send(packets[runStart:])
}

func (d *pathMTUDevice) takeProbeReply(packet []byte) bool {
	ip := header.IPv4(packet)
	if !ip.IsValid(len(packet)) || ip.TransportProtocol() != header.ICMPv4ProtocolNumber || ip.SourceAddress().As4() != fleet.DNSAddress.As4() {
		return false
	}
	if reply := header.ICMPv4(ip.Payload()); ip.TotalLength() < minPathMTU || reply.Type() != header.ICMPv4EchoReply || reply.Ident() != d.echoID {
		return false
	}
	select {
	case d.replySizes <- int(ip.TotalLength()):
	default:
	}
	return true
}

func (d *pathMTUDevice) runSearches() {
	for answeredAt := (time.Time{}); ; {
		select {
		case <-d.largePacketSent:
		case <-d.closed:
			return
		}
		if time.Since(answeredAt) < pathMTULifetime {
			continue
		}
		mtu := d.probeSizes([]int{MTU, minPathMTU})
		if mtu != 0 && mtu != MTU {
			mtu = d.probeSizes(mtuCandidates)
		}
		if mtu == 0 {
			continue
		}
		if answeredAt = time.Now(); d.mtu.Swap(int64(mtu)) != int64(mtu) {
			d.onChange(mtu)
		}
	}
}

// probeSizes sends two pings of each size, and returns the largest that is answered, or 0.
func (d *pathMTUDevice) probeSizes(sizes []int) (largest int) {
	for len(d.replySizes) > 0 {
		<-d.replySizes
	}
	for _, size := range slices.Repeat(sizes, 2) {
		d.client.Send([][]byte{tcp.BuildICMP(tcpip.AddrFrom4(d.address.As4()), tcpip.AddrFrom4(fleet.DNSAddress.As4()),
			header.ICMPv4Echo, 0, uint32(d.echoID)<<16, make([]byte, size-header.IPv4MinimumSize-header.ICMPv4MinimumSize))})
	}
	for timeout := time.After(mtuProbeTimeout); largest < MTU; {
		select {
		case size := <-d.replySizes:
			largest, timeout = max(largest, size), time.After(mtuReorderWindow)
		case <-timeout:
			return largest
		case <-d.closed:
			return 0
		}
	}
	return largest
}
