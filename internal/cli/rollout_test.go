package cli

import "testing"

func TestInvalidRolloutOptionsAreRejected(t *testing.T) {
	startTransferFixture(t)
	writeRandomFile("firmware", 100, 1)
	const push = "push firmware sat-001:firmware "
	plain, staged := runForJob(t, push+"--raw", "queued"), runForJob(t, "push firmware sat-001:other --max-failures 1", "running")
	runCommandCases(t,
		commandCase{line: push + "--stages 10%,10%", code: exitUsage, stderr: "expected cumulative stages"},
		commandCase{line: push + "--stages=", code: exitUsage, stderr: "--stages is empty"},
		commandCase{line: push + "--max-failures=-1", code: exitUsage, stderr: "max_failures is -1"},
		commandCase{line: push + "--check-timeout 1m", code: exitUsage, stderr: "expected a shell command"},
		commandCase{line: push + "--check true --check-timeout 2h", code: exitUsage, stderr: "expected at most 1h"},
		commandCase{line: "job pause " + plain.ID, code: exitFailure, stderr: "has no stages"},
		commandCase{line: "job halt " + staged.ID, stdout: "rollout halted: requested by"},
		commandCase{line: "job halt " + staged.ID, stdout: "stage 1 (demo-payload): 1 halted"},
		commandCase{line: "job resume " + staged.ID, code: exitFailure, stderr: "to continue it, retry it"},
		commandCase{line: "job show --wait " + staged.ID, code: exitFailure, stdout: "halted", stderr: "passvpn job retry"},
		commandCase{line: "job retry --json --max-failures 5 " + staged.ID, stdout: `"max_failures": 5`},
	)
}
