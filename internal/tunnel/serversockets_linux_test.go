package tunnel

import (
	"net/netip"
	"os/exec"
	"sync"
	"testing"
)

func TestServerHearsAClientFromEverySourcePort(t *testing.T) {
	server := startServer(t)
	for range 8 * maxServerSocketCount {
		server.Disconnect(clientAddress)
		host := startHost(t, requireValue(NewLightClient(server.buildClientConfig())), clientAddress)
		requireValue(host.Ping(newContext(t), echoService.Addr()))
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
