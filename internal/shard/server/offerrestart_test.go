package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestSuccessorOfAFinishedConnectionIsOfferedAfterARestart(t *testing.T) {
	l := startLocalLeader(1, nil)
	l.group.store.StartSession(custody.PeerBoot{})
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
	l.group.store.SaveReports([]custody.Report{{Number: 2, Spec: spec}, {Number: 4, After: 2, Spec: spec}})
	l.RunFor(100 * time.Millisecond)
	for _, command := range []custody.Command{
		{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, {Operation: &custody.Detach{Stop: custody.StopComplete}},
	} {
		command.Stream = fleet.StreamID{Spacecraft: 1, Number: 2}
		l.SendCommand(command, rpc.Options{}, func(protocol.StreamReply, error) {})
		l.RunFor(100 * time.Millisecond)
	}
	l.group.machine.StopLeading()
	l.offered = nil
	l.group.machine.StartLeading(fleet.Fence{Term: 2})
	if l.RunFor(3 * offer.RepeatInterval); !slices.Contains(l.offered, 4) {
		t.Errorf("offered streams are %v, expected 4", l.offered)
	}
}
