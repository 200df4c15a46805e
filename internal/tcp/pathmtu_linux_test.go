package tcp

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLinuxServerBehindASmallMTU(t *testing.T) {
	for name, icmpVerdict := range map[string]string{"ICMP": "accept", "black hole": "drop"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			router, server := newKernelFixture(t, Config{}, map[string]string{"ip_forward": "1"}), newKernelFixture(t, Config{}, nil)
			var serverThread int
			_ = server.peer.runInNamespace(func() error { serverThread = unix.Gettid(); return nil })
			router.runShell(fmt.Sprintf(`ip link add hop mtu 1280 type veth peer hop netns %d
				ip address flush splice0; ip address add 198.51.100.3/24 dev hop; ip link set hop up; ip route add %s dev splice0
				nft 'table ip firewall { chain output { type filter hook output priority 0; ip protocol icmp %s; }; }'`,
				serverThread, localAddress.Addr(), icmpVerdict))
			server.runShell(fmt.Sprintf(`ip address flush splice0; ip address add %s/24 dev hop; ip link set hop mtu 1500 up
				ip route add %s via 198.51.100.3`, peerAddress.Addr(), localAddress.Addr()))
			for port, byteCount := range map[uint16]int{1: 5000, 2: 500_000} {
				conn, _ := router.startHandshake(port)
				conn.Establish()
				data := generateBytes(1, byteCount)
				startGoroutine(t, func() {
					_, _ = conn.Write(t.Context(), data)
					_ = conn.CloseWrite(t.Context())
				})
				expectStream(t, server.acceptConnection(), string(data))
			}
		})
	}
}
