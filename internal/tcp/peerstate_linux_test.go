package tcp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// kernelFixture is a Stack that is connected to a Linux server.
type kernelFixture struct {
	*script
	peer     *kernelPeer
	listener *net.TCPListener
	// dropsSegment, if set, selects the Stack's segments that are lost.
	dropsSegment atomic.Pointer[func(*segment) bool]
	// dropsNextData loses the peer's next packet of over minMTU bytes.
	dropsNextData atomic.Bool
}

func newKernelFixture(t *testing.T, config Config, sysctls map[string]string) *kernelFixture {
	f := &kernelFixture{}
	send := startPath(t, pathConditions{}, 1, func(packets [][]byte) { f.peer.injectPackets(packets) })
	config.Output = func(packets [][]byte) {
		for _, packet := range packets {
			var outbound segment
			if drops := f.dropsSegment.Load(); drops == nil || !outbound.parsePacket(packet, true) || !(*drops)(&outbound) {
				send([][]byte{bytes.Clone(packet)})
			}
		}
	}
	f.script = newScript(t, config)
	f.peer = newKernelFactory(sysctls)(t, tunnelMTU, func(packets [][]byte) {
		if len(packets[0]) <= minMTU || !f.dropsNextData.Swap(false) {
			f.stack.Input(slices.DeleteFunc(packets, f.stack.InputICMP))
		}
	}).(*kernelPeer)
	listener, err := f.peer.openListener()
	requireNoError(t, err)
	closeWithContext(newTestContext(t), listener)
	f.listener = listener.(*net.TCPListener)
	return f
}

// newCookieFixture has a server that answers every SYN with a SYN cookie, as any does once its SYN queue is full.
func newCookieFixture(t *testing.T) *kernelFixture {
	t.Parallel()
	return newKernelFixture(t, Config{KeepaliveInterval: 50 * time.Millisecond}, map[string]string{"tcp_syncookies": "2"})
}

func (f *kernelFixture) setLoss(dropsSegment func(*segment) bool) {
	f.dropsSegment.Store(&dropsSegment)
}

func (f *kernelFixture) runShell(commands string) {
	command := exec.Command("sh", "-ec", commands)
	command.Stderr = os.Stderr
	requireNoError(f.t, f.peer.runInNamespace(command.Run))
}

// startHandshake returns a connection that has got its SYN-ACK.
func (f *kernelFixture) startHandshake(localPort uint16) (*BlockingConn, Record) {
	conn, err := f.stack.Dial(f.stack.NewDialRecord(Flow{netip.AddrPortFrom(localAddress.Addr(), localPort), peerAddress}), 1<<20)
	requireNoError(f.t, err)
	record, err := conn.WaitForHandshake(newTestContext(f.t))
	requireNoError(f.t, err)
	return conn, record
}

func (f *kernelFixture) acceptConnection() *net.TCPConn {
	f.t.Helper()
	accepted, err := f.listener.AcceptTCP()
	requireNoError(f.t, err)
	closeWithContext(newTestContext(f.t), accepted)
	return accepted
}

func (f *kernelFixture) writeAndClose(conn *BlockingConn, writes ...string) {
	for _, data := range writes {
		_, err := conn.Write(f.t.Context(), []byte(data))
		requireNoError(f.t, err)
	}
	requireNoError(f.t, conn.CloseWrite(f.t.Context()))
}

func expectStream(t *testing.T, source io.Reader, expected string) {
	t.Helper()
	if actual, err := io.ReadAll(source); err != nil || string(actual) != expected {
		t.Fatalf("the peer read %d bytes %.40q with error %v, expected %d bytes %.40q", len(actual), actual, err, len(expected), expected)
	}
}

func TestLinuxListenerDoesNotAcceptAProbeAsData(t *testing.T) {
	f := newCookieFixture(t)
	conn, _ := f.startHandshake(1)
	f.setLoss(func(outbound *segment) bool { return len(outbound.data) == 0 })
	conn.Establish()
	conn.RepeatHandshake()
	f.dropsSegment.Store(nil)
	f.writeAndClose(conn, "command")
	expectStream(t, f.acceptConnection(), "command")
}

func TestLinuxListenerDoesNotSkipALostFirstByte(t *testing.T) {
	for name, writes := range map[string][]string{"data": {"c", "ommand"}, "FIN": {"c", ""}} {
		t.Run(name, func(t *testing.T) {
			f := newCookieFixture(t)
			conn, _ := f.startHandshake(1)
			var isFirstByteLost atomic.Bool
			f.setLoss(func(outbound *segment) bool { return isFirstByteLost.CompareAndSwap(false, len(outbound.data) > 0) })
			conn.Establish()
			f.writeAndClose(conn, writes...)
			expectStream(t, f.acceptConnection(), writes[0]+writes[1])
		})
	}
}

