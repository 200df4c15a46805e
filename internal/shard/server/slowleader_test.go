package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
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

func TestLookupModeDecidesWhetherALookupWaitsForACommit(t *testing.T) {
	for _, mode := range []shard.LookupMode{shard.LookupCurrent, shard.LookupBeforeCommit, shard.LookupAfterCommit} {
		l := startLocalLeader(0, nil)
		existing := l.openConnection()
		l.group.isDeposed = true
		for _, id := range []fleet.StreamID{existing, {Spacecraft: 1, Number: 1000}} {
			isAnswered := false
			client.StartFetchInfo(l.Host.Host, id, protocol.MethodGetStream, protocol.GetStreamRequest{Stream: id, Mode: mode}, rpc.Options{}, func(custody.StreamInfo, error) { isAnswered = true })
			if l.RunFor(time.Second); isAnswered != (id == existing && mode != shard.LookupCurrent) {
				t.Errorf("isAnswered is %t without a commit, for stream %s in mode %d, expected the opposite", isAnswered, id, mode)
			}
		}
	}
}
