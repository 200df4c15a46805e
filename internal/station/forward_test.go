package station

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestHandoverIsMakeBeforeBreak(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 3, 10), buildContact("gs-2", "sat-1", 7, 15))
	f.startRoutedUplink()
	f.assertRoutesAt(2.9)
	f.assertRoutesAt(3.06, "gs-1")
	f.assertRoutesAt(8, "gs-1", "gs-2")
	f.assertRoutesAt(9.06, "gs-2", "gs-1")
	f.assertRoutesAt(10, "gs-2")
	f.assertRoutesAt(16)
	f.assertArrivals("sat-1", 4, 13, 1499, 1501)  // 9 s at 6 ms a frame.
	f.assertArrivals("gateway-1", 8, 9, 398, 402) // Both stations hear each frame.
	f.assertArrivals("gateway-2", 0, 16, 0, 0)
	f.assertRecordCount(channel.TypeUplinkIdle, 3.1, 0)
}

func TestRouteFollowsLock(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.setOutage(3, 5)
	f.startRoutedUplink()
	f.assertRoutesAt(3.06)
	f.assertRoutesAt(5.06, "gs-1")
	f.runUntil(6)
	f.assertArrivals("sat-1", 5, 6, 145, 167)
	f.assertRecordCount(channel.TypeLateFrame, 3.001, 0)
	f.loops["radio-1"].Pause()
	f.assertRoutesAt(7.2)
	f.loops["radio-1"].Resume()
	f.assertRoutesAt(7.3, "gs-1")
}

func TestHighestLiveFenceWins(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.startUnroutedUplink()
	f.runUntil(3.01)
	f.gateways["gateway-2"].Subscribe(1, fleet.Fence{Epoch: 2, Term: 1})
	f.runUntil(5)
	f.assertArrivals("gateway-2", 3.11, 3.21, 19, 21)
	f.assertArrivals("gateway-1", 3.12, 5, 0, 0)
	f.assertArrivals("sat-1", 3.1, 5, 0, 0)
	f.loops["gateway-2"].Pause()
	f.runUntil(8)
	f.assertArrivals("gateway-1", 7, 8, 199, 201)
	f.loops["gateway-2"].Resume()
	f.runUntil(9)
	f.gateways["gateway-2"].Unsubscribe(1)
	f.runUntil(10)
	f.assertArrivals("gateway-1", 8.11, 9.09, 0, 0)
	f.assertArrivals("gateway-2", 9.11, 10, 0, 0)
}

func TestStationServesContactsOnSeveralRadios(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 4), buildContact("gs-1", "sat-2", 2, 6))
	f.gateways["gateway-2"].Subscribe(2, fleet.Fence{Epoch: 1, Term: 1})
	f.assertRoutesAt(3, "gs-1", "gs-1")
	f.runUntil(7)
	f.assertArrivals("gateway-1", 0, 7, 595, 600)
	f.assertArrivals("gateway-2", 0, 7, 795, 800)
}

func TestConfigErrorsNameTheSetting(t *testing.T) {
	common := node.Config{Peers: map[string]string{"radio-1": "127.0.0.1:1"}}
	for expected, radios := range map[string][]string{"radios is missing": nil, "no address in peers": {"radio-2"}, "at least one gateway": {"radio-1"}} {
		if err := (&Config{Config: common, Radios: radios}).Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// FuzzMessage sends one message to every handler. The route of gs-1 must be the only one afterwards.
func FuzzMessage(f *testing.F) {
	const contact = "gs-1-sat-1"
	announcement := route.Announcement{Contact: contact, Sequence: 99, State: route.StateWithdrawn, End: toTime(9)}
	f.Add(radio.EncodeValue(backhaul.KindUpdate, route.Update{SentAt: toTime(0.1), Announcements: []route.Announcement{announcement}}))
	f.Add(radio.EncodeValue(backhaul.KindSubscriptions, backhaul.Subscriptions{Fences: map[fleet.ContactID]fleet.Fence{contact: {}}}))
	f.Add(radio.EncodeValue(backhaul.KindReserve, segmentcache.Update{Contact: contact, Grant: &segmentcache.Grant{Permit: []byte{1}}}))
	f.Add(bytes.Join(backhaul.Downlink{Contact: contact, Items: [][]byte{{1}}}.Encode(), nil))
	f.Add(radio.EncodeValue(radio.KindStatus, radio.Status{Contact: contact, Link: radio.Link{IsLocked: true}}))
	f.Add(append(backhaul.Uplink{Contact: contact}.EncodeHeader(), 0, 1, 1))
	f.Add(bytes.Join(backhaul.Downlink{Contact: contact, Items: [][]byte{{1}}}.Encode(), nil))
	f.Add(radio.EncodeValue(backhaul.KindSpoolUpdate, segmentcache.Update{Contact: contact, Grant: &segmentcache.Grant{}, Entries: []segmentcache.Entry{{Pieces: []segmentcache.Piece{{End: 1}}}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		f := newFixture(t, buildContact("gs-1", "sat-1", 0, 9))
		f.runUntil(0.1)
		f.networks["gs-2"].Send("gateway-1", transport.ProtocolBackhaul, transport.ClassBulk, message)
		f.networks["gateway-2"].Send("gs-1", transport.ProtocolBackhaul, transport.ClassBulk, message)
		radio.SendMessage(f.networks["radio-1"], "gs-1", message)
		radio.SendMessage(f.networks["radio-1"], "sat-1", message)
		f.assertRoutesAt(0.2, "gs-1")
	})
}

func TestPauseInsideContactLosesNoUplinkFrame(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.runUntil(2)
	f.startUnroutedUplink()
	f.runUntil(3)
	f.loops["gs-1"].Pause()
	f.runUntil(3.8)
	f.loops["gs-1"].Resume()
	f.runUntil(4)
	f.loops["gateway-1"].Pause()
	f.runUntil(6)
	f.assertArrivals("sat-1", 0, 6, 200, 200)
}
