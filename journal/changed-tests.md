# Changed tests

A model that wrote none of these changes compared each removed or changed line of a test with the released one. Pure changes of signatures and fixtures' new options are not listed.

## Weaker, because a fix costs it

| Test | Change | Verdict |
|---|---|---|
| `TestOverrideVoidsConnectLocksOnlyAfterAnUnmeasuredStep` | Now `TestOverrideVoidsTheConnectLocksOfOtherBoots`. Its case "same epoch" expects `failed`, because `active` allowed [voided-6](bugs/voided-6.md). `newHeardPair` also applies `ConfirmBoot` | [Weaker](#the-fix-of-voided-6), and since deleted with the connect locks |
| `TestFailedPassReleasesNothingThatMustGoLive` | Without a counter, the limit is 0.314 s, not 0.2 s | The added radio round trip is the fix of [link-3](bugs/link-3.md). The margin and the other two cases are unchanged |
| `TestImageReplacesEarlierContent` | An unrelated file must now survive | It no longer requires its title: [files-34](bugs/files-34.md) is open, since deleting the file was [transfer-1](bugs/transfer-1.md). The new assertions are exact |
| `TestRollingRestartDemotesNobody`, replaced | No demotion is required only for a stop of 1 s, not 45 s | The demotion is the fix of [old-6](bugs/old-6.md). The test now also commits during each stop |
| `TestNoneOfManyCustomersStarves` | Above 20 customers, the required share is halved | The cost of [old-42](bugs/old-42.md), with the same tolerance |
| The simulator's recovery phase (0fc02496) | A spacecraft's read errors end with its other faults | Checks and timeouts are unchanged, but no seed now shows that a spacecraft settles and frees its disk while a block stays unreadable. That is the cost of [ledger-4](bugs/ledger-4.md). The block still returns damaged bytes, and a gateway's stays unreadable. The simulator does not run the start's wait for the disk |
| `split/override_loses_gateway_replacement.py` | `--unseen` no longer requires shard 2's command, and `--removed` waits up to 25 s for the removal. Its expected failures use an old deployment directory | See [keeper-2](bugs/keeper-2.md). Shard 2 is overridden from an old log while its only later copy is down, which is an override's documented loss |

## Weaker, and restored

| Test | Change | Now |
|---|---|---|
| control/recovery_test.go | Every step had the new revision, so no test replayed a released one | `TestLoggedStepsOfTheFirstRevisionStillReplay`. Submitting each part twice is stricter |
| The simulator's model edge (353514d3) | It confirms a stream after the handshake, and drops a SYN without a current registry. No check changed, and the real edge does both, except that it refuses after 5 s without a control leader. But no seed now confirms within the open, as the API does | `TestP3OpenWhoseConfirmationMayCommitIsNotRefused` covers that confirmation's timeout. Package shard has no test of a confirmation that fails |

## As strict, or stricter

| Test | Why |
|---|---|
| `TestRestoredKeyIsNotSentAgain` | It requires the exact bytes in doubt with and without a FIN, and no service before the keys. Its old case, without a FIN, now expects an unbounded doubt |
| shard/shardtest | Shards start in epoch 0 and datagrams are fragmented, as in the product |
| httpapi/statusapi/shortfall_test.go | The contact has a downlink, so it is not diagnosed as uplink-only. No assertion changed |
| wireguardkey_test.go, envelope_test.go, openapi_test.go, `TestReportRoundTrip` | They cover one more client, field or access level |
| commandlog/log_test.go | A callback has a new parameter |
| The fixture of replication | One node may diverge for 5 s in one test of the override, which then compares its whole history |
| The fixture of linkdriver | A test may supply the station's control; the default is unchanged |
| `TestRetryDoesNotUndoLaterDirectoryJobs` | The retry reports `superseded`; the checks of content remain |
| `TestCancelAndRetryTakeFilters`, `retryStream` | They retry streams that a port refused, and require that a dependent one is not retried |
| `TestInterruptedPushWithACommandContinuesItsFinishedJob`, replaced | It requires a refusal without a new job, and then a new job |
| `TestFilesOfADirectoryAreNotBases` | It allows a delta, but requires the right content after the payload has changed the file |
| `TestOnlyALaterVersionDiscardsParts`, replaced; custody/readlimit_test.go | No part may be discarded; `delivered` needs the FIN |
| `TestVanishedRowIsDamage`, replaced | Pages now have checksums, and three tests damage them |
| `TestDatagramToOfflineDeviceIsCounted` | The same count, in another counter |
| `TestGoldenBackupIsRestored` | A backup with the log's key must need no review |
| `TestCloseWaitsForAStalledReply` | It still requires the wait and the bytes. The reply has no FIN, so `Close` must now return `ErrUnfinishedReply`, and not `ErrUndeliveredReply` |
| `TestCloseOutlastsAnOutageWithUnsavedBytes` | The first bytes go up, not down; the outage and the assertions are unchanged. With the old prompt the command still arrives, and `Close` returns `ErrUnfinishedReply` (run) |
| `TestForwardDialsABacklogInAcceptOrder` | It starts the product's accept loop, with the same 100 connections and order |
| `TestCancelAndRetryTakeFilters`, last case | Stricter: the retry must fail, and count both streams as not retried |
| `TestReadContinuesAFileWhoseBytesWereFreed` | A foreign file of exactly the freed length must now be refused and unchanged. A case with one byte of overlap is new, and another test continues a file of that length that the command wrote |
| link/events_test.go | The waits find the same sealed datagram in its new structure, with the same timeout and counts |
| The fixtures of 9980495d | An allocation precedes the deadline, so more is written; a count is read under its mutex; the endpoint refuses posts that are timestamped up to the second of the sender's stop, and still requires every event in order |
| The fixture of 02993af6 | The bridge has a fixed address. Only a gratuitous ARP can still satisfy each wait |
| The three pull tests of 60506553, the webhook tests of e630e349 | Other second readers found them as strict |
| The audit's rule of order (ccc2bb89, 8e4c1008) | As strict as the guarantee, by another second reader, once a cancellation without effect was no excuse. 8e4c1008 only narrows the excuse: it needs an earlier request and a `cancelled` or `unconfirmed` event, and each condition has a case |

## Changed by the reviewer

| Test | Change |
|---|---|
| `TestLinuxForwardAcceptsConcurrentClients`, `TestLinuxForwardCarriesOnlyItsUsersClosedConnections` | The first failed twice under QEMU on a busy machine, and also with a reader that starts 3 s late. `connect` resets a connection 1 s after its tool has gone, and the fixture's payload then discarded unread bytes, which a gateway keeps. The fixture now drops those resets. Every command must still arrive with its FIN |
| `TestInterfacesKeepPromises` | A `send` with a short lifetime may end "outcome unknown" with a `contact_volume` refusal, which then needs its event. That is the documented answer after an attempt through a gateway that stopped. It occurred once, with seed 6 |

## From 81ebc0d to 733a6d77

Another model, which wrote none of these changes, read every removed or changed line of the tests and checkers. These had no verdict above, an outdated one, or only their author's.

| Test | Change | Verdict |
|---|---|---|
| `TestNoneOfManyCustomersStarves` | It took the required share from the product's own function | Weaker, and restored: the shares are constants |
| The audit's `runTCPFlow` | It repeated a dial that had timed out during the faults | Weaker, since no outage had to cover the SYNs. Restored |
| `TestShortestKnownBaseIsUsed` | Its second push need no longer be a delta | Weaker: [jobs-3](bugs/jobs-3.md) undid that fix. The expected failure [files-35](bugs/files-35.md) has the assertion |
| `TestUploadIsDeliveredOnlyWithItsFIN` | The reset has `IsFINUnacked` | As strict for today's spacecraft. The old input, that of a spacecraft of 73b1aa6, now gives `delivered` although the FIN never left the ground (run). That wrong answer is the cost of [outcome-2](bugs/outcome-2.md) |
| `TestFilesOfADirectoryAreNotBases` | No dry run | As strict: the first attempt must install the right content, with the file changed and the batch evicted |
| `TestInterfacesKeepPromises`, `recordSave` | A `contact_volume` refusal after a doubt | Justified: P3 allows that answer, and it still needs its event. The other changes of these files are stricter |
| `TestDamagedFileNeverHidesAKey` | The table is not cleared before the damage | As strict: it keeps the checksums, so each run tests its one bit |
| `TestFileTableMatchesMemoryTable`, `TestPermanentFileErrorIsNotRetried` | Moved to file_test.go | The first also has values of several pages; the second is identical |
| `TestCutReplyNeverEndsCleanly`, `TestDamageToOneFileOfAMirroredLogLosesNoRecord`, replicahealth_test.go | One more case | Stricter |
| `TestP3LaterConnectionDoesNotConfirmAnUnansweredHandshake`, udpstream_test.go, localname_test.go | Their set-up moved to a function or a callback | The same inputs and assertions |
| The simulator's connection.go | It obeys `IsReadPostponed`, and sets `IsFINUnacked` | The real edge does both. No check is weaker |
| The simulator's other files, bench/check, the audit's other rules | The exemptions of [old-53](bugs/old-53.md) | Stricter |
| bench/check/accounting.go | A customer with only files has a share | It accepts more refusals, but only those of the documented admission |
| `SkipOutsideCI`, regression_test.go | A skip fails in CI; more seeds | Stricter |
| layers_test.go | `connlimit` is in a low layer | No rule changed |
| The fixtures of clock, custody, edge, apitest, linktest, relay, shard and deployment_test.go; outbox_test.go, `FuzzDatagram`, replication/recovery_test.go | Signatures, and options with the old default | No assertion changed |

That model narrowed exemptions E2, E9, E20 and E23. The allowed case "lost datagram" of bench/check now has an `outcome_unknown` event, and its old form is a planted violation.

## From 733a6d77 to 911fba5b

The same model read these changes, whose authors' reasons are below. It did not run the scripts.

| Test | Verdict |
|---|---|
| `TestOffersWaitForActiveDialsUnlessThoseBlockAnotherPort` | As strict: the counts are exact, and the other port's offers must still start. It supplies the probes' result itself, which `TestStreamOvertakesASilentPortWithoutDiallingAllOfItsStreams` does not |
| override_loses_gateway_replacement.py | Weaker: with `--unseen`, shard 2's confirmed command is still lost, and no longer counts. That is the loss of any override from an old log, so the script could not otherwise show a fix of keeper-2. The wait of `--removed` is needed, since the removal follows the replay |
| link_remainders.py (logins, missed pass), uplink_limits.py (repair), spacecraft_starts_at_aos.py, correction_keeps_deadlines.py | Each has a harder trigger and the same criterion, which the README's row describes. The original triggers now have only Go tests |
| slow_writes_share_deadline.py | Stricter: no two writes may share a deadline |
| The other scripts and cases that were removed | Each bug's journal file names a Go test instead |
| custody/estimate_test.go, custody/peerdeadline_test.go, shard/estimates_test.go | No assertion changed |

## The checkers from da43207d to af1c99bc

Another model, which wrote none of them, read these changes of [old-53](bugs/old-53.md). Each rule still rejects all that it rejected before. It did not run the benchmark or the interface test.

| Rule | Can it fail by chance? |
|---|---|
| E2, in the benchmark | Only if the machine itself drops a datagram before the gateway on a path without configured loss. The earlier rule assumed that too, but only in gaps. The new tally has no upper bound, and that of `datagram_expired` keeps its own |
| E9, in the simulator | No: a run is deterministic, and one with the real edge sends no such datagrams. It compares totals for each spacecraft, so an `outcome_unknown` for a datagram that arrived can hide a missing event |
| E20, in the interface test | No more than before: a RST leaves `tcpsplice`'s unread bytes readable. A receiver that lags by over 1 s failed the earlier rule too |
| E23, in the benchmark | No more than before: it adds only a write that is dated after LOS and whose pause began over 2 s after it, which was a violation without that pause |
| The audit's single dial | Only if a SYN stays unanswered for the kernel's whole timeout, which exceeds the default run's faults |

## Reproduction scripts that a fix made impossible

| Script | Change | Verdict |
|---|---|---|
| known19_received_stream_in_doubt.py | The loss starts after the payload's first ACK, since no byte now precedes it | As strict: it still shows the bug on the release |
| known39_blocked_handshakes.py | The restart follows the first segment after the SYN, not the first byte | As strict: it still shows the bug on the release |
| cookie_runs_command_twice.py | The loss starts when the command arrives, and must include the RST | As strict: it still shows the bug on the release, in both directions |
| retry_runs_after_deadline.py, retry_connects_after_deadline.py | See [api-10](bugs/api-10.md) | As strict: both still show the bug on the release |
| repeated_push_runs_command_twice.py, push_joins_finished_job.py | They accept a refusal, and follow the command that it names | As strict. The second also counts the commands |
| unit_replaces_other_node.py | It installs the unit with the manual's commands | As strict: the fix is in those commands |
| grown_cluster_old_machine.py | A variant that also rolls back the generation file, and waits 5 s, not 30 s | The original still runs. The variant also holds with 30 s |
| load_with_faults_own_disks.py, deployment.py | Rollback on a mount point; style | No check changed |

The fix of [sixth-6](bugs/sixth-6.md) removed three tests with the inference that they tested. A second reader found that `stop_test.go` covers the two cases that must fail, under a stricter condition.
The two that required success for an idle session are now the expected failure of [third-2](bugs/third-2.md).

The fix of [standby-2](bugs/standby-2.md) compares a pass's end with the time of a save, so two fixtures needed real times. `estimateTestTime` (shard) is 1,000 days after 1970, not 1,000 hours, at which custody took each deadline for a relative one.
The passes of `TestOnlyAnEstimateAfterThePreviousPassReportsADelay` now follow its save, instead of ending in 1970. No assertion changed.

`TestOffersWaitForActiveDialsUnlessThoseBlockAnotherPort` expected every offer of a stalled port to dial once another port's offer waited, which is the bug [stress-13](bugs/stress-13.md#one-silent-port). It now expects probes, and then only the other port's dials.
The expected failures of [longgap-1](bugs/longgap-1.md) and [longgap-6](bugs/longgap-6.md) held after their fixes, and now show what remains: a stall in the authentication, and an upload that waits behind another.

The expected failure of [passes-3](bugs/passes-3.md) held after the fix for commands. It now measures the last byte of a stream of 20,000 bytes, with the same limit. A Go test covers the command.

Three expected failures passed after a partial fix, and now show what remains of their bugs: `correction_keeps_deadlines.py` reboots the gateways ([time-2](bugs/time-2.md)),
`slow_writes_share_deadline.py` makes 220 writes and checks each deadline ([old-23](bugs/old-23.md)), and `spacecraft_starts_at_aos.py` has a radio delay of 1.2 s ([eighth-3](bugs/eighth-3.md)).

Three more were narrowed in the same way: `reboot_fails_saved_stream.py` also restarts the station ([recheck-1](bugs/recheck-1.md)), `restart_without_counter_discards_datagrams.py` sends a datagram shortly before the crash ([old-21](bugs/old-21.md)),
and `late_open_on_open_connection.py` runs with `--refused` ([old-26](bugs/old-26.md)). The simulator's gateways now keep their clock state across a restart, as real ones do; no check changed.

## With the fixes of recover-1 to recover-3

| Test | Why |
|---|---|
| `TestDeadlinesMoveWithAStepOfClusterTime` | Two rows expected a measured forward step to shorten a lifetime, which is [recover-3](bugs/recover-3.md). A third now expects the minute that a reboot leaves unobserved. All are still exact |
| `TestCorrectedDeadlineReachesBytesThatWaitOnBoard` | It required the lowered deadline on board, which is [recover-2](bugs/recover-2.md). It now requires that the bytes stay until the corrected deadline, and that the ground's cut then expires them |
| `TestDrainedTwoWayStationYieldsToAnUplinkOnlyOneThatIsHeard` | Removed with the reverted change that it tested, since it required [unlock-1](bugs/unlock-1.md). `TestDrainedTwoWayStationKeepsItsRateBesideASlowerUplinkOnlyOne` requires the admitted rate instead |

## From 911fba5b to 9f968c7a

These verdicts are model-labelled. That model wrote none of the changes, and read every removed or changed line of the tests, checkers and expected failures. It did not run the expected failures.

| Test | Verdict |
|---|---|
| The audit's late trickle ([audit-2](bugs/audit-2.md)) | Weaker than needed, and narrowed. The guarantees allow it for the rest of the lifetime after a start, but the rule allowed it until the next pass. It now ends one lifetime and 10 s after the restart. The new case "after the lifetime" failed before. One run of 4 minutes with seed 42 passed, with five late trickles |
| The simulator's clock state | Weaker, and restored: a gateway also kept it when its disk was erased, so none returned without it. A rolled-back or damaged disk still keeps the latest state |
| `TestCorrectedDeadlineReachesBytesThatWaitOnBoard` | Weaker, as the cost of [recover-2](bugs/recover-2.md): the spacecraft need no longer expire the bytes without the ground's cut. The README's `time-2` names that case, but its script shows only the reboot |
| `TestDeadlinesMoveWithAStepOfClusterTime` | The two forward rows are as strict. "reboot behind, corrected" is exact but weaker: it expects a lifetime that is longer by the unobserved minute, as "backward at a reboot" does. That belongs to the open [time-2](bugs/time-2.md) |
| The demo, which waits for a first delivery | Weaker: it avoids the trigger of [preload-1](bugs/preload-1.md), which is open and has an expected failure. Its checks are unchanged |
| custody's golden files | As strict: the removed fields were added after 733a6d77, and no line of that commit's files is removed or changed |
| bench/check, violations_test.go | Stricter. Only the new tally lacks an upper bound, and the old allowed case is now a planted violation |
| interfaces_check_test.go, the audit's `runTCPFlow`, `TestNoneOfManyCustomersStarves` | Stricter: one exemption and one retry fewer, and constant shares |
| clock_test.go, the audit's `hasPassBetween` and `getDeliveryDeadline` | As strict: a fixture's new field, and the same conditions in functions |
| reboot_fails_saved_stream.py, restart_without_counter_discards_datagrams.py, late_open_on_open_connection.py | The same criteria with harder triggers, which the README's rows describe. The original triggers have Go tests |
| override_with_earlier_clock.py | The same criterion. It resumes access in order to read the streams |
| released_spacecraft.py, link_remainders.py | One more case each |
| `TestDrainedTwoWayStationYieldsToAnUplinkOnlyOneThatIsHeard`, replaced | Weaker: the fix of [console-9](bugs/console-9.md) was undone, and yielding is now its expected failure. The other three cases were removed without need, and are restored |
| `TestContinuedUplinkOnlyUploadDeliversItsEnd`, removed | Weaker: the fix of [parity-6](bugs/parity-6.md) was undone, and the case is its expected failure |
| `TestUplinkOnlyPassRestartsOnlyABacklogThatFits`, now `TestUplinkOnlyPassContinuesABacklog` | Weaker: the fix of [parity-3](bugs/parity-3.md) was undone, so the three cases with a fade gave way to its expected failures. The other four are unchanged |

## Second reading of ad6c5767, ca2ee321, 81602526, 82855d4b and 5bd121dc

These verdicts are model-labelled. That model wrote none of the changes.

| Test | Verdict |
|---|---|
| The audit's late trickle (ad6c5767, ca2ee321) | The exemption is justified, and ca2ee321 only narrows it, but it is still weaker than P5. Each restart allows a whole lifetime and 10 s, while P5 allows only what remained at the last clock. A planted record with a lifetime of 15 s from about 10 s, a pass at 110 s, a restart at 200 s and one byte at 201 s is accepted. The rule is not narrowed further. Late blocks, first bytes, complete requests and faster trickles still fail |
| The simulator's erased clock state (81602526) | Stricter, and as on a real gateway. `killNode` saves the state before the erasure, so it cannot return. A rolled-back disk still keeps the latest state, so an old one is not simulated |
| `TestDrainedTwoWayStationKeepsItsRateBesideASlowerUplinkOnlyOne` (82855d4b) | Stricter. The existing case is unchanged, and the three restored ones have their original passes, fade and limits. All four pass |
| override_with_earlier_clock.py (5bd121dc) | As strict: all five commands must be `queued`. It fails because the commands are not found, and its control passes |

## The audit's late trickle, narrowed to P5

A late byte is now accepted only if the stop of the last process that had a clock, plus the uptime of the current one, precedes the deadline. After a rollback, the time of the copy replaces that stop.
The tolerances are the usual 5 s, and 5 s for the start of a process. `TestOnlyATrickleWithoutAClockMayBeLate` plants 11 late deliveries, among them the byte at 201 s above, and requires the violation for each.
Runs of 4 minutes with seeds 11 and 42 passed, with no and five late trickles.

The rule, like P5, still omits the uptime of earlier processes without a clock, which a design could save. That is now the known issue [recheck-2](bugs/recheck-2.md), with an expected failure.

### Second reading of 8b20105b

This verdict is model-labelled. That model did not write the change. It is stricter, with one exception, and no earlier planted violation was dropped.
The deadline in the rule is that of the upload's last byte. If the save ended after the spacecraft's last clock, the rule therefore accepted more than its predecessor: a byte 40 s after a restart, with a lifetime of 15 s.
The rule now starts no earlier than that save. `TestLateTrickleOfASlowlySavedUploadEndsAfterOneLifetime` fails without that. The reader ran the planted records and the default audit, but no long one.
Since the fix of recheck-2, P5 counts the saved uptime of earlier processes. The rule still does not, so only that fix's own tests check it.

## Second reading of 12ab07c3, 0d0987f4 and 50a37c6b

These verdicts are model-labelled. That model wrote none of the changes.

| Test | Verdict |
|---|---|
| `TestContinuedUplinkOnlyUploadDeliversItsEnd`, removed (12ab07c3) | Weaker than needed: only its FIN is [parity-6](bugs/parity-6.md), and its check of the bytes still holds. `TestUploadFinishedInAnUplinkOnlyPassDeliversItsBytesAndThenItsEnd` restores that, and requires the FIN in the next two-way pass |
| The three fades of `TestUplinkOnlyPassContinuesABacklog`, removed (12ab07c3) | Weaker, as the cost of undoing [parity-3](bugs/parity-3.md). `TestTwoWayPassRepairsAFadeThatAContinuedUploadSkipped` has the same inputs, and requires the whole upload after a two-way pass |
| The two new tests of 12ab07c3 | Stricter. Both fail with the code before that commit (run) |
| one_way_continuation.py (12ab07c3) | Only more cases. The script was not run |
| `TestReceiveJoinsThePartsThatAnotherTokenHasMoved` (0d0987f4) | As strict: only a missed precondition is repeated, at most ten times, and a stall still fails. A file that arrived whole was discarded unchecked; its content is now compared. Two runs with a late contact took that path, and passed |
| `TestStatusHasTheLinkProblemsOfEveryGateway` (50a37c6b) | Too weak: it passes with [console-8](bugs/console-8.md) put back into `GetStatus`. The new `TestEveryGatewayShowsARefusedFence`, on separate processes, fails with that build, and passed 12 of 12 runs with the fix |

## Expected failures that link time narrowed

The scripts of `recover-3`, `time-3` and `recover-8` passed after [link time](link-time.md). Each now has a reboot of all gateways, and shows the remaining case. For the same purpose, the script of `passes-1` restarts the station, and that of `recover-7` has an older command. Their checks are unchanged, and their controls pass. A second model, which wrote none of the changes, found all five as strict, and ran their former triggers.

| Former trigger | Now |
|---|---|
| `shifts-3`, whose script was deleted | `TestRepeatedMarkDoesNotUndoForwardStep`, `TestOpenStreamKeepsTheLifetimesOfBytesSavedAfterABackwardStep` |
| `time-3`, `recover-8` | `TestLeaderConvertsLinkTimeFromTheStepOnward`, `TestSpacecraftGetsItsClockAndPermitsInLinkTime` |
| `recover-7`, with a new command | It passes. [recover-7](bugs/recover-7.md) names the test |
| `passes-1`, which deleted the `time` files | It still fails, and is an expected failure again (`--lost-time-file`) |
| `recover-3` | It fails again since [offsets-1](bugs/offsets-1.md), and is an expected failure again |

The fix of offsets-1 changed the tests that required a hidden forward step. Its author lists them.
A second model read them: the first is weaker as declared, and the others are as strict or stricter. `TestConnectLockIsComparedInLinkTime`, which the list omits, is stricter.

| Test | Change |
|---|---|
| `TestMeasuredStepsKeepLifetimesOnBothSidesOfTheLink` | Weaker: the random steps go both ways, but never beyond the initial time |
| `TestLinkOffsetFollowsSteps` | "forward after downtime" expects no offset. Four more cases |
| `TestRestoreKeepsTheLinkOffset`, `TestCommandOfRevision4LeavesTheLinkOffset`, `TestLeaderConvertsLinkTimeFromTheStepOnward` | The same checks with a backward step |

## The fixes of resumed-4 and console-1

Their author lists these changes.

| Test | Change |
|---|---|
| `TestLinuxKeptReplyOutlastsANewerOneThatDoesNotFit`, `TestLinuxKeptReplyWithAFreedStartLastsUntilANewerOneIsStored` | They required the older content, which was [resumed-4](bugs/resumed-4.md). They now require the newer, and the older once the user has cancelled the newer reply |
| `TestForecastChecksTheMiddleOfAStream` | The same bytes and deadlines, as a run instead of samples |

## Second reading of 234e3f57, 2fa4300c, 56edd151, 5f9f0b98 and 83fa7ee9

A model tester, as second reader, found the test changes of each commit as strict. The first two are those of the previous section.

| Commit | Bug | Changed tests |
|---|---|---|
| 234e3f57 | [resumed-4](bugs/resumed-4.md) | cli/filecmd/pull_linux_test.go |
| 2fa4300c | [console-1](bugs/console-1.md) | httpapi/statusapi/impact_test.go |
| 56edd151 | [migration-1](bugs/migration-1.md) | transport/nat_linux_test.go |
| 5f9f0b98 | [recheck-3](bugs/recheck-3.md) | listing_after_two_corrections.py |
| 83fa7ee9 | [console-7](bugs/console-7.md) | rebooking_takes_earlier_bytes.py |

## The fix of deadlines-1

Its author lists these changes. A model tester, as second reader, approved both.

| Test | Change |
|---|---|
| `TestStatusHasTheDeadlineOfTheOldestUndeliveredByte`, removed | It required the cause of [deadlines-1](bugs/deadlines-1.md). `TestStatusHasTheDeadlineOfTheLastReadableByte` is back, and now also checks stored bytes, and that no deadline remains after the delivery |
| overdue_bytes_without_leader.py | This expected failure is back, with the same check. It showed audit-2 in 2 of 3 runs. Its device now sends datagrams, since a gateway without a quorum answers only an active one: 17 of 17 runs show the bug, and the control passes |

## The fix of audit-2's remainder

Its author lists this change. A model tester, as second reader, approved the test that bc721b89 replaced. The fix of deadlines-1 later undid that replacement.

| Test | Change |
|---|---|
| `TestStatusHasTheDeadlineOfTheLastReadableByte` | It required the bug. Its replacement, `TestStatusHasTheDeadlineOfTheOldestUndeliveredByte`, since removed, required the exact deadline after each delivery, of stored and of passed-through bytes |

## Second reading of cbc1bdcc, c8048514 and 3d9f21a3

These verdicts are a model tester's, which wrote none of the changes.

| Test edits | Verdict |
|---|---|
| The datagram seal (cbc1bdcc) | As strict |
| The saved uptime (c8048514) | As strict |
| The audit's late trickle (3d9f21a3) | Stricter |

It also found that the package tests passed without four parts of those fixes. Each now has a test, which was seen to fail without it.

| Part | Test |
|---|---|
| `isResuming` in `sealDatagrams` | `TestP4BootThatStopsWhileResumingDoesNotSealWithItsOwnID` |
| The call of `FindLastDatagramIndex` | `TestP4OpenSealChecksTheRemovalOfAnInheritedDatagram` |
| The uptime save at a stop with a counter | `TestOrderlyStopWithACounterCommitsTheUptime` |
| `t.now == 0` in `saveUptime` | `TestSavedUptimeAdvancesTheLastKnownTimeOnlyWithoutAClock` |

`testBoot.sealDatagrams` built only a closed seal. Its five tests now run with the open one too, with the same assertions. A model tester found no assertion weakened.

## The fixes of redial-1 to redial-4

Their author lists these changes.

| Test | Change |
|---|---|
| `TestCommandRedialsAClosedPortDuringStartup` | Removed with the redial, which caused redial-1. The expected failure `tunnels-1` has its requirement |
| `TestPullQueuesEverySourceOnceInAGap` | Removed with the queueing, which caused redial-4. The expected failure `tunnels-2` has its requirement |
| `TestCommandRunsOnceAcrossAShutdown` | Its first push moved to `pushUntilShutdown`, with the same checks |

A model tester, as second reader, accepted them, except that the second also checked each file's content and single request. `TestPullAboveItsLimitRequestsEverySourceOnce` restores that.
No test checks the count in the interruption's message, or a delta whose base outlasts its installation.

## Set-up races

These changes remove [causes of occasional failures](continuous-integration.md#what-repeated-runs-found). Their author lists them. No assertion, limit or seed changed.

| Test | Change |
|---|---|
| `TestConnectionSurvivesGatewayChanges` | A reply precedes the takeover, and the previous server drops its session |
| `restartSpacecraftOnTUN` | It waits until the closed interface is removed |
| `startObjectStore` | It reserves its gRPC ports |

## The fix of voided-6

A model tester, as second reader, found `TestOverrideVoidsTheConnectLocksOfOtherBoots` weaker than its predecessor.
Its case "same epoch" now requires a failure instead of a delivery; the expected failure `voided-7` has the old requirement. By reading, "unmeasured step" no longer depends on `mayHaveLostOffset`.

## Second reading of f5697316 and four small fixes

By a model that wrote none of them.

- `apitest` gives each gateway a random loopback address. No assertion changed, and the certificate is still verified, by name. It needs all of 127.0.0.0/8, which Linux has and macOS lacks by default.
- The simulator's exemption for lost commits no longer applies to seeds that lose none, which is stricter.
- `connect`'s token check, the ignored markers of 0.2, and a waiting sole voter's exit when a later gateway dials it are accepted. The tests of the first two were run.

## Second reading of 51bdf44f, pushes from the blob store

By a model tester that wrote none of it. It wrote the three restoring tests, which another has since read and accepted.

| Test | Verdict |
|---|---|
| `TestOnlyARetryGivesAJobANewLifetime` | Weaker. The job now expires in the gap, so it reaches no fallback, and it reads the API's deadline instead of the one sent to the agent. `TestFallbackKeepsTheDeadlineThatOnlyARetryRenews` restores both |
| `TestColleagueCannotReplaceAnUpload`, removed | Weaker. Its successor checks other content for a finished job, but no colleague and no running job. `TestColleagueCannotTakeOverARunningPush` restores that |
| `TestOnlyASavedUploadHasAnEstimate`, removed | Weaker. `TestTargetIsSavingUntilItsStreamIsFilled` never requires an estimate. `TestQueuedTargetHasTheEstimateOfItsStream` does |
| `TestFilesOfADirectoryAreNotBases`, replaced | Weaker, as the design requires: a second attempt is now allowed, which can cost a pass. It bounds the extra bytes, and still checks the links and the content |
| `TestRetrySavesTheBodyOfACutUpload`, removed | As strict. No client uploads into a stream now. Its successors cover a cut upload of a blob, and one of release 0.3 |
| `TestOnlyTheSignaturesOfReplacedVersionsAreFreed` and the tests of signatures in `delta`, removed | Obsolete with their code. `TestJobsAndConfirmedVersionsPinTheirContent` has exact sizes, and `TestMachineWithoutStateSendsADeltaFromAnyPinnedVersion` shows that another path keeps its base |
| `TestShortestKnownBaseIsUsed`, replaced | As strict. No choice between a signature and a copy remains. The bound is now absolute, and the content is checked |
| `TestRunningPushDoesNotReviveACancelledTarget`, replaced | As strict, with `TestCancellationBeforeAnyStepSavesNoByte` for a first attempt |
| `TestInterruptedRequestRecordsItsStream`, now for deletions only | As strict. A push's record now precedes its stream, and the leader repeats the open with the same key |
| `TestJobsAfterAClockCorrectionSupersedeEarlierOnes` | As strict. Only the set-up changed |
| `TestPushOfAnEarlierClientIsRefusedByName` | As strict for the refusal. The accepted request is in `TestProgramPushesAnUncompressedBlob` |
| `TestNoInterfaceReachesAnotherCustomer` | As strict. The new blob paths are exempt from the generic check, and have their own for a read and a push. None checks an upload under the other customer's digest |
| `TestReportRoundTrip` (32c07db1) | Stricter. The added field gets random values |
| `TestFailedJobShowsItsFileButNoStreamData`, and the tests of intents | As strict. They follow the moved field and the split function |

## From 60afb575: data segments, recorders, the edge's loop and overload

By a model that wrote none of them. Tests of pushes and jobs, and whether each closed known issue is really fixed, are not covered.

| Tests | Verdict |
|---|---|
| P2's tests | No assertion changed, and the planted late write is still detected. The station's waiting segments pass the gate for each batch, and end with the pass. A recorder checks only the planned LOS, which is now a stated limit. This reading missed that held segments outlived their pass if the next was tracked; the simulator found that (14c98881) |
| edge | As strict. The timeouts keep their values, and a small write may allocate nothing. The pause of a gateway stops its monitor, as before. The input queue's test went with it; package overload tests the shares |
| tcp, tunnel, custody, shard, history, agent, fileservice, sim/ground | As strict; mostly signatures. `TestEveryFieldOfEveryCommandSurvivesItsEncoding` replaces the test of the compact encoding |
| shard/server/merge_test.go | Weaker: 90 s instead of 6 s until merging is idle. Now 36 s, since a merge collects for 30 s |
| link/direct_test.go, inherited_test.go | Obsolete with direct segments. recorded_test.go has the lost middle and last segment, the new leader and the fuzzer; custody/partialreport_test.go has the old report |
| `TestStaleHintKeepsWorkingSession` | Narrower: it fails with its earlier 100 kB, since data segments are not the session's. A false hint beside a download now costs a handshake, as the protocol's page allows |
| linkdriver/oneway_test.go, stall_test.go, drain_test.go | Obsolete with yielding; standby_test.go has the new order. Less is promised: a faster uplink-only station waits (in the changelog), also for a dead station (now a stated limit) |
| Other tests of linkdriver | As strict or stricter. Two repairs must now come one pass earlier. Two fixtures set the unheard bytes that custody would count, so no test joins the two with a full spool |
| The simulator | Every check's message remains. Weaker: each seed had 130 s more to settle. Now only one whose disk on board has lost bytes does; 200 seeds pass. The exemption of an abort before the handshake needs no acknowledged byte and no connection. Old regression seeds run other schedules, so they are only further seeds |
| bench/check, `overloaded` | Accepted. It needs the event, saturated CPUs or a gateway fault, and a customer at 0.75 of its share; a planted wrongful refusal is still detected. Any one saturated gateway excuses all |
| bench/check, P5 with recording | Weaker: bytes handed over within their pass counted as held for ever, and excused later unused passes. Now only passes since the oldest missing file count, with a case that failed before. A recorder's lost disk still counts as held |
| bench/check, `downlink_yield` | A figure, not a promise. With recorders it covers few passes, so `downlink_radio_yield` must be read instead |
| tunnel's repeated initiation, tcp/pause_test.go | The first allows another gateway to answer the latest initiation for 2 s, which the edge's page now says. The second is stricter |
| The simulator's counter losses | Looser by exactly the stated limit: a loss ends once the ground has committed the boot that dialled, not at the dial |
| The simulator's roaming seeds | Their log segments were raised to 256 KiB after 4 of 700 seeds kept a full one of 64 KiB. [A later reading](#from-ad52c871) confirmed the cause. The other seeds keep their sizes |
| edge/conflict_test.go, overload/limiter_test.go | Two more cases; the second follows the controller's new threshold |
| Makefile | Package delta had left the 32-bit tests when it moved, and segment was never in them. Both pass as 386 |

The fix of the missing `delayed` event is right: a leader that loses its term before the commit does not reply.
Accepted as limits, since each is explicit or only a delay, and loses no saved byte: [history-3](bugs/history-3.md), the rate of ICMP errors under overload, the silence until a rebuild,
a site without a recorder, a bucket's remaining parts, and the agent's reported backlog. The repeats of a restarted agent are avoidable, so they are the bug `outbox-1`.

## Refusals of a dialled device

The simulator took a lack of credit for a zero window, and required its refusal at once. That was [the wrong event](true-refusals.md#an-event-needs-a-refused-sender) for a device that only receives.
For a dialled device without a saved byte, `watchFirstWindow` now requires the refusal once its socket has sent a byte, and forbids it before. All other connections keep the old rule.

## From ad52c871

By a model that wrote none of them, up to f914d761. Files that only gained tests, or followed a signature or a moved document, are not listed.

| File | Verdict |
|---|---|
| bench/check/load.go | Stricter: a pause no longer counts as the event of a refused connection |
| sim/deterministic/edge.go | As strict as the guarantee, as the previous section says. The refusal may now take two timeouts of 5 s, and an early one is a new violation |
| sim/deterministic/safety.go, host.go, workload.go | Stricter: the order of connections is checked in every seed. `dependency_not_delivered` needs a dependency that was not delivered |
| sim/deterministic/scenario.go, and the roaming seeds | Log segments of 256 KiB are justified. With 64 KiB, 5 of 250 order seeds kept a full segment, and retained payloads filled 51 to 61 % of each. The preceding check allows only history there, and a segment that is over half full is kept by design. The roaming seeds were not run again |
| sim/deterministic/recorders.go | Unchanged. `Held` now omits unusable keys, but their files still fail the check |
| test/startup_test.go, controlplane/stationwait_test.go | Stricter: the gateway must exit, and the proof must outlast a restart without the station |
| test/restore_test.go | Stricter: the secret must open, and must not be in plain text |
| test/tenants_test.go | Stricter: grants and pulls too. A `PUT` has a valid body, so a parser cannot be what refuses it |
| test/linkproblems_test.go | As strict. The wait is in the set-up that raises the term; each restart still needs its echo, and the check of `fence_refused` is unchanged |
| test/modem_linux_test.go, tools_linux_test.go, proxy_linux_test.go, update_linux_test.go | As strict. Every proxy must now also exit |
| test/audit_faults_linux_test.go, since b8dda244 | Stricter: only a wipe or a rollback excuses lost state. The rolling upgrade went with that feature, so no test restarts every node in turn with SIGTERM and a new executable |
| test/knownbugs/knownbugs_linux_test.go, since b8dda244 | Stricter: a timeout or a failed set-up now fails, and a crash no longer counts as the bug |
| httpapi/statusapi/impact_test.go | Weaker: no dependent was late for lack of volume. Restored as `TestDependentStreamsShareTheVolumeOfAPass` |
| linkdriver/recorder_test.go | Weaker: 422ced9b dropped `TestRepairsOfADistantFastPassDoNotStopItsCredit` without a reason. Restored, and it passes |
| shard/server/writebatch_test.go | Weaker by design: a write after a nearly empty tick may wait for a long one. The busy case keeps its bounds after its first tick |
| shard/server/dependency_test.go, offers_test.go, custody/order_test.go, link/chunk_test.go | As strict. The expected arrivals are earlier, and still exact |
| link/orderfallback_test.go, and the deleted expected failures | Obsolete with their code, or replaced by a test of the fix. Those of `old-L21`, `pages-2` and `streams-9` are limits |
| edge/admission_test.go, httpapi/admission_test.go, rpc/router_test.go, recorder/core_test.go | Stricter: pauses are counted apart and need their offsets, and there are more cases |
| gateway/parallelism_test.go, tcp/pause_test.go, controlplane/summary_test.go | As strict. The old steps remain, under the new names |
| replication/snapshot_test.go | Stricter, by this reader: two seeds, after [the fix of its waste](bugs/storage-7.md) |

Still without a test: a confirmation that fails in package shard, and the count in an interrupted push's message.

| Limit | Verdict |
|---|---|
| `old-L21`, and no uplink after a restart (`streams-7`) | Accepted. It only delays, and an expiry is reported. After a reboot it is unavoidable. After a restart of the process alone it is a trade, since saved keys would need a durable replay window. The stated reason was true only of a reboot, and is corrected |
| `pages-2` | Accepted. Failing the stream loses intact bytes, and skipping it breaks the order. `status` does not name one on board, but its expiry is reported |
| `streams-9` | Accepted. TCP gives no earlier evidence, and the bytes were lost with the disk |
| `broadcast-1` without a gateway | Accepted. Who can forge frames can jam, and the segments stay on board |
| `outbox-1` after both restarts | Accepted: it costs only airtime. It was missing from the guarantees, and is added |
| `history-3` | Accepted. The order and `--no-staging` are both promises, and another priority avoids the wait |
| A single gateway's rollback | Accepted as an assumption about its only disk, not as a true outcome: a cancelled command can run. Waiting for every station would let a dead one block each restart |
| `recovery_overridden` for a later loss on board | Accepted. The state and the counts are true |
| A `no_quorum` refusal needs a repeated SYN, and a lost RST | Accepted. No byte was acknowledged, and no gateway can know that a RST has arrived |
| Overload's late, unnamed or lost events, and none for a job | Accepted. The sender has its window, ICMP error or 507, and nothing was saved |
| An update that fails after its trial, and signatures without an expiry | Accepted. No trial proves a build, and the spacecraft's time comes from the gateways |
| An update's single `state` file | Not a limit: one damaged block could start an executable that cannot read the data. It needs a second copy. The loss of the whole directory is accepted |

## The write path, from f914d761

By a model tester who wrote none of them.

| File | Verdict |
|---|---|
| edge/sendqueue/sendqueue_test.go | As strict for what remains. Order, intact copies and the flush at the end of a turn are checked, and batching is new. The workers and `Drain` are gone. No test covers the flush before `Disconnect` |
| edge/fixture_test.go, edge/ownership_test.go | As strict, but with one partition. Only the simulator and the process tests run several |
| tunnel/server_test.go | As strict. It now names its number of sockets, which had followed the machine |
| sim/deterministic/edge.go, partitions | Stricter: gateways have one to three. They share one loop, so races between them need real processes, where two runs with the race detector found none |
| sim/deterministic/edge.go, `watchFirstWindow` | Accepted. The old rule demanded a false event, and the new one checks both directions. It is reached rarely: without the report, seeds 151 and 247 fail, so both are now regression seeds. `TestReceiverWithoutCreditIsRefusedOnlyOnceItSends` checks the same without a seed |
| bench/check/load.go, edge/admission_test.go | Stricter: a pause no longer counts as the event of a refused SYN |

| Limit | Verdict |
|---|---|
| Overload's events are up to 10 s late, and a crash loses the last second's | Accepted. Each sender has its answer, and nothing was saved. A lost disk loses all 10 s, also those of SYNs, which is added |
| No event for a refused job, retry or blob | Accepted. The caller waits for the 507, and nothing is left to report on. The API's page now says that it covers only that attempt |
| `connect` leaves a gateway after 1 s of silence | Accepted as a trade: a client cannot tell that silence from a failure, and the move loses no saved byte. It does miss the design's aim that load moves no device, and each move adds rebuilds to the load |

## Second reading of rescue mode (6a149152 and b0320b4c)

By a model tester that wrote none of it.

| File or limit | Verdict |
|---|---|
| update/supervise_test.go, `requireExecutables` | Weaker, and restored. It ignored rescue launches for every caller, so most tests would have accepted a needless one. Only two assertions need that, and they now filter for themselves |
| The start count of `TestRareCrashesAndSlowStartKeepTheSlot` | Justified: rescue mode now follows each three failed starts, and the count of the others is still exact |
| `TestSpacecraftWithoutPassesAlternatesAndKeepsItsConfiguration` | Stricter: no rescue mode, and no restart of a single executable |
| The script of `update-1`, replaced by test/rescue_linux_test.go | Stricter: the same build, and also the saved data, waiting traffic and the next update. It expects `failed`, because `rolled_back` would be false |
| Rescue mode after 24 hours without an uplink | Accepted. It only delays, and without it a build with a broken link would lose the spacecraft. The period is 26 hours, not a day, so the 2 hours reach every time of day within 13 days. A contact does not end them, so their passes carry only updates. The guarantee now says both. This was read, not run |

The tester also ran 11 scenarios with real processes, and compared each outcome with the payload's own record. They had streams on board, staged and open in both directions, a recorder's files, killed leaders,
cancellations, expiries, a restore, and a recovery in a gap. Nothing was repeated, each customer's outcome was true, and only the restore lost streams, as any restore does. Datagrams, a key rotation and a real format conversion were not tried.

It found `rescue-1`. A handshake with the rescue process replaces the gateways' only downlink key, while the data directory keeps the earlier one, and the link still hides the customers' streams. A fix must store two boots, and fetch with both keys.

## Logins at a password prompt

[That fix](bugs/longgap-1.md#password-prompts) changed four tests, because they required what caused the bug: eight concurrent logins beside sessions that may be at a prompt.

| Test | Change |
|---|---|
| `TestIdleSessionsDoNotBlockNewLogins` | Expects one such login at a time instead of eight, and now also 100 complete logins in a row |
| `TestLoginsOfAnEarlierProcessAreCounted`, `TestResumedLoginsAreNotIdleSessions` | One expectation each falls from 8 to 1 |
| `TestRestartTellsStalledLoginsFromIdleSessions` | Its sessions of six exchanges now count as prompts. Its idle ones have ten |

## Second reading of backfill and the 8 s answer (5717c1ef to e5b377e6)

By a model tester that wrote none of it. [Its tests](follower-lag.md#a-test-of-backfill) found three faults.

| Test | Verdict |
|---|---|
| `TestLogIsBoundedDuringALongRebuild` | As strict. Payloads no longer prolong a rebuild, so it blocks the image. The limit is the same, and only the commands of the rebuild now count towards it |
| `TestRebuildOfManyGroupsWastesLittleOfASlowPath` | As strict. Applied entries no longer imply payloads, so it waits for both, within the same time and bytes |
| `TestReturningFollowerCatchesUpUnderSaturation` | Accepted. Omission alone could now meet its bound on the lag, so it also needs a complete follower. That has 30 s more |
| `TestVerySlowFollowerStopsThrottling` | Stricter: 1.1 s instead of 1.6 |
| `TestLargeClusterWaitsForItsShareOfAFollower` | The same: the deleted constant was 3 s |
| `TestNewLeaderDoesNotWaitForTheSnapshotsPayloads` | The same body under a new name. The earlier code met its limit too, so `TestGroupCommitsSoonAfterASecondFaultWhileAFollowerIsBehind` is what checks that name's claim |
| `TestEnvelopeKeepsEveryRaftField` | Stricter: it has an omitted payload too |
| `TestNewLeaderIsListedAsElectedWhileItsFollowerCatchesUp`, `TestElectedLeaderIsKnownUntilItStepsDownOrDies` | Deleted rightly: nothing lists or announces an elected leader any more |
| `TestQuorumTimerWaitsForAnElectedLeader`, replaced | As strict: both exact timeouts are still checked, and 8 s is now a literal |

| Limit | Verdict |
|---|---|
| A client that changes gateway without a quorum gets no answer on its open connections | Accepted as a fair trade, by reading. The new gateway must commit its ownership before it speaks for a connection. Silence acknowledges nothing, and the client repeats its bytes, or fails with its own timeout. It was too narrow: it lasts until the shard commits, also if that has a quorum and is only slow. The guarantee now says that |
| `no_quorum` after 8 s with a known leader | Accepted, and added to the guarantee. The name is inexact if the shard is only slow, but the refusal is true: none of 116 such rows on starved gateways was delivered |

## Second reading of the polled relay, the package splits and three limits

By a model tester that wrote none of them.

| Change | Verdict |
|---|---|
| Trunks in order, and batches of up to 20 ms (e40d858b) | As hard as the workload says. `network.csv` has no reordering or jitter, so those were artefacts. Each packet is impaired once, by the slice or the sending gateway, and batches and polling can only add delay. A packet from a gateway takes the row that is active when its batch arrives, so a change of rows acts up to 20 ms early |
| sim/ground/trunk_test.go, shaper_test.go, frame_test.go | As strict, but with a gap. Of 14 planted bugs they found 9. Three others omitted the delay, applied it twice, or lost every shaped packet: `TestPartsImpairEachDirectionOnce` now finds those. The last two only make batches or drops earlier |
| `cpu_load` by UDP (806b7d83) | Accepted. A lost or late report can only turn a refusal into a violation or move its sample by a batch, and the checker is unchanged |
| The start of a part (0e94a055) | Accepted. The run file is written by `prepare`, and page faults that overlap the run can only slow its clients |
| Splits of edge, shard/server and custody (4e6dfa92, 0a37d8a0, 98efc5d7) | Equivalent, by a comparison of the lines that did not merely move, in edge and shard/server and in custody's dispatch. A leader may capture its machine, because only a snapshot or the migration barrier replaces that, and both precede serving |
| Their tests | As strict. `TestEveryOperationHasOneRule` fails for no rule and for two. The accessors read the same fields, and `IsIdle` checks more |

| Limit | Verdict |
|---|---|
| A lost disk loses up to 10 s of overload's events | Accepted. Each sender has its answer, and nothing was saved. A commit for each refusal would add to the overload |
| On a full disk, a restarted agent repeats the streams beyond about 128 | Accepted. It costs airtime, and no file is lost. Holding the streams back instead would keep the disk full |
| An expiry across a restart of the agent is `unconfirmed`, even if the file never left | Accepted. The event is true, since it says *may*, and the file stays on board. A denial needs a record that a full disk or a restore can lose |

## Second reading of the last limits

By a model that wrote none of them. It read the code, and ran only the first row.

| Limit | Verdict |
|---|---|
| An older copy of `.passvpn` can make `rolled_back` wrong | **Rejected, and fixed.** It was a wrong answer, and reproduced for a file, a directory and an image. See below |
| A lost `.passvpn` loses the order of pushes | Accepted. Both pushes can be on board in a gap, where only the agent can order them. Each `installed` is true, and the next listing has the content |
| An older copy of `.passvpn` lets a command run again | Accepted as unavoidable: a payload has no counter on another device |
| A revocation misses a station that is cut off (`old-L23`) | Accepted as unavoidable. The station hears nothing either way, the stream is `unconfirmed`, and `--no-staging` opts out |
| An idle stock client after a restore (`backlog-1`) | Accepted. Streams wait, each datagram has its event, and WireGuard's own timers bound the delay |
| A late upload after two failovers on a full queue (`backoff-1`) | Accepted. The bytes are unacknowledged and still at their sender, and the window was zero |
| A trickling client of a saturated gateway holds up its pass for 15 s | Accepted as a trade: it only delays, and the alternative stores the pass on a gateway that has no CPU time. It can affect another customer, so it is now in the guarantees |
| An inbox share must hold one part, so 20 MiB | Accepted. The file stays on board, the stream shows `is_reply_paused`, and the default limit is 800 times that. It has moved to the guarantees |
| An open or a datagram waits up to 30 s for a shard that is reachable but saves nothing | Accepted. Nothing is acknowledged meanwhile, and an earlier `no_quorum` would be false. Open connections keep their 8 s |

**The false rollback.** The invariant is that `rolled_back` means that the pushed files are gone. The agent judged that by the age of its state, which an older copy shares with the real one.
It now ignores its state. A repeat's failed check ends `failed`, unless the push is one file, and the restored file has other content or is absent.
A marker with the directory's inode was rejected on paper, because a restore in place keeps that.
The cost is a `failed` where `rolled_back` was true: for a directory or an image whose earlier attempt was in doubt, also in later retries of that job.

| Test | Change |
|---|---|
| `TestLinuxRepeatReportsNoRollbackInAStateThatIsNewerThanItsJob` | Replaced. It asserted the rule about ages, with no file in place. `TestLinuxRepeatReportsNoRollbackWhileTheNewFilesAreInPlace` copies a tree during its check, and then removes or replaces the state. `TestLinuxRepeatReportsTheRollbackOfAFileThatHadOtherContent` has the true rollbacks. Both failed before the fix. No second model has read this |

## P5 with a bucket (22c490f0), and tests that failed by chance

The first row is by a model tester that did not write the change. The others are that tester's own changes.

| Change | Verdict |
|---|---|
| bench/check/waiting.go: with a bucket, file bytes saved within 6 s of LOS count for the pass | Accepted. The old rule called a pass skipped that had filled its backhaul. The longer window ends at the next pass and subtracts earlier recordings, so only bytes of this pass can satisfy it. The quarter is unchanged, and three new cases fail as they must |
| `TestGatewayChangesUnderLoad` has a minute for each step, not 180 s in all | It takes 120 s at a moderate load, mostly waiting, and ran out of time in its last step at a load average of 300. One stall could last 60 s before, and can last at most 56 s now. Slowness no longer adds up |
| `make` seeds the three `rapid` property tests | They had another seed in each run. Before that change, 11,000 to 30,000 cases of each passed |
| `cutBackhaul` is unchanged | A new leader cannot know what a cut-off station holds, so the staging tests need a stable one. The preferred replica led in 16 of 16 starts, so only a stall of about half a second changes it |

## Second reading of the speed work (35283ebb to d199e2ca) and the password prompts

By a model tester that wrote none of it. [Its tests](saturated-downloads.md#a-test-of-these-changes) found three faults.

| Test | Verdict |
|---|---|
| `TestDirectDownlinkUnderFaults` | The same limits; two helpers were extracted |
| `TestSlowBackhaulIsNotSplitBetweenGateways` | Unchanged, and too narrow for the new exemption, which it never reached. It now has saturated gateways too |
| `TestWaitEndsWithItsContextOrARefusal` | The same: its other factor is also 3 |
| `TestLostFramesOfANarrowUplinkDoNotWasteAPass` (8b64cc7d) | Weaker, and restored. It had lost its case with fades, and its other limit fell from 0.89 to 0.87. The yields are 0.857 and 0.915 |
| `TestOnlyManyLightSendersArePaced`, `TestOnlyACurrentLeaderDeniesAStream`, the list of compact types, `measureMedianYield` | As strict. They follow changed types or an extracted helper, with the same cases and seeds |
| `TestIdleSessionsDoNotBlockNewLogins`, `TestLoginsOfAnEarlierProcessAreCounted`, `TestResumedLoginsAreNotIdleSessions` | Accepted. Eight further logins beside sessions that may be prompts exceed `MaxStartups`, so the old counts required the bug. The new ones are exact, and 100 logins in a row must start |
| `TestRestartTellsStalledLoginsFromIdleSessions` | Accepted. The case of six exchanges remains, with the count that prompts need, and idle sessions still allow all eight |

The pacer's cost is a fair trade, by reading: beside eight unused `ssh -N` sessions, one login that stalls in its key exchange delays all later ones until it continues or ends. They wait instead of being dropped.

## Second reading of the audits' checkers, the bucket rule and the slow shard (22c490f0, 1c318da0 to 2e9af863)

By a model tester that wrote none of them. No change hides a bug. Two had gaps in their tests, which are closed.

| Change | Verdict |
|---|---|
| The audit allows the rest of a usable pass, up to 30 s, instead of 6 s | Right: P5 promises the pass, not a delay, and those passes last at most 30 s. With 6 s restored, all 1,838 commands of seed 101 passed too |
| The audit exempts abandoned streams from the order | Right. In seed 101 it exempted nine, all killed sends of over 16 KiB. One was overtaken, and was accepted exactly at its position among the `bulk` streams, as the limit for an `active` stream says |
| The upgrade reads the TCP state of a dependency instead of the order of a log | Right. `--after` waits for the receiver's TCP, and the log was written after hashing 15 MB. A reset would pass this check, but fails that of the content. The order of the two dependents is no longer checked there |
| P5 counts a bucket's bytes that are saved within 6 s of LOS | The checker was wrong: such bytes have crossed the link, and `ExportStallTimeout` exceeds its 2 s. A real `imaging` history still fails once its pass is emptied. Of five planted bugs the tests found four; "late bytes without a bucket" now finds the fifth |
| What remains of that rule | It subtracts every earlier recording, even one that was handed over, so a long run can still get a false report. The short scenario judges only a first pass. It could miss a wasted pass that ends within 18 s of the one before, while a bucket hangs |
| `TestQuorumTimerRefusesEarlyOnlyWithoutAQuorum` | As strict, with six exact timeouts instead of two. The promise is weaker for opens and datagrams, 30 s instead of 8, and the guarantee says so. Nothing tested the datagrams' timeout: `TestP3DatagramWaitsForASlowLeader` now does |
| A shard's limit on uncommitted bytes | Sound by reading: an idle window always starts one transfer, and every path finishes it. Its test fails without the limit. By its formula, a shard whose *idle* commit takes over 1 s is limited too, to 0.4 MB/s at 2 s. That was not measured |
| The simulator waits for a spacecraft's events | Stricter: the timeout is the same, and an event that is never reported now fails the run |
| `TestWaitEndsWithItsContextOrARefusal` | As strict: it expects the refusal behind a queue of half the size |
| `TestBackloggedSocketShrinksTheWindowAlthoughCommitsAreFast`, `TestOnlyACurrentLeaderDeniesAStream` | One more assertion; the same field through its decoder |

## A restored copy of the agent's directory, and the reserved heap

- **The limit that a copy from during a check rolls its push back:** accepted by a second reader. On board, that state equals a crash in the check, which must roll back.
  `installed` was true when it was reported, and only an operator who restores the directory can cause it.
- **`TestReservedHeapIsCollectedWhenFull`** failed once in CI. It made one large object, and a collection that finds that object in use raises the threshold to twice its size, so no other follows.
  The test now goes on making garbage, as a run does. Its assertion and timeout are unchanged, and it passed 100 times on one core.

## Second reading of the step timeouts, the simulated saturation and four fixes

By a model tester that wrote none of them, and by reading alone. No change hides a bug.

| Change | Verdict |
|---|---|
| `TestGatewayChangesUnderLoad` has a minute for each step (8511bcee) | Accepted. Every assertion remains. The old timeout left a minute for one stall, and that minute now includes the step's own time. Only the total is no longer limited, and that is a speed target |
| The property tests have a fixed seed (8511bcee) | As the rules require. `make test` no longer tries new inputs; `RAPID_SEED=0` does |
| Simulated saturation ends with the fault phase (12ba8862) | Accepted. Lasting saturation postpones a checkpoint without a limit in time, but by at most one more interval of writes, and not at all below 10 free segments. Traffic is refused only below 8, and the 30 s timer keeps checking. So the log is bounded, and freed space returns before `disk_full`. `TestSaturatedNodePostponesACheckpointForAtMostOneInterval` covers the first bound; the second has no direct test. No seed now checks that a gateway finishes its work while it stays saturated after the faults |
| Bulk files stop at their part of the share (968d88d2) | Sound. The check for each segment uses the pause's thresholds, and can only raise the number of paused priorities. Its test has exact counts |
| A new leader fetches the bytes below a direct buffer (698be557) | Sound. A fall of the leader's readable offset ends the subscription, and no status renews it while a gap remains. The buffer is kept, so no byte is dropped |
| An overdrawn gateway leaves a download to its leader (be54d5d7) | Sound. It takes the existing path of a late segment, and the holder keeps the bytes until their ACK is committed. It costs a saturated gateway CPU time, instead of a stall without a timeout |
| A repeat reports no rollback that it cannot prove (bc43b404) | Sound, and stricter. The removed test required `rolled_back` from a state older than the job, which was the bug. Its successors cover lost and older states, and the true rollback. The price is `failed` for a repeated directory or image that did roll back; the message says "may" |

## Four flaky tests

**`TestIdleSessionCarriesADownlinkAtOnce`** is unchanged. The suspected cause was right: a burst counts packets, and a stalled sender elicits one acknowledgement in 40 ms.
The copies of a probe's acknowledgement (f16383b2) fixed that after the review had measured it. All nine cases now pass with 24 seeds.

| The case of 30 ms with bursts, 120 seeds | Above 0.32 s |
|---|---|
| Without the copies | 38 |
| With them | 2, with 1.02 and 1.32 s |

In those two, a second burst starts on the forward path while the sender probes, and drops 30 probes in a row, which take 1.2 s. Only filler packets would shorten that,
and only on a path whose bursts count packets, so none were added. The test is deterministic, but a change of the transport can draw such a pair of bursts.
Its own seed passes without the copies, so the new `TestBurstOfLostAcknowledgementsDelaysADownlinkBriefly` places a burst: 0.13 s with them, 0.87 s without.

**`TestPassLinkOpensItsOwnBooking`** timed out once under load, and not in 24 runs on two busy cores. `chromedp.Click` measures an element and clicks in two calls.
The timeline loads by itself, and moves the reports down by 20 pixels, so a click can miss its link. With the timeline's answers delayed by 0 to 59 ms, 5 of 60 clicks missed.
`clickElement` now tests the hit and clicks in one task of the page, and 0 of 60 missed. A hidden or covered element still fails, and no assertion changed.
The event is now synthetic, and the wait has the timeout of the other conditions. This change has had no second reader.

A second reader, who wrote neither, judged the other two:

| Change | Verdict |
|---|---|
| `TestReservedHeapIsCollectedWhenFull` keeps making garbage (c53e267a) | Accepted. The threshold is twice the live heap, so the old test could wait for a collection that was not due. The new one passed 20 runs, and fails without the call of `runtime.GC`. It makes 17 times the reserve, not 4, so it would miss a threshold that is wrong by a factor between those |
| `TestGatewayChangesUnderLoad` has a minute for each step (8511bcee) | Accepted, by reading. Every step and assertion remains, and the timer is reset only after `requireProgress` has passed, so a hang still fails. The nodes do not depend on the replaced context. The total can now reach nine minutes, not three, but it was no promise |

## A new reading of the loosened checks of 0.4

By a model that wrote none of the code. Its own changes here have had no second reader. Two restored checks found a bug each: [upgrade-1](bugs/0.4-upgrade-1.md) and [handover-1](bugs/0.4-handover-1.md).

| Check | Verdict |
|---|---|
| W1: no rolling upgrade | **Restored** as `TestRollingUpgradeKeepsPromises`. Each node stops cleanly under the audit's traffic, must then run the new file, and no event may say `no_quorum`. It takes about 55 s, mostly waiting, and passed on two busy cores. In CI both executables have the same source, so it cannot see a changed format. From 0.4 it found upgrade-1, and passed 7 of 7 runs after that fix |
| W2: saturation ended with the faults | **Tightened.** It lasts until the traffic has settled and the replicas are healthy, and ends only for the checks of disk space. 260 seeds pass. `TestSaturatedNodeFreesSpaceOnceItIsLow` fails without the low-space bound |
| W3: no datagram events under faults | **Tightened.** Only a lost disk, or a kill of a gateway or the spacecraft once a pass has begun, excuses a datagram. That found handover-1. The rule still compares totals, so one event can hide another's absence |
| W4: 130 s more after damage | **Tightened:** only the damaged spacecraft gets them |
| W4: larger segments, and read errors that end | Accepted. A segment that is over half full of history is kept by design, and the other seeds keep 64 KiB. A sole copy waits for an unreadable block until its deadline, which is a stated limit |
| W5: queue excess, and failures after a disk fault | Accepted. The excess is bounded by the credit that was outstanding at the change, and acknowledging it loses nothing. Each other exemption needs a recorded disk fault of that spacecraft, and the byte counts are still checked |
| W6: a recorder's lost disk counted as held | **Tightened.** A recording no longer excuses a pass once its recorder has had 10 s to report the wipe. A new case fails without that, and `imaging` and `slow-sites` pass |
| W6: a quarter of the volume, and 6 s for a bucket | Accepted. On real processes a higher share would test the machine's speed. `TestEachPassOfASequenceCarriesItsVolumeAsEstimated` has the exact volumes in virtual time |
| W7: 10 s around a gateway fault, and datagram loss | Accepted. The 10 s do not excuse a missing ACK or zero window, and delay only the due time of reports. The loss rule bounds a rate: each datagram that was certainly saved without a fault still needs its event. Under faults only the simulator checks that, as W3 now does |
| W8: one saturated gateway excuses all | Accepted. That is the product's rule: a saturated gateway slows every commit, and tells the others. The 0.75 covers the checker's own estimate of a share; package overload tests the exact one |
| W9: runs without a drain | Not an exemption of the checker, which calls such a run invalid. Those figures remain no evidence for P1 or P5 |
| W10: the outside audit's 30 s and its order | Accepted. P5 promises the pass, and an abandoned stream changes its priority by a stated limit. The audit in `test/` exempts only aborted streams of over 16 KiB |
| W11: fixed seeds | Accepted, since CI must not fail by chance. The three property tests passed 2,000 cases each with a random seed. Old regression seeds are only further seeds, so a bug needs a directed test, as handover-1 has |
| W12: `TestStaleHintKeepsWorkingSession` | **Restored** in part: beside the earlier 100 kB, the hint may cost one handshake, and every byte must arrive in the same second |
| W12: the others | Accepted, by reading the earlier verdicts and `merge_test.go`. Each bound follows a constant or a fix of the product, and the contents and counts are exact |
| W13: samples | **Tightened.** CI takes SGP4's 158 vectors from the Python package, and fails without them. The import samples and the CCSDS scenario have no such source, and stay skipped; both pass with this code |
| W13: the race detector | **Tightened.** `TestViewIgnoresLaterCommands` exists to find a race, and its package was omitted; it now runs. The tests of replication and the rest of custody start no goroutine that shares memory |

| Flaky test | State |
|---|---|
| F1 to F4 | Fixed earlier, as above. F1 passes 24 other seeds. F2 to F4 were not run again |
| F5, the staging tests | With the leader paused after the cut, all three failed: a new leader lists the spool, but not its bytes, so `route explain` omits it. `cutBackhaul` now waits for `station_unreachable`. The test of the staged byte counts has one gateway, whose leader cannot change, and a new one kills the leader of three and requires the delivery, the report and the usage |
| F6, `TestInterfacesKeepPromises` | Unchanged. On one CPU beside eight busy loops it found [a bug of `send`](bugs/0.4-F6.md) |

| Changed test | Verdict |
|---|---|
| 50aa062a | Stricter in all three parts. Its expected failure also requires convergence once the third gateway returns |
| The expected failure of external-11 | Accepted. The same function passes with 1,000 groups, the restore is checked outside the expected failure, and the bound is the promised 5,000 |
| `TestUplinkOnlyPassContinuesAfterAStationThatStaysCutOff` | Weaker as declared: it became the expected failure of links-3 when its fix was undone, with the same 0.68 |
| `clickElement` | Accepted. A hidden, covered or disabled element still fails. A synthetic click sends no pointer events and is no user activation, so it cannot test a handler of those |
| The ARM spacecraft's launch script | As strict. Both the supervisor and its slot run the ARM file under the emulator. That a supervisor starts its own executable is tested only on the machine's architecture |
| test/knownbugs/knownbugs_linux_test.go | Accepted. A script needs both its exit code and its line, and the README must match in both directions. It matches a call of `ExpectFailure` by its text, so it would not notice a skipped test, and a slow script's unexpected pass is only printed |
| gateway/slowdisk_test.go | Bursts of half the time are no overload under the one-second rule, so that case had to change. The deleted test of prompt saturation was still needed, and is **restored** for one second; it fails with a window of 1.5 s |
| The simulator's tunnel.go | Accepted. No gateway knows an endpoint of a device that it never confirmed, so no product could reach it. WireGuard renews every session, and the model still renews no other |

The credit after 3 s and the direct budget now have tests in `shard/client/directcredit_test.go`, each seen to fail without its change. `make test-arm64` runs the prefetch assembly under qemu.
