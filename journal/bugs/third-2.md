# third-2: an idle connection made a stopped connect exit 1

Status: open for a connection whose pass ends within 14 s of its reply's last byte, and that is stopped in the gap (`stopped_connect.py idle_at_los`).

Found by a model tester of the clients' fixes. It was a regression from agents-1 and agents-4.

**Symptom.** With an idle keep-alive or SSH connection, the stop took 4.2 s and exited 1. After a bare SOCKS greeting it took 30 s.

**Cause.** Each reply without a FIN counted as a cut download. The greeting had the cause of third-4.

**Fix.** A reply is idle if its spacecraft had a working downlink at least 4 s after its last byte, the gateways have no more of it, and it is not paused at the downlink limit. Its reset gives a notice.
`connect` looks for that evidence every 10 s and at the stop, so that it outlasts the pass.

**Tests.** `idlereply_test.go` in `internal/connect`. On real processes, an idle connection now gives exit 0 after 0.6 s, and a greeting after 0.4 s. A download whose station is paused still gives exit 1.

**Cost.** One route query for each idle period. A part of agents-1 is open again: a reply that is silent for 4 s beside a working downlink, as when its server pauses, counts as idle.
Its tool gets a RST and the notice names it, but `connect` exits 0 (`stopped_connect.py paused_server`). Only the application's protocol tells the two apart, and the alternative fails each stop with an open session.
