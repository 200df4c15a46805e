package filecmd_test

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func TestInvalidRolloutOptionsAreRejected(t *testing.T) {
	startTransferFixture(t)
	writeRandomFile("firmware", 100, 1)
	const push = "push firmware sat-001:firmware "
	plain, staged := runForJob(t, push+"--raw", "queued"), runForJob(t, "push firmware sat-001:other --max-failures 1", "running")
	clitest.RunCases(t,
		clitest.Case{Line: push + "--stages 10%,10%", Code: session.ExitUsage, Stderr: "expected cumulative stages"},
		clitest.Case{Line: push + "--stages=", Code: session.ExitUsage, Stderr: "--stages is empty"},
		clitest.Case{Line: push + "--max-failures=-1", Code: session.ExitUsage, Stderr: "max_failures is -1"},
		clitest.Case{Line: push + "--check-timeout 1m", Code: session.ExitUsage, Stderr: "--check-timeout needs --check"},
		clitest.Case{Line: push + "--check true --check-timeout 2h", Code: session.ExitUsage, Stderr: "expected at most 1h"},
		clitest.Case{Line: "job pause " + plain.ID, Code: session.ExitFailure, Stderr: "has no stages"},
		clitest.Case{Line: "job halt " + staged.ID, Stdout: "rollout halted: requested by"},
		clitest.Case{Line: "job halt " + staged.ID, Stdout: "stage 1 (demo-payload): 1 halted"},
		clitest.Case{Line: "job resume " + staged.ID, Code: session.ExitFailure, Stderr: "to continue it, retry it"},
		clitest.Case{Line: "job show --wait " + staged.ID, Code: session.ExitFailure, Stdout: "halted", Stderr: "passvpn job retry"},
		clitest.Case{Line: "job retry --json --max-failures 5 " + staged.ID, Stdout: `"max_failures": 5`},
	)
}
