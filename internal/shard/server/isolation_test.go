package server_test

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// saveDatagram queues an IPv4 header that is followed by marker.
func saveDatagram(host *server.Host, request shard.OpenRequest, marker byte) {
	packet := slices.Concat([]byte{0x45, 11: 0}, request.DeviceAddress.Addr().AsSlice(), request.PayloadAddress.Addr().AsSlice(), []byte{marker})
	saved := make(chan error, 1)
	host.SendDatagram(shard.Datagram{DeviceAddress: request.DeviceAddress, PayloadAddress: request.PayloadAddress, Packet: packet}, func(err error) { saved <- err })
	require(0, <-saved)
}

func TestSpacecraftDropsAnotherCustomersDatagram(t *testing.T) {
	f, swapped := startFixture(t, shardtest.NewRecords()), shardtest.NewRecords()
	swapped.Payloads[1].Customer = 1
	f.SetRecords(swapped)
	saveDatagram(f.Ground, shard.OpenRequest{DeviceAddress: demoRequest.DeviceAddress, PayloadAddress: otherRequest.PayloadAddress}, 1)
	saveDatagram(f.Ground, demoRequest, 2)
	f.SetContact(true)
	if packet := f.waitForNotice().Packet; packet[len(packet)-1] != 2 {
		t.Fatalf("the first datagram on board is %v, expected the one with marker 2", packet)
	}
}

func TestCompromisedDevicesTrafficIsCancelledWithEvents(t *testing.T) {
	f, records := startFixture(t, shardtest.NewRecords()), shardtest.NewRecords()
	f.writeAll(require(f.Ground.OpenStream(f.ctx, demoRequest)), []byte("command"))
	saveDatagram(f.Ground, demoRequest, 1)
	records.Devices[0].IsRevoked, records.Devices[0].IsCompromised = true, true
	f.SetRecords(records)
	for _, kind := range []custody.EventKind{custody.EventCancelled, custody.EventDatagramExpired} {
		if event := f.waitForEvent(kind); event.Reason != "device_revoked" {
			t.Errorf("the event is %+v, expected the reason device_revoked", event)
		}
	}
}

func TestReplacedDevicesTrafficIsCancelledOnlyWithItsAccount(t *testing.T) {
	for name, isAccountRemoved := range map[string]bool{"later holder revoked": false, "account removed": true} {
		t.Run(name, func(t *testing.T) {
			f, records := startFixture(t, shardtest.NewRecords()), shardtest.NewRecords()
			if isAccountRemoved {
				f.writeAll(require(f.Ground.OpenStream(f.ctx, demoRequest)), []byte("command"))
				records.Engineers = records.Engineers[1:]
			}
			saveDatagram(f.Ground, demoRequest, 1)
			holder := records.Devices[0]
			holder.ID, holder.IsRevoked, holder.IsCompromised, holder.Session.Expiry = 3, true, true, 1
			records.Devices = append(records.Devices[1:], holder)
			if f.SetRecords(records); isAccountRemoved {
				if event := f.waitForEvent(custody.EventCancelled); event.Reason != "device_revoked" {
					t.Errorf("the event is %+v, expected the reason device_revoked", event)
				}
				return
			}
			f.SetContact(true)
			if packet := f.waitForNotice().Packet; packet[len(packet)-1] != 1 {
				t.Errorf("the datagram on board is %v, expected the one with marker 1", packet)
			}
		})
	}
}
