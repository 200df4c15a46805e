package controlplane

import (
	"errors"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

type earlierReleaseNetwork struct{ transport.Network }

func (earlierReleaseNetwork) GetPath(name string) transport.Path {
	return transport.Path{IsEarlierRelease: name == outsideName}
}

func TestRequestIDHasTheFormatOfAGatewayOfAnEarlierRelease(t *testing.T) {
	nodeLoop := loop.NewReal()
	service := startService(t, leaderName, nodeLoop, transport.NewMemory(loop.NewScheduler(1)), func(service *Service) {
		service.config.Network = earlierReleaseNetwork{service.config.Network}
	})
	go nodeLoop.Run(t.Context())
	scope := control.RequestScopeSeparator + "scope"
	requestID := "key" + control.RequestContentSeparator + "digest" + scope
	_, registryErr := service.ChangeRegistry(t.Context(), requestID, control.RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: "gs-2"}}}})
	_, planErr := service.ChangePlan(t.Context(), requestID, control.PlanChange{Contacts: newContacts(200, 2), IsMerge: true})
	if err := errors.Join(registryErr, planErr); err != nil {
		t.Fatal(err)
	}
	// Only the record of a bare key also matches other content.
	otherID := "key" + control.RequestContentSeparator + "other" + scope
	if _, err := loop.Call(t.Context(), nodeLoop, func() bool {
		_, registryErr = service.machine.state.PrepareRegistryCommand(control.Command{RequestID: otherID, Registry: &control.RegistryChange{}}, false)
		_, _, planErr = service.machine.state.ResolvePlanChange(otherID, control.PlanChange{}, testNow)
		return true
	}); errors.Join(err, registryErr, planErr) != nil {
		t.Errorf("the errors are %v, %v and %v, expected records of the bare key", err, registryErr, planErr)
	}
}
