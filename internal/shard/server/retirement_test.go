package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestLeaderRefusesARetiredDevicesDatagramFromAStaleGateway(t *testing.T) {
	l := startLocalLeader(0, nil)
	device, payload := l.addFlow()
	records := l.config.GetRegistry().Records
	records.Devices = []fleet.Device{{ID: 1, Engineer: 1, Address: device.Addr(), IsRevoked: true}}
	registry := fleet.NewRegistry(records)
	l.config.GetRegistry = func() *fleet.Registry { return registry }
	batch := protocol.DatagramBatch{Spacecraft: 1, Datagrams: []protocol.DatagramRequest{{
		Spec: custody.Spec{Customer: 1, DeviceAddress: device, PayloadAddress: payload, Lifetime: time.Hour},
		Save: custody.SaveDatagram{Incarnation: 1, Counter: 1, Datagram: custody.Datagram{Length: 1, Device: 1}},
	}}}
	var refusals []*shard.RefusalError
	protocol.MethodSendDatagrams.Call(l.router, 1, batch, rpc.Options{Body: []byte{1}}, func(reply []*shard.RefusalError, _ []byte, _ error) { refusals = reply })
	l.RunFor(2 * time.Second)
	if len(refusals) != 1 || refusals[0] == nil || refusals[0].Reason != leader.ReasonDeviceRevoked {
		t.Errorf("the refusals are %v, expected one with the reason %s", refusals, leader.ReasonDeviceRevoked)
	}
}
