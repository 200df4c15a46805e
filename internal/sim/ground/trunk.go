package ground

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	trunkBufferBytes   = 256 << 10
	trunkRetryInterval = 100 * time.Millisecond
	trunkHelloTimeout  = 5 * time.Second
	// A trunk sends in batches, because a virtual network is costly for each packet. So that the receiver can restore
	// the packets' spacing, each is preceded by its lead, a signed number of microseconds.
	trunkBatchInterval = 5 * time.Millisecond
	leadBytes          = 2
	// firstExtraDescriptor is that of exec.Cmd.ExtraFiles[0].
	firstExtraDescriptor = 3
)

// Part describes one machine of a network that spans several. Each gateway's machine has a trunk,
// a TCP connection that carries IP packets, to every other machine.
type Part struct {
	// Index counts first the gateways, and then the slices.
	Index int
	// GatewayAddresses has the host:port on which each gateway's machine accepts trunks.
	GatewayAddresses []string
	SliceCount       int
}

func (p *Part) listPeers() (indexes []int) {
	for index := range len(p.GatewayAddresses) + p.SliceCount {
		if index != p.Index && min(index, p.Index) < len(p.GatewayAddresses) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ConnectTrunks waits for the other parts. The files must become the ExtraFiles of the command for RunIsolated.
func (p *Part) ConnectTrunks(ctx context.Context) (files []*os.File, err error) {
	peers := p.listPeers()
	files = make([]*os.File, len(peers))
	for index, address := range p.GatewayAddresses[:min(p.Index, len(p.GatewayAddresses))] {
		for files[index], err = p.dialTrunk(ctx, address); err != nil; files[index], err = p.dialTrunk(ctx, address) {
			if sleep.For(ctx, trunkRetryInterval) != nil {
				return nil, fmt.Errorf("connect to the part at %s: %w", address, err)
			}
		}
	}
	if p.Index >= len(p.GatewayAddresses) {
		return files, nil
	}
	listener, err := net.Listen("tcp", p.GatewayAddresses[p.Index])
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for slices.Contains(files, nil) {
		if err := acceptTrunk(listener, peers, files); err != nil {
			return nil, fmt.Errorf("wait for the other parts to connect: %w", cmp.Or(ctx.Err(), err))
		}
	}
	return files, nil
}

func (p *Part) dialTrunk(ctx context.Context, address string) (*os.File, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if _, err := connection.Write([]byte{byte(p.Index)}); err != nil {
		return nil, err
	}
	return connection.(*net.TCPConn).File()
}

// acceptTrunk stores a connection in files at the position of its peer. It ignores one that names none of peers.
func acceptTrunk(listener net.Listener, peers []int, files []*os.File) error {
	connection, err := listener.Accept()
	if err != nil {
		return err
	}
	defer connection.Close()
	var hello [1]byte
	err = connection.SetReadDeadline(time.Now().Add(trunkHelloTimeout))
	_, readErr := io.ReadFull(connection, hello[:])
	if position := slices.Index(peers, int(hello[0])); readErr == nil && position >= 0 {
		files[position], err = connection.(*net.TCPConn).File()
	}
	return err
}

// trunk is the connection to another part, and the packets on their way to it.
type trunk struct {
	connection net.Conn
	departures *delayQueue
}

// inheritTrunks opens the files of ConnectTrunks.
func (n *Network) inheritTrunks() error {
	for position, peer := range n.config.Part.listPeers() {
		file := os.NewFile(uintptr(firstExtraDescriptor+position), "trunk")
		connection, err := net.FileConn(file)
		if file.Close(); err == nil {
			err = limitUnsentBytes(connection.(*net.TCPConn), trunkBufferBytes)
		}
		if err != nil {
			return fmt.Errorf("open the trunk to part %d: %w", peer, err)
		}
		n.trunks[partIndex(peer)] = trunk{connection, newDelayQueue(trunkBatchInterval)}
	}
	return nil
}

// sendPackets keeps emptying the queue after the other part has exited. If the real network is too slow, it drops
// what has waited for maxQueueDelay, as a router would, and adds it to droppedCount.
func (t trunk) sendPackets(droppedCount *atomic.Int64) {
	var buffer []byte
	for batch := range t.departures.iterateBatches(trunkBufferBytes / mtu) {
		buffer = buffer[:0]
		earliest := time.Now().Add(-maxQueueDelay)
		for _, due := range batch {
			if due.arrival.Before(earliest) {
				dropped, _ := parseFrame(due.data)
				droppedCount.Add(int64(dropped.countSegments()))
			} else {
				buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(due.lead.Microseconds())), due.data...)
			}
		}
		_, _ = t.connection.Write(buffer)
	}
}

// readTrunk passes each frame of input to handle, until input ends or is malformed.
func readTrunk(input io.Reader, handle func(data []byte, lead time.Duration)) {
	const prefixBytes = leadBytes + virtioBytes
	for reader := bufio.NewReaderSize(input, trunkBufferBytes); ; {
		data, err := reader.Peek(prefixBytes + header.IPv4MinimumSize)
		if err == nil {
			data, err = reader.Peek(prefixBytes + int(header.IPv4(data[prefixBytes:]).TotalLength()))
		}
		if err != nil || len(data) < prefixBytes+header.IPv4MinimumSize {
			return
		}
		handle(data[leadBytes:], time.Duration(int16(binary.BigEndian.Uint16(data)))*time.Microsecond)
		_, _ = reader.Discard(len(data)) // The bytes are buffered.
	}
}
