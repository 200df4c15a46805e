package gateway

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestSingleGatewayStopsWhenAnUnregisteredGatewayDials(t *testing.T) {
	single := fleet.Records{Gateways: []fleet.Gateway{{Name: "a"}}, Groups: control.BuildPlacement([]string{"a"}, 1)}
	grown, shrunk, replicated := single, single, single
	grown.Gateways, shrunk.RetiredNames = []fleet.Gateway{{Name: "a"}, {Name: "b"}}, []string{"b"}
	replicated.Groups = control.BuildPlacement([]string{"a", "c", "d"}, 1)
	for name, test := range map[string]struct {
		current     fleet.Records
		expectsStop bool
	}{"unregistered": {single, true}, "just added": {grown, false}, "removed": {shrunk, false}, "not single": {replicated, false}} {
		for _, isDialledEarly := range []bool{false, true} {
			var fatalErr error
			guard, peer := &rollbackGuard{name: "a", onFatal: func(err error) { fatalErr = err }}, transport.Peer{Name: "b", Role: fleet.RoleGateway}
			if isDialledEarly && (guard.buildAuthorizer(fleet.NewRegistry(single), false)(peer) || fatalErr != nil) {
				t.Fatalf("%s: before the registry is current, the peer is admitted, or the error is %v", name, fatalErr)
			}
			if isAdmitted := guard.buildAuthorizer(fleet.NewRegistry(test.current), true); !isDialledEarly && isAdmitted(peer) != (name == "just added") {
				t.Errorf("%s: expected only a registered peer to be admitted", name)
			}
			if (fatalErr != nil) != test.expectsStop {
				t.Errorf("%s, with isDialledEarly %t: the error is %v, and expectsStop is %t", name, isDialledEarly, fatalErr, test.expectsStop)
			}
		}
	}
}
