package ground

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	trunkRetryInterval = 100 * time.Millisecond
	trunkHelloTimeout  = 5 * time.Second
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
	// MinDelay is the shortest delay of any path at any time. A trunk may hold a packet that long to fill its batches.
	MinDelay time.Duration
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

// inheritTrunks opens the files of ConnectTrunks.
func (n *Network) inheritTrunks() error {
	for position, peer := range n.config.Part.listPeers() {
		connection := descriptor(firstExtraDescriptor + position)
		if err := connection.configureTrunk(trunkBufferBytes); err != nil {
			return fmt.Errorf("open the trunk to part %d: %w", peer, err)
		}
		n.trunks[partIndex(peer)] = newTrunk(connection, n.maxHold)
	}
	return nil
}
