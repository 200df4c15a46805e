package linkdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

func TestPlannedChangeOfTheUplinkLosesNoDatagram(t *testing.T) {
	const datagramCount = 600
	for _, later := range []fleet.RatePeriod{{DownlinkBPS: downlinkBPS}, {UplinkBPS: 25_000, DownlinkBPS: downlinkBPS}, {UplinkBPS: 500_000}} {
		f := newFixtureWithConditions(t, 1, conditions{backhaulDelay: 150 * time.Millisecond}, buildPass("gs-2", 1, 4), pass{"gs-1", 10, 20, 500_000, downlinkBPS, 10, 0}, pass{"gs-2", 25, 50, uplinkBPS, downlinkBPS, 10, 0})
		var contacts []fleet.Contact
		for _, contact := range f.plan.ListSpacecraftContacts("sat-1", 0, plan.MaxTime) {
			contacts = append(contacts, *contact)
		}
		later.Start = toTime(14)
		contacts[1].Rates = append(slices.Clone(contacts[1].Rates), later)
		var err error
		if f.plan, err = plan.New(2, 0, contacts); err != nil {
			t.Fatal(err)
		}
		f.runUntil(6)
		for range datagramCount {
			f.groundStore.QueueDatagram(1000)
		}
		f.runUntil(50)
		f.assertRange(fmt.Sprintf("datagrams on board after a change to %+v", later), float64(len(f.spaceStore.ReceivedDatagrams)), datagramCount, datagramCount)
	}
}

func TestStationTracksNoContactAfterItsMaxAutonomy(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 20, 60))
	records := f.registry.Records
	records.Groups = []fleet.Placement{{Group: records.Spacecraft[0].Shard, Replicas: f.ListGateways()}}
	f.registry = fleet.NewRegistry(records)
	f.restartStation(station.CoreConfig{Name: "gs-1", MaxAutonomy: 3 * time.Second})
	hasLock := func() bool {
		return slices.ContainsFunc(f.records, func(record channel.Record) bool { return record.Type == channel.TypeLock && record.Station == "gs-1" })
	}
	f.runUntil(6)
	f.cutBackhaul("gs-1")
	if f.runUntil(30); hasLock() {
		t.Error("the station has lock 24 s after the loss of its backhaul")
	}
	delete(f.backhauls, "gs-1")
	if f.runUntil(33); !hasLock() {
		t.Error("the station has no lock 3 s after the return of its backhaul")
	}
}
