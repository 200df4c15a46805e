package tunnel

import (
	"net"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

func TestOnlyManyLightSendersArePaced(t *testing.T) {
	const maxPacedBytes = 32 << 10
	for name, test := range map[string]struct {
		senderCount, byteCount int
		interval               time.Duration
		isFull, isPaced        bool
	}{
		"many light senders": {100, 180, 300 * time.Microsecond, false, true},
		"one sender":         {1, 180, 300 * time.Microsecond, false, false},
		"a low rate":         {100, 180, 3 * time.Millisecond, false, false},
		"an upload":          {100, maxPacedBytes + 1, 300 * time.Microsecond, false, false},
		"a backlog":          {100, 180, 300 * time.Microsecond, true, false},
	} {
		pacer := readPacer{maxPacedBytes: maxPacedBytes}
		var now, nextReadAt time.Duration
		for index := range 1000 {
			now += test.interval
			datagram := ipv4.Message{N: test.byteCount, Addr: &net.UDPAddr{IP: net.IP{127, 0, 0, 1}, Port: index % test.senderCount}}
			nextReadAt = pacer.recordRead(now, []ipv4.Message{datagram}, test.isFull)
		}
		if isPaced := nextReadAt != 0; isPaced != test.isPaced || nextReadAt > now+readInterval {
			t.Errorf("%s: the read after %v is at %v, expected isPaced %t", name, now, nextReadAt, test.isPaced)
		}
		if pacer.recordRead(now+time.Second, nil, false) != 0 {
			t.Errorf("%s: the read after a pause is paced", name)
		}
	}
}

func TestPacedSocketReadsAtItsDeadlineAndAfterIt(t *testing.T) {
	listener := requireValue(net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback)))
	socket := requireValue(wrapUDPSocket(listener)).(*pacedSocket)
	sender := requireValue(net.DialUDP("udp", nil, socket.LocalAddr().(*net.UDPAddr)))
	defer sender.Close()
	messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 1)}}}
	for _, sendDelay := range []time.Duration{0, 10 * readInterval} {
		deadline := rawio.ReadTime() + readInterval
		socket.nextReadAt = deadline
		time.AfterFunc(sendDelay, func() { _, _ = sender.Write([]byte{1}) })
		if count, err := socket.ReadBatch(messages, 0); count != 1 || rawio.ReadTime() < deadline {
			t.Errorf("ReadBatch returned %d, %v at %v, expected 1 from %v on", count, err, rawio.ReadTime(), deadline)
		}
	}
	socket.nextReadAt = rawio.ReadTime() + time.Hour
	time.AfterFunc(readInterval, func() { _ = socket.Close() })
	if _, err := socket.ReadBatch(messages, 0); err == nil {
		t.Error("ReadBatch of a closed socket returned no error")
	}
}
