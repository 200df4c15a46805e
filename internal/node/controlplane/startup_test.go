package controlplane

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestRecoveringReplicaPublishesThePlacementOfItsLog(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	service := startService(t, outsideName, scheduler.NewLoop(), transport.NewMemory(scheduler))
	expected := []string{outsideName}
	move := control.RegistryChange{Update: fleet.Records{Groups: []fleet.Placement{{Group: fleet.ControlGroup, Replicas: expected}}}}
	commands := [][]byte{wire.Encode(control.Command{Seed: service.config.Seed}), wire.Encode(control.Command{Registry: &move})}
	if err := service.NewStateMachine(nil).(replication.Previewer).PreviewCommands(commands); err != nil {
		t.Fatal(err)
	}
	if actual := service.ListControlGateways(); !slices.Equal(actual, expected) {
		t.Errorf("the control gateways are %v, expected %v", actual, expected)
	}
	if service.IsCurrent() || service.machine.state.IsSeeded() {
		t.Error("the preview made the view current, or changed the replicated state")
	}
}
