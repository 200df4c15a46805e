package transport

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
	"github.com/kovarra-orbital/passvpn/internal/transport/udpsession"
)

const (
	// socketBufferBytes is a request, which an unconfigured Linux cuts to 208 KiB.
	socketBufferBytes = 4 << 20
	// maxReadBytes bounds the input of one socket between two acknowledgements.
	maxReadBytes = 256 << 10
)

// startPoller returns a poller that ends with the network.
func (n *TLS) startPoller() (*rawio.Poller, error) {
	poller, err := rawio.NewPoller()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(n.ctx, poller.Close)
	n.goroutines.Go(poller.Run)
	return poller, nil
}

func (n *TLS) wrapUDPSocket(socket *net.UDPConn) (*rawio.Datagram, error) {
	// The calls fail only for a closed socket.
	_ = socket.SetReadBuffer(n.socketBufferBytes)
	_ = socket.SetWriteBuffer(n.socketBufferBytes)
	return rawio.NewDatagram(socket)
}

// listenUDP serves the socket that receives packets from addresses to which no session is connected.
func (n *TLS) listenUDP() error {
	// Only a socket that does not share its port fails if WireGuard's shared sockets have it.
	exclusive, err := new(net.ListenConfig).ListenPacket(n.ctx, "udp", n.GetListenAddress())
	if err != nil {
		return err
	}
	if err := exclusive.Close(); err != nil {
		return err
	}
	bound, err := (&net.ListenConfig{Control: sharePort}).ListenPacket(n.ctx, "udp", n.GetListenAddress())
	if err != nil {
		return err
	}
	socket, err := n.wrapUDPSocket(bound.(*net.UDPConn))
	if err != nil {
		return err
	}
	reader, err := n.newSocketReader(n.ctx, socket, nil)
	if err != nil {
		return err
	}
	return reader.input.WatchSocket(socket)
}

// openUDPSocket gives each session its own socket, so that it has its own buffer, and its own core when it needs one.
// At the listener it shares the port, and replies from the address that the peer dialed.
func (c *connection) openUDPSocket() (*rawio.Datagram, error) {
	var dialer net.Dialer
	if !c.isDialed {
		dialer = net.Dialer{LocalAddr: (*net.UDPAddr)(c.socket.LocalAddr().(*net.TCPAddr)), Control: sharePort}
	}
	socket, err := dialer.Dial("udp", c.socket.RemoteAddr().String())
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	return c.network.wrapUDPSocket(socket.(*net.UDPConn))
}

// socketReader passes a socket's packets to their sessions. Sockets that share a port may receive each other's packets.
type socketReader struct {
	network *TLS
	packets packetSource
	// owner is the session that sends on the socket, if any. It uses task for its deadlines, so that
	// no timeout is judged before the packets that arrived while the process was not running.
	owner *udpSession
	// task runs readPackets, and input reads the socket. They differ only with a packetQueue.
	task, input *rawio.Task

	receive   func(rawio.Message)
	receivers []*udpSession
	readBytes int
}

// newSocketReader closes socket when ctx ends. The caller continues with input.WatchSocket.
func (n *TLS) newSocketReader(ctx context.Context, socket *rawio.Datagram, owner *udpSession) (reader *socketReader, err error) {
	n.goroutines.Go(func() {
		<-ctx.Done()
		socket.Close()
	})
	reader = &socketReader{network: n, packets: socket, owner: owner}
	reader.receive = reader.receiveMessage
	reader.task, err = addTask(ctx, n.getPoller, reader.readPackets)
	if reader.input = reader.task; err == nil && socket.ReceiveBufferBytes < socketBufferBytes {
		queue := &packetQueue{}
		reader.packets = queue
		reader.input, err = addTask(ctx, n.getCopyPoller, func() {
			if socket.ReadBatch(queue.addMessage) {
				reader.input.Wake()
			}
			reader.task.Wake()
		})
	}
	return reader, err
}

// addTask returns a task that lasts until ctx ends.
func addTask(ctx context.Context, getPoller func() (*rawio.Poller, error), callback func()) (*rawio.Task, error) {
	poller, err := getPoller()
	if err != nil {
		return nil, err
	}
	task := poller.AddTask(callback)
	context.AfterFunc(ctx, task.Remove)
	return task, nil
}

func (r *socketReader) readPackets() {
	if r.owner != nil {
		r.receivers = append(r.receivers, r.owner)
	}
	hasMore := true
	for r.readBytes = 0; hasMore && r.readBytes < maxReadBytes; {
		hasMore = r.packets.ReadBatch(r.receive)
	}
	if hasMore {
		r.task.Wake()
	}
	for _, receiver := range r.receivers {
		if receiver.finishInput(); receiver != r.owner {
			receiver.postDelivery()
		}
	}
	clear(r.receivers)
	r.receivers = r.receivers[:0]
}

func (r *socketReader) receiveMessage(message rawio.Message) {
	r.readBytes += len(message.Data) + messageOverheadBytes
	// The kernel coalesces only the datagrams of one flow, which belong to one session.
	id := udpsession.ParseID(message.Data)
	index := slices.IndexFunc(r.receivers, func(receiver *udpSession) bool { return receiver.id == id })
	if index < 0 {
		found, isKnown := r.network.udpSessions.Load(id)
		if !isKnown {
			return
		}
		index, r.receivers = len(r.receivers), append(r.receivers, found.(*udpSession))
	}
	r.receivers[index].receivePackets(message)
}