func TestLinuxListenerDoesNotAcceptAnAbortedOrRebuiltHandshake(t *testing.T) {
	f := newCookieFixture(t)
	aborted, _ := f.startHandshake(1)
	aborted.AbortAndWait(newTestContext(t))
	dropped, record := f.startHandshake(2)
	dropped.Drop()
	// An earlier owner may have delivered the stream to a socket that is closed by now.
	rebuilt, err := f.stack.Rebuild(record, Progress{Sent: 7})
	requireNoError(t, err)
	expectRead(t, rebuilt, 0, "", ErrReset)
	requireNoError(t, f.listener.SetDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := f.listener.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Accept returned error %v, expected no connection", err)
	}
}

func TestLinuxListenerAcceptsARebuiltHandshakeThatSentNoByte(t *testing.T) {
	f := newCookieFixture(t)
	dropped, record := f.startHandshake(1)
	dropped.Drop()
	rebuilt, err := f.stack.Rebuild(record, Progress{})
	requireNoError(t, err)
	f.writeAndClose(rebuilt, "command")
	expectStream(t, f.acceptConnection(), "command")
}

func TestLinuxListenerThatQueuesARepeatedSYNAcceptsItsEarlierCookie(t *testing.T) {
	for name, commitDelay := range map[string]time.Duration{"before the ACK": 50 * time.Millisecond, "after the ACK": 0} {
		t.Run(name, func(t *testing.T) {
			f := newCookieFixture(t)
			conn, _ := f.startHandshake(1)
			f.runShell("echo 1 >/proc/sys/net/ipv4/tcp_syncookies")
			conn.runStep((*machine).sendSYN)
			time.Sleep(commitDelay)
			conn.Establish()
			accepted := f.acceptConnection()
			f.writeAndClose(conn, "command")
			expectStream(t, accepted, "command")
		})
	}
}

func TestLinuxListenerWithAFullAcceptQueueGetsEveryConnection(t *testing.T) {
	for name, synCookies := range map[string]string{"SYN queue": "1", "SYN cookies": "2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newKernelFixture(t, Config{}, map[string]string{"tcp_syncookies": synCookies})
			raw, err := f.listener.SyscallConn()
			requireNoError(t, err)
			requireNoError(t, raw.Control(func(descriptor uintptr) { requireNoError(t, unix.Listen(int(descriptor), 2)) }))
			// On odd ports the server sends first, so only a repeated ACK can complete the handshake.
			conns := map[int]*BlockingConn{}
			for port := 1; port <= 8; port++ {
				conns[port], _ = f.startHandshake(uint16(port))
			}
			for port := 8; port >= 1; port-- {
				conns[port].Establish()
				if conns[port].RepeatHandshake(); port%2 == 0 {
					f.writeAndClose(conns[port], "command")
				}
			}
			time.Sleep(300 * time.Millisecond)
			for range conns {
				accepted := f.acceptConnection()
				if port := accepted.RemoteAddr().(*net.TCPAddr).Port; port%2 == 1 {
					f.writeAndClose(conns[port], "command")
				}
				expectStream(t, accepted, "command")
			}
		})
	}
}

// The intervals are those of the defaults, divided by 20.
func TestLinuxConntrackKeepsAHalfClosedConnection(t *testing.T) {
	t.Parallel()
	const closeWaitTimeout = 3 * time.Second
	f := newKernelFixture(t, Config{KeepaliveInterval: defaultKeepaliveInterval / 20}, nil)
	f.runShell(`nft 'table ip firewall { chain input { type filter hook input priority 0; policy drop; ct state established accept; }; }'
		echo 3 >/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_close_wait`)
	accepted := make(chan *BlockingConn, 1)
	go func() {
		conn, _ := (<-f.requests).Accept(4096)
		accepted <- conn
	}()
	client, err := f.peer.dialLocal(newTestContext(t))
	requireNoError(t, err)
	closeWithContext(newTestContext(t), client)
	requireNoError(t, client.(peerConn).CloseWrite())
	conn := <-accepted
	expectRead(t, conn, 0, "", io.EOF)
	conn.Commit(0, true, 4096)
	// One probe is lost as well.
	var probeCount atomic.Int64
	f.setLoss(func(*segment) bool { return probeCount.Add(1) == 1 })
	time.Sleep(closeWaitTimeout * 3 / 2)
	f.writeAndClose(conn, "late reply")
	expectStream(t, client, "late reply")
}
