package test

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/api"
)

// A paused leader still has the calls in its socket, and commits them once it resumes.
func TestP3TrafficRefusedDuringAPauseNeverReachesThePayload(t *testing.T) {
	const port = 1001
	f := startStockClient(t)
	f.openPass()
	requireSuccess(t, tryEcho(f.dialPort("tcp", 7), stallTimeout))
	listener, err := f.payload.ListenTCP(port)
	requireSuccess(t, err)
	socket, err := f.payload.ListenUDP(port)
	requireSuccess(t, err)

	f.applyToNodes(f.PauseNode, "gateway-2", "gateway-3")
	_, err = f.dialPort("udp", port).Write([]byte("command"))
	requireSuccess(t, err)
	if _, err := f.tryDial(net.Dialer{}, "tcp", f.getPayloadAddress(port)); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a connection returned %v, expected ECONNREFUSED", err)
	}
	var datagramKind string
	f.waitForEvent("the datagram's event", func(event api.Event) bool {
		datagramKind = event.Kind
		return event.IsDatagram
	})
	f.applyToNodes(f.ResumeNode, "gateway-2", "gateway-3")
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	requireSuccess(t, tryEcho(f.dialPort("tcp", 7), stallTimeout))

	time.AfterFunc(2*time.Second, func() { listener.Close() })
	if _, err := listener.Accept(); err == nil {
		t.Error("the refused connection reached the payload")
	}
	requireSuccess(t, socket.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, _, err = socket.ReadFrom(make([]byte, 1))
	if t.Logf("the datagram's event is %s, and reading it gave %v", datagramKind, err); err == nil && datagramKind != "outcome_unknown" {
		t.Error("the refused datagram was delivered")
	}
}

func getSendWindow(t *testing.T, connection net.Conn) (windowBytes uint32) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	requireSuccess(t, err)
	requireSuccess(t, raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		requireSuccess(t, err)
		windowBytes = info.Snd_wnd
	}))
	return windowBytes
}

func TestP3WriterGetsAZeroWindowWhileItsShardCannotCommit(t *testing.T) {
	f := startStockClient(t)
	f.openPass()
	connection := f.dialPort("tcp", 7)
	requireSuccess(t, tryEcho(connection, stallTimeout))
	f.applyToNodes(f.PauseNode, "gateway-2", "gateway-3")
	_, err := connection.Write([]byte{1})
	requireSuccess(t, err)
	for deadline := time.Now().Add(stallTimeout); getSendWindow(t, connection) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the window stayed open for %v without a commit", stallTimeout)
		}
	}
	f.applyToNodes(f.ResumeNode, "gateway-2", "gateway-3")
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	for range 2 {
		requireSuccess(t, tryEcho(connection, stallTimeout))
	}
	if getSendWindow(t, connection) == 0 {
		t.Error("the window stayed closed after the commit")
	}
}
