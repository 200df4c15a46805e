package tunnel

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/ipv4"
)

// backloggedSocket fills a batch every millisecond while isFull returns true.
type backloggedSocket struct {
	DatagramSocket
	isFull func() bool
}

func (s backloggedSocket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	if time.Sleep(time.Millisecond); !s.isFull() {
		return 0, nil
	}
	for index := range messages {
		messages[index].Addr = net.UDPAddrFromAddrPort(loopback)
	}
	return len(messages), nil
}

func TestBacklogAgeGrowsUntilTheSocketIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := newPort(), time.Now()
		socket := &backloggedSocket{isFull: func() bool { return time.Since(start) < 2*time.Second }}
		go p.readDatagrams(socket, MTU, func(packets [][]byte, _ time.Time, _ []byte, _ int, _ udpPath) [][]byte { return packets }, nil)
		time.Sleep(time.Second)
		first := p.GetBacklogAge()
		time.Sleep(2 * time.Second)
		if second := p.GetBacklogAge(); first < 900*time.Millisecond || first > time.Second || second != 0 {
			t.Errorf("the ages are %s and %s, expected about 1 s and 0", first, second)
		}
		p.closePort()
		time.Sleep(time.Second)
	})
}
