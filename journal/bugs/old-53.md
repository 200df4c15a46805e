# old-53: the checkers excused what the promises forbid

A model that reviewed the four checkers listed 23 exemptions. Most excused a failure at any time, though only one kind of fault can cause it.
Those that remain are limits of the tests; the product's own limits are in [guarantees](../../docs/guarantees.md).

| # | Exemption | Now |
|---|---|---|
| E1 | The benchmark let 25 % of the datagrams vanish | Narrowed to 5 %. The margin remains because losses are correlated, and the full-size scenarios were not rerun |
| E2 | No expiry event for a datagram that met an uplink or a lossy path | Narrowed, since [orbit-8](orbit-8.md): one that met an uplink needs `datagram_expired` or `outcome_unknown` once a two-way pass has followed its deadline without a fault. A lossy path to the gateway, or a killed process, leaves no record to report from |
| E3, E4 | A quarter of a pass; 10 s of silence, and around each gateway fault | Left: they are thresholds of speed, and CI's machine is busy. A `no_quorum` refusal takes 5 to 7 s by design. 16 short histories also pass with half of a pass, or with 5 s, but they are too short and too few to show that a busy machine always would |
| E5 | The interface test accepted `spacecraft_state_lost` without a disk fault | Gone, also for file transfers |
| E6 | The audit let any stream of one spacecraft fail | Narrowed to flows that had not ended before a recorded disk fault, and began before the next delivery |
| E7 | A queue could exceed its limit after any fault | Narrowed to streams that precede a change of leader (simulator), and to the credit outstanding in a fault (benchmark). Advertised credit cannot be withdrawn |
| E8 | Demotion could take 75 s | Narrowed to 10 s after a process exits with no other outage. A silent gateway looks like a partition ([old-6](old-6.md)) |
| E9 | No datagram had to arrive in the audit or the simulator | Narrowed in the simulator: without faults, the events must count every saved or refused datagram that did not arrive. That held in the 491 fault-free runs among seeds 1 to 3,300. A killed process loses datagrams silently, and the rule does not tell which fault met which datagram. The audit always has kills and a lossy path, and its sender cannot see a save. An ICMP error can be lost on such a path too |
| E10 | Empty streams and connections were ignored | Narrowed. An extra stream needs a gateway fault (benchmark). A refused connection may not reach its receiver (simulator, and the audit's TCP flows). An unkeyed stream reaches a spacecraft that never restarts once (interfaces). No interface shows an API stream's source port, so the audit cannot attribute its empty connection |
| E11 | Without a counter, one stall excused every later restart | Narrowed to a stall within 20 s of an outage that precedes the outcome. A single completed shutdown no longer excuses a stream without a lock. A crash still does ([old-17](old-17.md)) |
| E12 | A lifetime or a planned cancellation skipped the audit's checks of completeness | Narrowed to flows with an event of that cut. After a cancellation by ID, the reply may be incomplete |
| E13 | Failures after a spacecraft's disk fault | Narrowed in the simulator to faults that precede the outcome, and in the interface test to a wipe that happened. The rest is unavoidable: the only copy is lost |
| E14 | The audit held only the first byte to its deadline | Narrowed: every byte must arrive within a lifetime of the request's last acknowledgement. The audit does not record when each byte was acknowledged |
| E15 | The simulator judged a station by its last plan | Narrowed: 20 s after the last fault, a confirmed change counts. The benchmark and the audit still check only the uplink, which is all that the radio records |
| E16 | `IsStalled`, `ErrOutcomeUnknown` and `ErrForbidden` at any time | Narrowed to 20 s after the start or a fault. A zero window on board is unchanged |
| E17 | The simulator overrides recovery and collects abandoned streams | The override is gone with [old-13](old-13.md). The collection is left: the deadlines are days |
| E18 | A refusal without an event under overlap and wipe | Narrowed to a wipe that happened. The benchmark's rule for zero windows is unchanged |
| E19 | A second connection after an empty one | Narrowed in the simulator to a restart of the spacecraft, which [old-2](old-2.md) needs. Towards a device it is unchanged |
| E20 | Fewer bytes read than delivered, after a RST | Gone: the test's receiver returns every byte before it reports a RST. Nine seeds pass. An incomplete stream may still lack an outcome, which is due only after 72 hours, if all its bytes are delivered and no FIN was acknowledged |
| E21 | A payload's stream may count fewer saved bytes than were acknowledged | Narrowed in the audit to cut streams. Removing it failed simulator seeds 4 and 9: a cut stream's event counts only what the ground has saved |
| E22 | A datagram both delivered and expired after a rollback | Gone, with an earlier fix |
| E23 | One late write for each station pause | Narrowed to a write that the station dated before LOS, or a pause that began at most 2 s after it. Such a pause can fall between the check and the write, and the modem rejects it |

**Retries and skips.**
- The audit reports an API error that no fault explains, even if a repeat succeeds. The interface test repeats a failed command only if quorum or a disk can be lost, and fails unless the double retry ran.
- The audit does not repeat a dial. It logs the path outages, and a step of the wall clock, which falsifies the times of events.
- With `CI=true`, a missing kernel feature or privilege fails a test. Tests that need third-party samples or a flag still skip.
- `TestKeysOfARemovedGatewayStopWorking` replaces the keys under load. `TestRestoreWithEveryStationBehindTheBackupNeedsAReview` covers the case that another restore test avoids; the review itself remains.
  The order after a lost ACK is tested again since [old-41](old-41.md).

**Tests.** `TestPlantedViolationsAreFound`, `TestExemptionsNeedTheirFault`, `TestOnlyANearbyStallOrACrashPutsAStreamInDoubt`, `TestStationMayMissACancellationOnlyInAFault`, `TestLostDatagramNeedsAnEventOrAFault`, `TestAuditRulesDetectViolations`, `TestOnlyAWipeExplainsLostSpacecraftState`.
The rules for `IsStalled`, and the interface test's rules for repeated commands and second connections, have no unit test.

**Result.** The narrowed rules found no product bug in 1,600 simulator seeds, 299 with the real edge, 40 short benchmark runs, 13 audits and 25 runs of the interface test, on a busy machine.
Three other runs failed:
- Seed 208 of `TestRealEdge` once repeated a SYN without end at one virtual instant, before `completeHandshake` got its delay.
- The interface test rejected a correct answer once ([changed tests](../changed-tests.md)).
- In the audit's seed 42, of 4 minutes, a stream was overtaken while a cancellation came too late. The released guarantees allow that, and the audit's rule of order did not.
  It now accepts an overtaken stream only if its cancellation was requested before the first later one was accepted (`TestOnlyAnEarlierCancellationExplainsOvertaking`).

**The rule of E14 failed in a long audit.** `go test ./test -run TestAuditOfPromises -audit.duration 4m -audit.seed 42` reported a late last byte in both of two runs, for 4 and 8 of about 11,000 flows. Seeds 2 and 3 passed. In the second run:
- Six were uploads whose last byte arrived within 1 s of a spacecraft's restart, 5.8 to 8.2 s late. That is the trickle without a clock ([recheck-2](recheck-2.md)), which the guarantees allow and the rule did not.
- Two were payloads' streams whose last byte reached the device 5.7 and 8.5 s late, around a partition or an outage of a gateway. One ended `delivered`, and the other `expired` with those bytes in doubt.
  [audit-2](audit-2.md) has the causes and the fix.
