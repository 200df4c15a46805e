package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestFrequentMessagesDoNotKeepADeadUDPSessionOpen(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, PathUDP)
	a.dialNode(b)
	waitUntil(t, func() bool { return a.isConnected() && b.isConnected() && a.GetPath("b").Kind == PathUDP })
	requireDelivery(t, a, b, ClassUrgent, 1)
	for _, value := range b.udpSessions.Range { // b then acknowledges nothing.
		value.(*udpSession).mutex.Lock()
		defer value.(*udpSession).mutex.Unlock()
	}
	waitUntil(t, func() bool {
		a.Send("b", ProtocolClock, ClassUrgent)
		time.Sleep(30 * time.Millisecond)
		return len(a.disconnects) > 0
	})
}

func TestIdleConnectionsDoNotExcludeANode(t *testing.T) {
	a, b := startPair(t, PathUDP)
	var first net.Conn
	startedAt := time.Now()
	for range maxPendingHandshakeCount + 1 {
		idle, err := net.Dial("tcp", b.GetListenAddress())
		if err != nil {
			t.Fatal(err)
		}
		defer idle.Close()
		if first == nil {
			first = idle
		}
	}
	_ = first.SetReadDeadline(startedAt.Add(tlsTimeout))
	if _, err := first.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("reading the oldest connection returned %v, expected EOF before its handshake times out", err)
	}
	a.dialNode(b)
	waitUntil(t, b.isConnected)
}
