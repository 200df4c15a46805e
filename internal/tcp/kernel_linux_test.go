package tcp

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// kernelPeer is Linux TCP behind a TUN device in an anonymous network namespace.
type kernelPeer struct {
	device *os.File
	// tasks run on the only thread that is in the namespace.
	tasks chan func()
}

func (p *kernelPeer) runInNamespace(task func() error) error {
	result := make(chan error)
	p.tasks <- func() { result <- task() }
	return <-result
}

// newKernelFactory returns a factory of peers with the given net.ipv4 sysctls.
func newKernelFactory(sysctls map[string]string) peerFactory {
	return func(t testing.TB, mtu int, output func([][]byte)) tcpPeer {
		peer := &kernelPeer{tasks: make(chan func())}
		go func() {
			runtime.LockOSThread() // never unlocked, so the thread and its namespace end with the goroutine
			for task := range peer.tasks {
				task()
			}
		}()
		t.Cleanup(func() { close(peer.tasks) })
		err := peer.runInNamespace(func() error { return unix.Unshare(unix.CLONE_NEWNET) })
		if errors.Is(err, os.ErrPermission) && os.Getenv("CI") != "true" {
			t.Skip("creating a network namespace requires root")
		}
		requireNoError(t, err)
		requireNoError(t, peer.runInNamespace(func() error { return peer.configureNamespace(mtu, sysctls) }))
		closeWithContext(t.Context(), peer.device)
		startGoroutine(t, func() {
			for {
				packet := make([]byte, mtu)
				length, err := peer.device.Read(packet)
				if err != nil {
					return
				}
				output([][]byte{packet[:length]})
			}
		})
		return peer
	}
}

func (p *kernelPeer) configureNamespace(mtu int, sysctls map[string]string) error {
	for name, value := range sysctls {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	link := &netlink.Tuntap{LinkAttrs: netlink.NewLinkAttrs(), Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1}
	link.Name = "splice0"
	if err := netlink.LinkAdd(link); err != nil {
		return err
	}
	p.device = link.Fds[0]
	address := &netlink.Addr{IPNet: &net.IPNet{IP: peerAddress.Addr().AsSlice(), Mask: net.CIDRMask(24, 32)}}
	return errors.Join(netlink.LinkSetMTU(link, mtu), netlink.LinkSetTxQLen(link, 1<<14), netlink.AddrAdd(link, address), netlink.LinkSetUp(link))
}

func (p *kernelPeer) injectPackets(packets [][]byte) {
	for _, packet := range packets {
		_, _ = p.device.Write(packet) // an error is a lost packet
	}
}

func (p *kernelPeer) dialLocal(ctx context.Context) (conn net.Conn, err error) {
	err = p.runInNamespace(func() (err error) {
		conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp4", localAddress.String())
		return err
	})
	return conn, err
}

func (p *kernelPeer) openListener() (listener net.Listener, err error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	err = p.runInNamespace(func() (err error) {
		listener, err = config.Listen(context.Background(), "tcp4", peerAddress.String())
		return err
	})
	return listener, err
}

func TestTransfersWithLinuxPeer(t *testing.T) {
	t.Parallel()
	runScenarios(t, newKernelFactory(nil))
}

func TestTransfersWithLinuxPeerVariants(t *testing.T) {
	t.Parallel()
	for name, sysctls := range map[string]map[string]string{
		"reno":          {"tcp_congestion_control": "reno"},
		"no timestamps": {"tcp_timestamps": "0"},
		"no options":    {"tcp_timestamps": "0", "tcp_sack": "0", "tcp_window_scaling": "0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newKernelFactory(sysctls), addFaults(scenario{uploadBytes: transferBytes, downloadBytes: transferBytes}))
		})
	}
}

func TestLinuxPeerConfirmsAReset(t *testing.T) { checkResetConfirmation(t, newKernelFactory(nil)) }

func BenchmarkTransferWithLinuxPeer(b *testing.B) {
	runTransferBenchmarks(b, newKernelFactory(nil))
}
