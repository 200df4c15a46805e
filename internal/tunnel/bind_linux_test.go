package tunnel

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
)

func TestLinuxBindSendsABatchAboveTheInterfaceMTU(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		runInNetworkNamespace(t)
		return
	}
	link := requireValue(netlink.LinkByName("lo"))
	if netlink.LinkSetMTU(link, 1400) != nil || netlink.LinkSetUp(link) != nil {
		t.Fatal("cannot configure the loopback interface")
	}
	for _, host := range []string{"127.0.0.1:0", "[::1]:0"} {
		server, bind := requireValue(net.ListenPacket("udp", host)), newBind(netip.Addr{})
		if _, _, err := bind.Open(0); err != nil {
			t.Fatal(err)
		}
		packets := [][]byte{make([]byte, 1452, 1<<16), make([]byte, 1452), make([]byte, 1452)}
		if err := bind.Send(packets, requireValue(bind.ParseEndpoint(server.LocalAddr().String()))); err != nil {
			t.Fatalf("send to %s: %v", host, err)
		}
		_ = server.SetDeadline(time.Now().Add(testTimeout))
		for range packets {
			if count, _, err := server.ReadFrom(make([]byte, 2000)); count != 1452 {
				t.Fatalf("read %d bytes on %s, error %v", count, host, err)
			}
		}
	}
}
