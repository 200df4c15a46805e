# Fitting every check on two cores

## Problem

`.ci/run` should end within 15 minutes on two cores with an empty build cache. Its first version compiled the linter and ran every
test with the race detector. With four or eight such clusters at once, two cores lost quorum and missed the tests' timeouts.

## Options

Times are from virtual machines with two cores, whose speeds differ by about 20 %.

| Option | Result | Kept |
|---|---|---|
| No race detector where tests share no memory | `orbit` takes 5 CPU seconds instead of 38, `linkdriver` 6 instead of 37 | Yes |
| Three acceptance tests with the race detector, all without it | 35 to 44 s, and 379 to 458 s | Yes |
| A prebuilt linter | 2 s, against 48 s to compile on eight cores | Yes |
| Lint and compile for the race detector at the lowest priority during the tests | Idle time falls from about 10 % to 1 % | Yes |
| `GOGC=400` and no DWARF for the compiler | 138 CPU seconds instead of 161, in one run | Yes |
| One heavy scenario at a time, beside two light ones | All scenarios in 208 to 222 s instead of 220 to 247 s | Yes |
| On two cores, no second run of the packages that the race detector tests, and no speed scenarios | 834 s with many further tests, against 900 s before them; one run each, on a busy machine | Yes |
| `GOMAXPROCS=1` in every node | 7 % less CPU, but fewer interleavings are tested | No |

Six passing runs took 769 to 881 s, without downloads and the dashboard's linter. Later tests and the change to `TestGatewayChangesUnderLoad` below add about 50 s, so slower machines miss the target. At `f66a7f2`, one run on two cores of a larger machine took 782 s with an empty build cache. The cores are saturated, so any new test adds its CPU time.

## What repeated runs found

| Failure | Cause | Fix |
|---|---|---|
| `up` could not resume after SIGKILL | Exiting nodes still held their ports | It waits up to 5 s for them |
| A finished pass report changed | [An old plan reopened it](pass-reports.md) | Records keep a plan version |
| curl lost a refusal | A cancelled context skipped the delay before the reset | The delay is unconditional |
| A transfer stalled after a crash in the handshake | [Linux rejected our timestamp echo](tcp-termination.md) | The echo is 0 until then |
| A false P2 violation | [The radio read late](promise-checker.md) | A write is dated by when it was made |
| `TestGatewayChangesUnderLoad` timed out once, still progressing | It shared two cores with three clusters | It runs alone there |
| `connect` closed without an error before all bytes had arrived, once | Probably 20 ms of silence on a busy machine, taken as an empty socket | It waits for 300 ms of silence |
| A test saw a refusal 315 bytes early | The test read the status before the last commit | It waits for that commit |
| A data race in `TestMovedPartCompletesItsFileAfterARestart`, seen again in a loop of 3,000 runs | The copy of a part outlived a move that had failed | Its caller waits for it, as does the reader of a stream |
| `TestCloseReportsUnsavedHTTPUpload` failed in 4 of 480 runs on a busy machine | After any report of unsaved bytes, `Close` skipped its last check, so its error could omit a connection | It always checks, and adds the others; 480 of 480 runs pass |
| `TestReceiveJoinsThePartsThatAnotherTokenHasMoved` timed out once, and in 90 of 102 runs with a late contact | The fixture's link has no rate limit and ignores `HasSpace`, so the whole file arrived before the pause, and no part needed moving | The set-up then sends another file; the assertions are unchanged. 32 of 32 runs with a late contact pass |
| A session that ended normally was `abandoned` | [A reply preceded its receipt](bugs/hangup-1.md) | A reply proves a live session |
| A WireGuard server found its own port in use | [It closed and rebound the port](bugs/bind-1.md) | It keeps the first socket |
| `TestConnectionSurvivesGatewayChanges` got no takeover notice within 3 s in 50 of 1,044 runs on a busy machine | The fixture's previous server could send a delayed ACK, so the client roamed back | That ACK arrives first, and the server then disconnects; 1,689 of 1,689 runs get the notice |
| An edge test could not reopen its TUN interface, once | Probably a child process of a parallel test, which holds the descriptor until its exec | The fixture waits for the interface's removal |
| A read from a test's object store ended early, in 1 of 36 runs of two concurrent suites | Probably a second store with the same random gRPC ports, which the log shows; they name Unix sockets | Each store reserves its ports |
