package tunnel

import (
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestServerHearsAClientFromEverySourcePort(t *testing.T) {
	server := startServer(t)
	for range 8 * maxServerSocketCount {
		server.Disconnect(clientAddress)
		host := startHost(t, requireValue(NewLightClient(server.buildClientConfig())), clientAddress)
		requireValue(host.Ping(newContext(t), echoService.Addr()))
	}
}

func TestMessagesReachTheSocketOfTheirWorker(t *testing.T) {
	const workerCount = 3
	sockets := requireValue(listenServerSockets(netip.MustParseAddrPort("127.0.0.1:0"), workerCount))
	timeout := time.AfterFunc(time.Minute, func() { _ = closeSockets(sockets) })
	defer func() { _, _ = timeout.Stop(), closeSockets(sockets) }()
	client := requireValue(net.Dial("udp", sockets[0].LocalAddr().String()))
	defer client.Close()
	local, counts := &wireGuard{workerCount: workerCount}, [workerCount]int{}
	for number := range 60 {
		address := netip.AddrFrom4([4]byte{10, 144, 0, byte(workerCount * number)})
		index, worker := local.newPeer(fleet.Key{}, address).allocateIndex(), SelectWorker(address, workerCount)
		requireValue(client.Write(appendWords(nil, device.MessageTransportType, index)))
		messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 8)}}}
		if requireValue(sockets[worker].ReadBatch(messages, 0)); readWord(messages[0].Buffers[0], 1) != index {
			t.Fatalf("socket %d did not get the message of %v", worker, address)
		}
		counts[worker]++
	}
	if slices.Min(counts[:]) < 15 {
		t.Errorf("the workers have %v of the devices with one remainder, expected about 20 each", counts)
	}
}

// Until its exec, a child process keeps every socket bound that its parent has closed.
func TestServerSocketsOpenWhileChildProcessesStart(t *testing.T) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for range 2 {
		group.Go(func() {
			for t.Context().Err() == nil {
				if err := exec.Command("true").Run(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 1000 {
		sockets, err := listenServerSockets(netip.MustParseAddrPort("127.0.0.1:0"), maxServerSocketCount)
		if err == nil {
			err = closeSockets(sockets)
		}
		if err != nil || len(sockets) != maxServerSocketCount {
			t.Fatalf("got %d sockets and %v, expected %d", len(sockets), err, maxServerSocketCount)
		}
	}
}
