package gateway

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestRemovedNodeIsRefusedBeforeTheRegistryIsCurrent(t *testing.T) {
	registry := fleet.NewRegistry(fleet.Records{RetiredNames: []string{"removed"}})
	for name, expected := range map[string]bool{"removed": false, "added": true} {
		for _, role := range []fleet.Role{fleet.RoleGateway, fleet.RoleStation} {
			if actual := isPeerAdmitted(transport.Peer{Name: name, Role: role}, registry, false); actual != expected {
				t.Errorf("isPeerAdmitted is %t for %s %q, expected %t", actual, role, name, expected)
			}
		}
	}
}
