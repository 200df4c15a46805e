package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestP3DatagramWaitsForASlowLeader(t *testing.T) {
	l, datagram := startLocalLeader(0, nil), shard.Datagram{Packet: []byte("packet")}
	datagram.DeviceAddress, datagram.PayloadAddress = l.addFlow()
	l.group.isDeposed = true
	var results []error
	l.SendDatagram(datagram, func(err error) { results = append(results, err) })
	l.RunFor(20 * time.Second)
	l.group.isDeposed = false
	for _, commit := range l.group.postponed {
		l.group.loop.Post(commit)
	}
	if l.RunFor(time.Second); len(results) != 1 || results[0] != nil {
		t.Errorf("SendDatagram gave %v for a commit of 20 s, expected one nil", results)
	}
}
