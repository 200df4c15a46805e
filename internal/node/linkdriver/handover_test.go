package linkdriver

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/station"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestHandoverFromABusyDownlinkToASlowStation(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 1, 6), pass{"gs-2", 4, 100, 9600, 9600, 10, 0})
	f.addBacklog(f.spaceStore, 1, 1e9)
	f.runUntil(8)
	command := f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 64)
	f.assertRange("time until the command is reported", f.measureDelay(func() bool { return f.groundStore.Streams[command].SendStart == 64 }), 0, 20)
}

func TestStationThatHearsNothingLosesTheSelectionUntilItRecovers(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 1, 100), pass{"gs-2", 3, 100, uplinkBPS / 2, downlinkBPS, 57, 0})
	f.addBacklog(f.groundStore, 1, 1e9)
	f.runUntil(6)
	f.memory.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		delay, _ := f.routeMessage(from, to, protocol, message)
		return delay, to.Name != "gs-1" || protocol != transport.ProtocolModem || radio.GetKind(message) != radio.KindFrames
	}
	uplink, _ := f.measureGoodput(11, 16)
	f.assertRange("utilization of the slower station", uplink/(uplinkBPS/2), 0.9, 1.05)
	f.memory.Route = f.routeMessage
	uplink, _ = f.measureGoodput(19, 24)
	f.assertRange("utilization of the recovered station", uplink/uplinkBPS, 0.9, 1.05)
}

func TestContactMovedFromACutOffStation(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 30))
	f.restartStation(station.CoreConfig{Name: "gs-1", Control: new(*f)}) // The copy keeps the old plan.
	f.addBacklog(f.groundStore, 1, 1e9)
	f.runUntil(6)
	f.cutBackhaul("gs-1")
	f.updateContact("contact-2", func(contact *fleet.Contact) { contact.Station = "gs-2" })
	uplink, _ := f.measureGoodput(12, 29)
	f.assertRange("uplink utilization", uplink/uplinkBPS, 0.9, 1.05)
}

func TestUplinkOnlyStationTransmitsAfterATwoWayOne(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 30), pass{"gs-2", 12, 45, uplinkBPS, 0, 57, 0})
	f.addBacklog(f.groundStore, 1, 1e9)
	overlap, _ := f.measureGoodput(13, 28)
	alone, _ := f.measureGoodput(32, 44)
	f.assertRange("utilization in the overlap", overlap/uplinkBPS, 0.93, 1.05)
	f.assertRange("utilization of the uplink-only station", alone/uplinkBPS, 0.75, 1.05)
}

func TestIdleUplinkOnlyPassKeepsItsHop(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 400, 9600, 0, 10, 0})
	f.runUntil(4)
	f.changeLeader()
	for _, second := range []float64{80, 101, 122, 143} {
		f.runUntil(second)
		f.assertRange("command delay", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 1, 0, 100)), 0, 3)
	}
}

func TestHandoverBetweenReceiveOnlyContacts(t *testing.T) {
	for name, passes := range map[string][2]pass{
		"adjacent":     {{"gs-1", 10, 19, 0, 20e6, 10, 0}, {"gs-1", 19, 45, 0, 20e6, 10, 0}},
		"slow overlap": {{"gs-1", 10, 19, 0, 1e6, 10, 0}, {"gs-2", 14, 45, 0, 1e6, 10, 0}},
		"late overlap": {{"gs-1", 10, 30, 0, 4e6, 10, 0}, {"gs-2", 29.8, 45, 0, 4e6, 10, 0}},
	} {
		f := newFixture(t, 1, earlierPass, passes[0], passes[1])
		f.runUntil(4)
		f.addBacklog(f.spaceStore, 1, 1e9)
		_, downlink := f.measureGoodput(10, 46)
		f.assertRange(name+": downlink utilization", downlink/float64(passes[0].downlinkBPS), 0.75, 1)
	}
}

func TestUplinkOnlyPassContinuesAfterThePreviousOne(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 22, uplinkBPS, 0, 10, defaultLoss}, pass{"gs-1", 32, 42, uplinkBPS, 0, 10, defaultLoss}, pass{"gs-1", 52, 62, uplinkBPS, 0, 10, defaultLoss})
	f.gateways["gateway-1"].config.StagingLead = 8 * time.Second
	f.runUntil(3)
	f.addBacklog(f.groundStore, 2, 2.9e6)
	f.runUntil(63)
	f.assertRange("bytes on board", float64(f.spaceStore.ReceivedBytes), 5.8e6, 5.8e6)
}

func TestSecondCutOffPassHasAFullSpool(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		measured := buildPass("gs-2", 55, 85)
		f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 40), measured)
		f.restartStation(station.CoreConfig{Name: "gs-2", SpoolLimitBytes: 24e6})
		for _, gateway := range f.gateways {
			gateway.config.StagingLead = 8 * time.Second
		}
		f.addBacklog(f.groundStore, 3, 1e9)
		f.runUntil(9)
		f.cutBackhaul("gs-1")
		f.runUntil(40)
		f.groundStore.UnheardBytes = 30 * uplinkBPS / 8
		if f.runUntil(42); hasNewLeader {
			f.changeLeader()
		}
		f.runUntil(54)
		f.cutBackhaul("gs-2")
		uplink, _ := f.measureYield(measured)
		f.assertRange("uplink yield", uplink, 0.96, 1)
	}
}
