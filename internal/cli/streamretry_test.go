package cli

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRetryOfAStreamInDoubtNeedsItsFlag(t *testing.T) {
	cluster := startAPICluster(t, apitest.Engineer)
	id := runForStreamID(t, fmt.Sprintf("send sat-001:%d --label command", apitest.InDoubtPort), "fire thruster")
	cluster.SetContact(true)
	runCommandCases(t,
		commandCase{line: "stream show --wait " + id, code: exitFailure, stdout: "failed", stderr: "connection_reset"},
		commandCase{line: "stream retry " + id, code: exitFailure, stderr: "13 bytes in doubt"},
		commandCase{line: "stream retry --label command", code: exitFailure, stderr: "--in-doubt"},
		commandCase{line: "stream retry --label command --in-doubt", stderr: "changed: 1"})
}
