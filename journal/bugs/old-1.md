# old-1: gateways that lack CPU time leave connections without an ACK

Closed by [overload control](../overload.md). The rest of this page predates that.

This page describes release 0.3. [A later decision](../overload.md) closes what it leaves open.

Status: open. Waiting connections now get a zero window and an event, but can still wait over 10 s for an ACK, and a device that changes gateway under such overload can get no answer for that long.

Found by benchmark runs, and reproduced by a model tester of stress. old-4, old-12 and old-33 are unexplained results on overloaded machines. They have no script, and were not reproduced here.

**Symptom.** With 8,000 connections that write twice a second, and three gateways on a third of a core, thousands got neither an ACK nor a refusal for up to 54 s.

**Cause.** The backlog was in the WireGuard sockets: one FIFO for all customers, whose overflow the edge never saw, so the clients' TCP backed off.

**Fix.** Once a socket's reads have been full for 0.1 s, its reader only moves TCP segments into queues by customer and flow (`edge/inputqueue.go`). Customers take equal turns. A flow's turn takes all of its segments,
and retransmissions are dropped on arrival. A flow that has waited for 2 s gets a zero window and a `refused` event with the reason `overloaded`. A suspended gateway also keeps thousands of ACKs, not 32 KiB of them.

**Result.** On a machine with a load average of 90 to 160, the longest wait for an ACK was 8 to 16 s in runs with few changes of leader, where the sampled ones had no socket drops. It was 20 to 53 s in others. In those that were traced,
devices had changed gateway. The script counts a zero window as a wait.

**Failed attempts.** Letting the worker run for 64 or 512 flows before it yields moved the backlog into the loops, where no zero window answers it.

**What remains.** A device that moves loses its queued segments, every connection is rebuilt on a gateway that is as slow, and the clients' retransmission timeout has grown to 14 s or more.
Neither the client nor the takeover considers that. A SYN in the queue gets no early answer, and the event has no stream or offset.

**Tests.** `TestInputQueueSharesTurnsAndMemoryBetweenCustomers`, `TestPausedSenderGetsAZeroWindowUntilItsCommit`, `TestSocketIsBackloggedWhileItsReadsStayFull`, `TestSuspensionKeepsAnACKForEachOfThousandsOfConnections`.

**Cost.** While a socket is backlogged, one more copy of each segment, and up to 32 MiB for each of up to four queues.

**Two attempts to show a missed pass.** Under the same load, with three gateways on a core beside four busy processes, a pass of 30 s delivered a whole upload of half its volume, both with and without staging.

**Ten fleets.** On 24 gateways, four uploads of the first minute's burst [had no ACK for 10 to 12 s](../scaling.md#full-runs). The README lists that here, since the symptom is the same and those gateways were heavily loaded. The run was not traced, so the cause is inferred.
