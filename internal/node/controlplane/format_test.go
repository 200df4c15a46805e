package controlplane

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

type haltingGroup struct {
	replication.Group
	err error
}

func (g *haltingGroup) Halt(err error) { g.err = err }

var unknownCommand = wire.Encode(map[string]any{"Registry": map[string]any{"FieldOfALaterRelease": 1}})

func TestUnknownCommandHaltsBeforeLaterEntries(t *testing.T) {
	cluster, group := newTestCluster(t), &haltingGroup{}
	cluster.leader.machine.group = group
	cluster.leader.machine.Apply(replication.Entry{Command: unknownCommand})
	cluster.applyPlanEntry()
	cluster.RunFor(time.Second)
	if count := cluster.leader.GetPlan().CountContacts(); !errors.Is(group.err, wire.ErrUnknownFormat) || count != 200 {
		t.Errorf("the replica halted with %v and has %d contacts, expected ErrUnknownFormat and 200", group.err, count)
	}
}

func TestUnknownCommandIsNotProposed(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.machine.group = &haltingGroup{} // Its Propose panics.
	var actual response
	proposeMethod.Call(cluster.leader.config.Router, fleet.ControlGroup, proposeRequest{}, rpc.Options{Body: unknownCommand}, func(reply response, _ []byte, _ error) { actual = reply })
	if cluster.RunFor(time.Second); actual.Error == nil {
		t.Errorf("response = %+v, expected an error", actual)
	}
}
