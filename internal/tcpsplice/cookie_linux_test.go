package tcpsplice

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dropServerOutput loses the server's packets until the result is called.
func (f *kernelFixture) dropServerOutput() (restore func()) {
	f.runShell(`nft 'table ip loss { chain output { type filter hook output priority 0; policy drop; }; }'`)
	return func() { f.runShell("nft delete table ip loss") }
}

func (f *kernelFixture) openAcceptedConnection() (*Conn, *net.TCPConn) {
	conn, _ := f.startHandshake(1)
	conn.Establish()
	requireNoError(f.t, conn.WaitForAcceptance(newTestContext(f.t)))
	return conn, f.acceptConnection()
}

func (f *kernelFixture) deliverBytes(conn *Conn, accepted *net.TCPConn, data string) {
	_, err := conn.Write(f.t.Context(), []byte(data))
	requireNoError(f.t, err)
	_, err = io.ReadFull(accepted, make([]byte, len(data)))
	requireNoError(f.t, err)
}

func (f *kernelFixture) expectResetWithoutSecondConnection(conn *Conn) {
	f.t.Helper()
	requireNoError(f.t, f.listener.SetDeadline(time.Now().Add(time.Second)))
	if _, err := f.listener.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		f.t.Fatalf("Accept returned error %v, expected no second connection", err)
	}
	if _, _, err := conn.Read(newTestContext(f.t)); !errors.Is(err, ErrReset) {
		f.t.Fatalf("Read returned error %v, expected ErrReset", err)
	}
}

func TestLinuxListenerDoesNotAcceptARetransmissionAsANewConnection(t *testing.T) {
	f := newCookieFixture(t)
	conn, accepted := f.openAcceptedConnection()
	conn.SetKeepaliveInterval(time.Minute)
	restoreOutput := f.dropServerOutput()
	f.deliverBytes(conn, accepted, "fire thruster\n")
	requireNoError(t, errors.Join(accepted.SetLinger(0), accepted.Close()))
	restoreOutput()
	conn.RepeatHandshake()
	f.expectResetWithoutSecondConnection(conn)
}

// Linux 6.1 accepts its cookie wherever the two directions have carried about the same number of bytes.
func TestLinuxListenerDoesNotAcceptATailAsANewConnection(t *testing.T) {
	for name, exchange := range map[string]struct{ request, reply string }{"one byte": {"#", ""}, "echo": {"# a long comment ", "# a long comment "}} {
		t.Run(name, func(t *testing.T) {
			f := newCookieFixture(t)
			conn, accepted := f.openAcceptedConnection()
			conn.SetKeepaliveInterval(time.Minute)
			f.deliverBytes(conn, accepted, exchange.request)
			for state, changed := conn.GetState(); state.Acked == 0 && state.Err == nil; state, changed = conn.GetState() {
				<-changed
			}
			if exchange.reply != "" {
				_, err := accepted.Write([]byte(exchange.reply))
				requireNoError(t, err)
				expectRead(t, conn, 0, exchange.reply, nil)
			}
			restoreOutput := f.dropServerOutput()
			requireNoError(t, errors.Join(accepted.SetLinger(0), accepted.Close()))
			restoreOutput()
			conn.runStep(func(m *machine) {
				m.commitBytes(int64(len(exchange.reply)), 1<<20)
				_, _ = m.writeData([]byte("erase all\n"))
			})
			f.expectResetWithoutSecondConnection(conn)
		})
	}
}

func TestLinuxListenerGetsNoByteBeforeItHasASocket(t *testing.T) {
	f := newCookieFixture(t)
	conn, _ := f.startHandshake(1)
	var hasSentByte atomic.Bool
	f.setLoss(func(outbound *segment) bool {
		hasSentByte.CompareAndSwap(false, len(outbound.payload) > 0)
		return true
	})
	conn.Establish()
	f.writeAndClose(conn, "command")
	expectEqual(t, "hasSentByte", hasSentByte.Load(), false)
	f.dropsSegment.Store(nil)
	expectStream(t, f.acceptConnection(), "command")
}

func TestLinuxListenerWithDeferredAcceptGetsTheStream(t *testing.T) {
	t.Parallel()
	f := newKernelFixture(t, Config{}, nil)
	raw, err := f.listener.SyscallConn()
	requireNoError(t, err)
	requireNoError(t, raw.Control(func(descriptor uintptr) {
		requireNoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 3600))
	}))
	conn, _ := f.startHandshake(1)
	conn.Establish()
	f.writeAndClose(conn, "command")
	expectStream(t, f.acceptConnection(), "command")
}
