package fleetcmd_test

import (
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestFleetCommandsOnboardAndRemoveCustomer(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Operator)
	profile := filepath.Join(t.TempDir(), "new.json")
	clitest.RunCases(t, []clitest.Case{
		{Line: "fleet customer add third"},
		{Line: "fleet payload add third-camera sat-001 third", Stdout: "10.128.1.4"},
		{Line: "fleet engineer add third-engineer third"},
		{Line: "fleet device add laptop third-engineer " + profile + " --json", Stdout: `"id": 3`},
		{Line: "fleet device add desktop third-engineer " + profile, Code: session.ExitFailure, Stderr: "exists"},
		{Line: "fleet customer rule third 7 --priority bulk --lifetime 90m", Stdout: "7: bulk 1h30m0s"},
		{Line: "send sat-001:7 --json --profile " + profile, Stdin: "x", Stdout: `"priority": "bulk"`},
		{Line: "fleet token add pipeline third-engineer --device 3 --lifetime 30d", Stdout: "pvpn_"},
		{Line: "fleet token list", Stdout: "pipeline"},
		{Line: "fleet device revoke 3"},
		{Line: "status --profile " + profile, Code: session.ExitFailure, Stderr: "revoked"},
		{Line: "stream list --device 3", Stdout: "third-camera"},
		{Line: "fleet engineer remove third-engineer"},
		{Line: "fleet payload remove third-camera"},
		{Line: "fleet customer remove third"},
		{Line: "fleet station add gs-03 --latitude 78.2", Stdout: "78.2"},
		{Line: "fleet station remove gs-03"},
		{Line: "fleet spacecraft add sat-003 " + fleet.Key{3}.String() + " --queue-limit 1.5GiB", Stdout: "1.5 GiB"},
		{Line: "fleet spacecraft remove sat-003"},
		{Line: "fleet spacecraft remove sat-003", Code: session.ExitFailure, Stderr: "not found"},
	}...)
}
