package hop

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

func TestFalseCreditDoesNotGrowTheSender(t *testing.T) {
	_, acceptor := newConnectedEnds(t, airtime.Rates{Send: 2e6, Receive: 2e6}, &Counters{})
	acceptor.receiveChunk(kindAck, LaneBulk, (&acknowledgement{limit: 1 << 30}).encode())
	acceptor.Send(LaneBulk, make([]byte, 30e6))
	for len(acceptor.AppendFrame(0, nil)) > 0 {
	}
	if count := len(acceptor.senders[LaneBulk].blocks); count > 10_000 {
		t.Errorf("%d blocks are unacknowledged, expected at most 10000", count)
	}
}

func TestUnusableParityTakesBoundedMemory(t *testing.T) {
	dialer, _ := newConnectedEnds(t, airtime.Rates{Send: 2e6, Receive: 2e6}, &Counters{})
	for index := range 20_000 {
		dialer.receiveChunk(kindParity, LaneBulk, (&parityShard{span: span{uint64(index / 100), 2 + index%100}, data: []byte{0, 1, 2}}).encode())
	}
	if count := uint64(len(dialer.receivers[LaneBulk].parity)); count > dialer.windowBlocks {
		t.Errorf("%d groups have parity, expected at most %d", count, dialer.windowBlocks)
	}
}

func TestTinyMessagesTakeBoundedMemory(t *testing.T) {
	dialer, _ := newConnectedEnds(t, airtime.Rates{Send: 2e6, Receive: 2e6}, &Counters{})
	for number := range uint64(2000) {
		dialer.receiveBlock(LaneBulk, number, make([]byte, 1400))
	}
	if count := len(dialer.receivers[LaneBulk].assembler.messages); count > 200_000 {
		t.Errorf("%d messages are ready, expected at most 200000", count)
	}
}
