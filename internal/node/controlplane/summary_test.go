package controlplane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (c *testCluster) replacePlan(contacts []fleet.Contact) {
	command, _, err := control.PreparePlanChange(c.leader.GetView(), control.PlanChange{Contacts: contacts}, testNow)
	c.leader.SubmitCommand(control.Command{Plan: command}, func(_ control.Result, submitErr error) { err = errors.Join(err, submitErr) })
	if c.RunFor(20 * time.Millisecond); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) listContactsAt(minute int) []*fleet.Contact {
	start := testNow.Add(time.Duration(minute) * time.Minute)
	return c.station.ListStationContacts("gs-0", start, start.Add(time.Second))
}

func (c *testCluster) checkWithdrawals(expectedByMinute map[int]bool) {
	c.t.Helper()
	for minute, expected := range expectedByMinute {
		if contacts := c.listContactsAt(minute); (len(contacts) == 0) != expected {
			c.t.Errorf("the contacts at minute %d are %v, expected none: %t", minute, contacts, expected)
		}
	}
}

func TestLargePlanChangeWithdrawsContactInOneDelay(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.delayMessages(740*time.Millisecond, 10*time.Second)
	cluster.replacePlan(append(newContacts(0, 2), newContacts(4, 20_000)...))
	cluster.RunFor(760 * time.Millisecond)
	cluster.checkWithdrawals(map[int]bool{0: false, 2: true, 4: false, 100: false})

	// This small difference cannot be applied before the large one.
	cluster.replacePlan(append(newContacts(0, 4), newContacts(6, 19_998)...))
	cluster.RunFor(760 * time.Millisecond)
	cluster.checkStation(100, true)
	cluster.checkWithdrawals(map[int]bool{2: false, 4: true})

	cluster.RunFor(time.Minute)
	cluster.delayMessages(time.Millisecond, time.Millisecond)
	cluster.replacePlan(newContacts(0, 20_004))
	cluster.RunFor(2 * time.Second)
	cluster.checkStation(10_002, true)
	cluster.checkWithdrawals(map[int]bool{2: false, 4: false})
}

func TestLargePlanChangeAddsContactInOneDelay(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.delayMessages(740*time.Millisecond, 10*time.Second)
	contacts := newContacts(0, 20_000)
	contacts[1].Station, contacts[1].Rates[0].UplinkBPS, contacts[2].Rates[0].DownlinkBPS = "gs-0", 9600, 1200
	cluster.replacePlan(contacts)
	cluster.RunFor(760 * time.Millisecond)
	cluster.checkStation(100, true)
	for _, minute := range []int{1, 2} {
		if actual := cluster.listContactsAt(minute); len(actual) != 1 || actual[0].ID == "" || !slices.Equal(actual[0].Rates, contacts[minute].Rates) {
			t.Errorf("the contacts at minute %d are %v, expected %v with an ID", minute, actual, contacts[minute])
		}
	}
}
