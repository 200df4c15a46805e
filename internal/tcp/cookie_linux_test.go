package tcp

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

func (f *kernelFixture) openAcceptedConnection() (*BlockingConn, *net.TCPConn) {
	conn, _ := f.startHandshake(1)
	conn.Establish()
	requireNoError(f.t, conn.WaitForAcceptance(newTestContext(f.t)))
	return conn, f.acceptConnection()
}

func (f *kernelFixture) deliverBytes(conn *BlockingConn, accepted *net.TCPConn, data string) {
	_, err := conn.Write(f.t.Context(), []byte(data))
	requireNoError(f.t, err)
	_, err = io.ReadFull(accepted, make([]byte, len(data)))
	requireNoError(f.t, err)
}

func (f *kernelFixture) expectResetWithoutSecondConnection(conn *BlockingConn) {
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

func TestLinuxListenerDoesNotAcceptAFINAsANewConnection(t *testing.T) {
	for name, isRetransmission := range map[string]bool{"first": false, "retransmission": true} {
		t.Run(name, func(t *testing.T) {
			f := newCookieFixture(t)
			conn, accepted := f.openAcceptedConnection()
			conn.SetKeepaliveInterval(time.Minute)
			var isLosingFINs, hasLostFIN atomic.Bool
			isLosingFINs.Store(isRetransmission)
			f.setLoss(func(outbound *segment) bool {
				isLost := outbound.hasFlag(flagFIN) && isLosingFINs.Load()
				hasLostFIN.CompareAndSwap(false, isLost)
				return isLost
			})
			if isRetransmission {
				for requireNoError(t, conn.CloseWrite(t.Context())); !hasLostFIN.Load(); {
					time.Sleep(time.Millisecond)
				}
			}
			restoreOutput := f.dropServerOutput()
			requireNoError(t, errors.Join(accepted.SetLinger(0), accepted.Close()))
			restoreOutput()
			isLosingFINs.Store(false)
			_ = conn.CloseWrite(t.Context()) // A probe may have found the reset already.
			f.expectResetWithoutSecondConnection(conn)
		})
	}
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
				_, _ = m.writeData([]byte("erase all\n"), false)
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
		hasSentByte.CompareAndSwap(false, len(outbound.data) > 0)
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

func TestLinuxServerTakesTheWindowOfARebuiltConnection(t *testing.T) {
	for name, smallWriteCount := range map[string]int{"one small write": 1, "many small writes": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const request, smallWrite, credit = "0123456789", "9000000\n", 1 << 20
			f, ctx := newKernelFixture(t, Config{}, nil), newTestContext(t)
			conn, record := f.startHandshake(1)
			conn.Establish()
			accepted := f.acceptConnection()
			f.deliverBytes(conn, accepted, request)
			var saved uint64
			saveBytes := func() {
				_, data, err := conn.Read(ctx)
				requireNoError(t, err)
				saved += uint64(len(data))
				conn.Commit(saved, false, credit)
			}
			for range smallWriteCount {
				_, err := accepted.Write([]byte(smallWrite))
				requireNoError(t, err)
				saveBytes()
			}
			go func() { _, _ = accepted.Write(make([]byte, 2*credit)) }()
			for credit-saved >= 1<<localWindowScale {
				saveBytes()
			}
			waitForTCPInfo(t, accepted, func(info *unix.TCPInfo) bool { return info.Unacked == 0 && info.Snd_wnd == 0 })
			conn.Drop()
			conn, err := f.stack.Rebuild(record, Progress{Saved: saved, Credit: 2 * credit, Delivered: uint64(len(request)), Sent: uint64(len(request))})
			requireNoError(t, err)
			for saved < credit+credit/2 {
				saveBytes()
			}
		})
	}
}

func waitForTCPInfo(t *testing.T, conn *net.TCPConn, isExpected func(*unix.TCPInfo) bool) {
	raw, err := conn.SyscallConn()
	requireNoError(t, err)
	for isDone := false; !isDone; time.Sleep(time.Millisecond) {
		requireNoError(t, raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			requireNoError(t, err)
			isDone = isExpected(info)
		}))
	}
}

func TestLinuxAbortAfterAFINDiffersFromADeletedSocket(t *testing.T) {
	for name, isAborted := range map[string]bool{"abort": true, "close": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newKernelFixture(t, Config{}, map[string]string{"tcp_fin_timeout": "1"})
			conn, accepted := f.openAcceptedConnection()
			f.deliverBytes(conn, accepted, "a request of some length")
			requireNoError(t, accepted.CloseWrite())
			expectRead(t, conn, 0, "", io.EOF)
			conn.Commit(0, true, 0)
			waitForTCPInfo(t, accepted, func(info *unix.TCPInfo) bool { return info.State == unix.BPF_TCP_FIN_WAIT2 })
			if isAborted {
				requireNoError(t, accepted.SetLinger(0))
			} else {
				conn.SetKeepaliveInterval(300 * time.Millisecond)
			}
			requireNoError(t, accepted.Close())
			state, changed := conn.GetState()
			for ; state.Err == nil; state, changed = conn.GetState() {
				<-changed
			}
			expectEqual(t, "IsAbortedAfterFIN", state.IsAbortedAfterFIN, isAborted)
		})
	}
}
