package tunnel

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/conn"
)

const (
	udpBufferBytes = 7 << 20
	// maxSegmentCount full-size messages fit in one UDP write.
	maxSegmentCount = 44
)

// DatagramSocket is a UDP socket as package ipv4 wraps it. Each buffer of a written message is one datagram.
type DatagramSocket interface {
	ReadBatch(messages []ipv4.Message, flags int) (int, error)
	WriteBatch(messages []ipv4.Message, flags int) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// newBind returns a UDP transport for WireGuard on address. The library's own can only listen on all addresses,
// and with segment offload it loses every batch on a route that needs IP fragmentation.
func newBind(address netip.Addr) conn.Bind {
	if !hasSegmentOffload && (!address.IsValid() || address.IsUnspecified()) {
		return conn.NewStdNetBind()
	}
	return &addressBind{address: address}
}

// addressBind is a conn.Bind on one local address, or on all if that is unspecified.
type addressBind struct {
	address netip.Addr
	socket  atomic.Pointer[ipv4.PacketConn]
}

func (b *addressBind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	udp, err := listenUDP(netip.AddrPortFrom(b.address, port))
	if err != nil {
		return nil, 0, err
	}
	socket := ipv4.NewPacketConn(udp)
	b.socket.Store(socket)
	messages := make([]ipv4.Message, batchSize)
	receive := func(packets [][]byte, sizes []int, endpoints []conn.Endpoint) (int, error) {
		for index := range packets {
			messages[index].Buffers = packets[index : index+1]
		}
		count, err := socket.ReadBatch(messages[:len(packets)], 0)
		if err != nil {
			return 0, err
		}
		for index, message := range messages[:count] {
			sizes[index] = message.N
			source := message.Addr.(*net.UDPAddr).AddrPort()
			endpoints[index] = &conn.StdNetEndpoint{AddrPort: netip.AddrPortFrom(source.Addr().Unmap(), source.Port())}
		}
		return count, nil
	}
	return []conn.ReceiveFunc{receive}, udp.LocalAddr().(*net.UDPAddr).AddrPort().Port(), nil
}

// listenUDP opens a socket with large buffers. The kernel caps them at net.core.rmem_max and wmem_max.
func listenUDP(address netip.AddrPort) (*net.UDPConn, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	if err := enlargeBuffers(socket); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func enlargeBuffers(socket *net.UDPConn) error {
	return errors.Join(socket.SetReadBuffer(udpBufferBytes), socket.SetWriteBuffer(udpBufferBytes))
}

func (b *addressBind) Send(packets [][]byte, endpoint conn.Endpoint) error {
	socket := b.socket.Load()
	if socket == nil {
		return net.ErrClosed
	}
	return writeDatagrams(socket, packets, udpPath{remote: endpoint.(*conn.StdNetEndpoint).AddrPort})
}

// udpPath is a peer's address, and the local IPv4 address that it sent to, if known.
// A NAT drops a reply from any other address of this machine.
type udpPath struct {
	remote netip.AddrPort
	local  netip.Addr
}

// datagramDecoder appends the IP packets of a datagram, which the kernel may have joined from several of segmentSize bytes.
type datagramDecoder func(packets [][]byte, now time.Time, datagram []byte, segmentSize int, source udpPath) [][]byte

// readDatagrams delivers the packets from socket until the port is closed. prepare, unless nil, precedes the decoding of up to prefetchCount datagrams.
func (p *port) readDatagrams(socket DatagramSocket, bufferBytes int, appendPackets datagramDecoder, prepare func([]ipv4.Message)) {
	var isBacklogged bool
	var datagrams []ipv4.Message
	var packets [][]byte
	for count := 0; !p.isClosed(); {
		// The batch grows only when it is filled, so an idle socket has few buffers.
		for isFilled := count == len(datagrams); isFilled && len(datagrams) < min(max(2*count, 1), maxReadCount); {
			datagrams = append(datagrams, ipv4.Message{Buffers: [][]byte{make([]byte, bufferBytes)}, OOB: make([]byte, controlBytes)})
		}
		var err error
		if count, err = socket.ReadBatch(datagrams, 0); err != nil {
			count = 0
		}
		now := time.Now()
		if isFull := count == maxReadCount; isFull != isBacklogged {
			isBacklogged = isFull
			p.backlogs.setStart(socket, isFull, now)
		}
		for index := range count {
			if index%prefetchCount == 0 && prepare != nil {
				prepare(datagrams[index:min(index+prefetchCount, count)])
			}
			datagram := &datagrams[index]
			remote := datagram.Addr.(*net.UDPAddr).AddrPort()
			segmentSize, local := decodeControl(datagram.OOB[:datagram.NN], bufferBytes)
			packets = appendPackets(packets, now, datagram.Buffers[0][:datagram.N], segmentSize, udpPath{remote, local})
		}
		if len(packets) > 0 {
			p.deliverPackets(packets)
		}
		packets = packets[:0]
	}
}

// backlogTable has, for each socket whose latest read filled a batch, the time of the first of those reads.
type backlogTable struct {
	mutex  sync.Mutex
	starts map[DatagramSocket]time.Time
}

func (t *backlogTable) setStart(socket DatagramSocket, isBacklogged bool, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.starts == nil {
		t.starts = map[DatagramSocket]time.Time{}
	}
	if t.starts[socket] = now; !isBacklogged {
		delete(t.starts, socket)
	}
}

// GetBacklogAge returns the longest time for which a reader has not emptied its socket.
func (p *port) GetBacklogAge() (age time.Duration) {
	p.backlogs.mutex.Lock()
	defer p.backlogs.mutex.Unlock()
	for _, start := range p.backlogs.starts {
		age = max(age, time.Since(start))
	}
	return age
}

// writeArguments holds what a call through DatagramSocket would move to the heap.
type writeArguments struct {
	messages [1]ipv4.Message
	address  net.UDPAddr
	host     [16]byte
	control  [controlBytes]byte
}

var writeArgumentPool = sync.Pool{New: func() any { return new(writeArguments) }}

// writeDatagrams sends each run of packets of one size in one write, where the route allows it.
func writeDatagrams(socket DatagramSocket, packets [][]byte, destination udpPath) error {
	arguments, host := writeArgumentPool.Get().(*writeArguments), destination.remote.Addr()
	defer writeArgumentPool.Put(arguments)
	arguments.host = host.As16()
	arguments.address = net.UDPAddr{IP: arguments.host[len(arguments.host)-host.BitLen()/8:], Port: int(destination.remote.Port()), Zone: host.Zone()}
	sourceControl := appendSourceControl(arguments.control[:0], destination.local)
	for canSegment := hasSegmentOffload; len(packets) > 0; {
		count, size := 1, len(packets[0])
		for canSegment && count < min(len(packets), maxSegmentCount) && len(packets[count-1]) == size && len(packets[count]) <= size {
			count++
		}
		arguments.messages[0] = ipv4.Message{Buffers: packets[:count], Addr: &arguments.address, OOB: sourceControl}
		if count > 1 {
			arguments.messages[0].OOB = appendSegmentControl(sourceControl, size)
		}
		switch _, err := socket.WriteBatch(arguments.messages[:], 0); {
		case err == nil:
			packets = packets[count:]
		case count > 1: // The kernel refuses to segment on a route that needs IP fragmentation.
			canSegment = false
		default:
			return err
		}
	}
	return nil
}

func (b *addressBind) Close() error {
	if socket := b.socket.Swap(nil); socket != nil {
		return socket.Close()
	}
	return nil
}

func (b *addressBind) ParseEndpoint(text string) (conn.Endpoint, error) {
	address, err := netip.ParseAddrPort(text)
	return &conn.StdNetEndpoint{AddrPort: address}, err
}

func (b *addressBind) SetMark(uint32) error { return errors.ErrUnsupported }
func (b *addressBind) BatchSize() int       { return batchSize }
