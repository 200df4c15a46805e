package linkdriver

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// updateContact replaces the plan with one that has only the changed contact.
func (f *fixture) updateContact(id fleet.ContactID, update func(*fleet.Contact)) {
	contact := *f.plan.GetContact("sat-1", id)
	update(&contact)
	contact.Rates = []fleet.RatePeriod{{Start: contact.Start, UplinkBPS: uplinkBPS, DownlinkBPS: downlinkBPS}}
	var err error
	if f.plan, err = plan.New(2, 0, []fleet.Contact{contact}); err != nil {
		f.t.Fatal(err)
	}
	f.gateways["gateway-1"].ObservePlan()
}

func TestPostponedContactKeepsNoSpool(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		f := newFixture(t, 1, earlierPass, buildPass("gs-1", 115, 415))
		records := f.registry.Records
		records.Groups = []fleet.Placement{{Group: records.Spacecraft[0].Shard, Replicas: f.ListGateways()}}
		f.registry = fleet.NewRegistry(records)
		f.runUntil(3)
		command := f.openStream(f.groundStore, 1, 0, 200)
		f.runUntil(10)
		f.updateContact("contact-2", func(contact *fleet.Contact) { contact.Start, contact.End = toTime(145), toTime(445) })
		if hasNewLeader {
			f.changeLeader()
		}
		f.runUntil(14)
		f.cancelStream(command)
		if f.runUntil(16); len(f.gateways["gateway-2"].ListSpools(fleet.StreamID{Spacecraft: 1, Number: command})) > 0 {
			t.Error("the new leader has no confirmation 2 s after the cancellation")
		}
		f.cutBackhaul("gs-1")
		f.runUntil(150)
		f.assertRange("cancelled bytes on board", f.countDurableBytes(command), 0, 0)
	}
}

func TestRecallStaysOpenWhileACutOffStationFollowsAnEarlierPlan(t *testing.T) {
	for name, update := range map[string]func(*fleet.Contact){
		"other station": func(contact *fleet.Contact) { contact.Station = "gs-2" },
		"other ID":      func(contact *fleet.Contact) { contact.ID = "other" },
		"shortened":     func(contact *fleet.Contact) { contact.Start, contact.End = toTime(11), toTime(12) },
	} {
		for _, leader := range []string{"gateway-1", "gateway-2"} {
			f := newFixture(t, 1, earlierPass, buildPass("gs-1", 100, 400))
			f.runUntil(3)
			command := f.openStream(f.groundStore, 1, 0, 200)
			f.runUntil(6)
			f.cutBackhaul("gs-1")
			f.runUntil(10)
			f.updateContact("contact-2", update)
			if f.runUntil(14); leader == "gateway-2" {
				f.changeLeader()
			}
			f.cancelStream(command)
			isListed := func() bool {
				return slices.ContainsFunc(f.gateways[leader].ListSpools(fleet.StreamID{Spacecraft: 1, Number: command}), func(spool custody.SpoolInfo) bool {
					return spool.Station == "gs-1" && spool.Contact == "contact-2" && spool.IsRecalling && spool.IsCutOff
				})
			}
			if f.runUntil(20); !isListed() {
				t.Errorf("%s, %s: the cut-off station is not listed", name, leader)
			}
			delete(f.backhauls, "gs-1")
			if f.runUntil(25); len(f.gateways[leader].ListSpools(fleet.StreamID{Spacecraft: 1, Number: command})) > 0 {
				t.Errorf("%s, %s: the recall is open 5 s after the backhaul has returned", name, leader)
			}
		}
	}
}
