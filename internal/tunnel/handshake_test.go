package tunnel

import (
	"net/netip"
	"testing"
	"time"

	"passvpn/internal/fleet"
)

func TestInitiationsCarryTheClusterTime(t *testing.T) {
	first := startServer(t)
	client := requireValue(NewClient(first.buildClientConfig()))
	host := startHost(t, client, clientAddress)
	checkEcho(t, dialEcho(t, host), 1000)
	clientEndpoint, now := first.GetEndpoint(clientAddress), fleet.FromTime(time.Now())
	first.Disconnect(clientAddress)
	for _, step := range []struct {
		clusterTime fleet.Time
		isAccepted  bool
	}{{0, false}, {now.Add(2 * time.Hour), true}, {now.Add(time.Hour), false}, {now.Add(3 * time.Hour), true}} {
		server := requireValue(NewServer(ServerConfig{
			PrivateKey: serverKey, ListenAddress: loopback, Registry: first.currentRegistry.Load,
			Clock: fleet.ClockFunc(func() fleet.Time {
				if step.clusterTime == 0 {
					return 0
				}
				return step.clusterTime.Add(time.Since(now.ToTime()))
			}),
		}))
		startEchoHost(t, server)
		tryTakeover := func() bool {
			server.Connect(clientAddress, clientEndpoint)
			time.Sleep(100 * time.Millisecond)
			known := server.getPeer(clientAddress)
			known.mutex.Lock()
			isActive := known.current != nil
			known.mutex.Unlock()
			return isActive && client.GetEndpoint() == netip.AddrPortFrom(loopback.Addr(), server.GetPort())
		}
		if step.isAccepted {
			waitUntil(t, "the client roams", tryTakeover)
			checkEcho(t, dialEcho(t, host), 1000)
		}
		for range 2 {
			if !step.isAccepted && tryTakeover() {
				t.Fatalf("the client accepted a handshake at cluster time %s", step.clusterTime)
			}
		}
		server.Disconnect(clientAddress)
	}
}
