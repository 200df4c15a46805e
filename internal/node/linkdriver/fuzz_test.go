package linkdriver

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire/fuzzinput"
)

// FuzzStationValues gives the station of a planned pass any rates and spool statuses. It must not make
// the gateway release its whole backlog, and the next pass, at another station, must work.
func FuzzStationValues(f *testing.F) {
	const maxReleasedBytes = 16 << 20
	f.Add([]byte{0, byte(route.StateActive), 255, 255, 0, 255})
	f.Add(fuzzinput.GenerateSeed(1, 60))
	f.Fuzz(func(t *testing.T, data []byte) {
		f := newFixture(t, 1, buildPass("gs-1", 1, 4), buildPass("gs-2", 5, 7))
		number := f.openStream(f.groundStore, 1, fleet.PriorityBulk, 2*maxReleasedBytes)
		f.runUntil(2)
		f.loops["gs-1"].Kill()
		_, network := f.addNode("gs-1", fleet.RoleStation)
		var last segmentcache.Update
		var statusCount uint64
		network.SetHandler(transport.ProtocolBackhaul, func(_ transport.Peer, message []byte) {
			if radio.GetKind(message) == backhaul.KindSpoolUpdate {
				if last, _ = radio.DecodeValue[segmentcache.Update](message); last.Number == 0 {
					statusCount = 0
				}
			}
		})
		for input := (&fuzzinput.Reader{Data: data}); len(input.Data) > 0 && f.Now() < toTime(4); {
			var message []byte
			if input.ReadIndex(2) == 0 {
				announcement := route.Announcement{
					Contact: "contact-1", Prefix: f.registry.GetSpacecraft(1).Prefix, End: toTime(4), State: route.State(input.ReadIndex(256)),
					UplinkBPS: fuzzinput.ReadValue[uint64](input), DownlinkBPS: fuzzinput.ReadValue[uint64](input),
				}
				update := route.Update{Incarnation: 2, SentAt: f.Now() + 1, Announcements: []route.Announcement{announcement}}
				message = radio.EncodeValue(backhaul.KindUpdate, backhaul.Update{Update: update, UnansweredFor: fuzzinput.ReadValue[time.Duration](input)})
			} else {
				status, stream := fuzzinput.ReadValue[segmentcache.Status](input), fuzzinput.ReadValue[segmentcache.StreamStatus](input)
				stream.Stream, statusCount = number, statusCount+1
				status.Contact, status.Fence, status.Epoch, status.Number, status.Streams = last.Contact, last.Fence, last.Epoch, statusCount-1, append(status.Streams, stream)
				message = radio.EncodeValue(backhaul.KindSpoolStatus, status)
			}
			network.Send("gateway-1", transport.ProtocolBackhaul, transport.ClassUrgent, message)
			f.scheduler.RunFor(time.Duration(input.ReadIndex(256)) * time.Millisecond)
		}
		uplink, _ := f.measureGoodput(6, 7)
		if releasedBytes := f.groundStore.Streams[number].SendLimit; releasedBytes > maxReleasedBytes || uplink < uplinkBPS/2 {
			t.Fatalf("%d bytes were released and the next pass had %.0f bit/s, expected at most %d and at least %d", releasedBytes, uplink, maxReleasedBytes, uplinkBPS/2)
		}
	})
}
