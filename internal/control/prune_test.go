package control

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRequestsEvictOnlyTheirOwnScope(t *testing.T) {
	state := newSeededState(t)
	command := Command{RequestID: "first" + RequestScopeSeparator + "operator", Registry: &RegistryChange{}}
	expected := applyCommand(t, state, command).RegistryVersion
	for index := range maxRequestCount + 1 {
		applyCommand(t, state, Command{RequestID: fmt.Sprint(index, RequestScopeSeparator, "customer")})
	}
	if actual := applyCommand(t, restoreSnapshot(t, state), command).RegistryVersion; actual != expected {
		t.Errorf("the repeat returned version %d, expected %d", actual, expected)
	}
}

func TestNewTokenDeletesExpiredOnes(t *testing.T) {
	state := newSeededState(t)
	initial := state.GetView().Registry
	for index, expiry := range []fleet.Time{1, 100, 100} {
		token := fleet.Token{Hash: fmt.Sprintf("%064x", 1000+index), Engineer: initial.Engineers[0].ID, Expiry: expiry}
		applyCommand(t, state, Command{Time: 2, Registry: &RegistryChange{Add: fleet.Records{Tokens: []fleet.Token{token}}, PrunesTokens: true}})
	}
	if addedCount := len(state.GetView().Registry.Tokens) - len(initial.Tokens); addedCount != 2 {
		t.Errorf("%d added tokens remain, expected 2", addedCount)
	}
}
