package call

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestGatewayWithoutARegistrySuggestsAnOverrideOfTheOthersFirst(t *testing.T) {
	r := &Request{Handler: &Handler{Config: Config{Gateway: "gateway-1"}}, Registry: fleet.NewRegistry(fleet.Records{})}
	if message := r.NewNotCurrentError().Error(); strings.Contains(message, "override-recovery gateway-1") || !strings.Contains(message, "kept its data") {
		t.Errorf("the error is %q, expected it to name the gateways with data for the override", message)
	}
}
