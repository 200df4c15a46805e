package controlplane

import (
	"errors"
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

func (c *testCluster) checkWithdrawals(expectedByMinute map[int]bool) {
	c.t.Helper()
	for minute, expected := range expectedByMinute {
		if actual := c.station.IsContactWithdrawn("sat", testNow.Add(time.Duration(minute)*time.Minute)); actual != expected {
			c.t.Errorf("IsContactWithdrawn is %t at minute %d, expected %t", actual, minute, expected)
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
