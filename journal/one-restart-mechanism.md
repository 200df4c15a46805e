# One restart mechanism

## Problem

A restarted spacecraft must not connect a stream that an earlier process connected, and its disk may be an old copy. Release 0.3 had two answers:
the [rollback counter](rollback-counter.md), and without one [connect locks](spacecraft-restart.md), datagram seals, shutdown proofs and a bound on each process's start.
The second compared times from different boots and clocks. Each correction of cluster time therefore needed rules that voided some of them, and each uplink-only pass rules that held streams back.
Twelve open bugs were in those rules: old-17, eighth-3, recheck-1, offsets-5, voided-4, voided-7, passes-1, orbit-2, relock-1, relock-2, unlock-5, recheck-4, and half of parity-4.
One of them, passes-1, ran a command twice. `cluster init` chose this mode silently when `counter_root` was missing.

## Invariant

Only the counter lineage to which a stream was released, or a successor whose counter never saw the stream, may connect it. No such decision compares times.
`internal/custody/restart.go` has the rule. The commit that made it removed about 1,100 more lines of code than it added, and the revision branches had gone just before.

- "Released after the process started" had a second use: it kept a deposed leader from reopening a delivered stream for a new process. A release now names the process, by a hash of its link secret.
- A process without a usable counter has a random lineage. That is the path of a lost counter, so there is no second mode.
- The deployment commands require `counter_root` or `counter_on_data_device`. A default on the data device was rejected: restoring a disk image would then run commands twice.

## The upgrade

Spacecraft of earlier releases without a counter have proofs of their orderly stop on disk.

| Option | Result |
|---|---|
| Drop the proofs | Their waiting streams fail in doubt, and so do two streams of the golden archives |
| The new counter adopts the stopped boot's ID | Rejected: each copy of the disk could do so again |
| **Both sides keep one number for the stream, and the ground clears its own at the first use** | Chosen: one field, which only the migration sets |

The migration also forgets a last boot that had no counter, so that nothing is staged for a process which the upgrade has ended.

## Time on board

The time was lost with each process. Lifetimes then grew by the downtime (old-23), short-lived streams waited for the next pass (old-L11), and streams with the default lifetime were connected without any check.
The time is now saved as an offset from the kernel's boot clock. After a reboot of the machine nothing is connected or delivered until the ground's time arrives.

## Wrong guesses

- The link never reported a change of `IsConnected` alone, which the lock's epoch had hidden. With the epoch gone, the golden archive of 0.2 hung: the ground accepted the proof, and never said so.
- The simulator gave each process a clock with a random origin, so a resumed time was up to an hour off, and four regression seeds expired early. It now keeps the origin until a power loss.
- Reading suggested that `recordTrustedBoot` could run a command twice after an override, because it ignored a second boot to which the stream had been released. Only the comparison of times could open a stream for such a boot,
  so the case went with it. `TestP1OverrideTrustsNoBootAfterOneThatMayHaveConnected` covers it. It was not reproduced on 0.3.

## Evidence

The scripts of the bugs above hold with a counter, and those of old-L11, stops-4, old-23's downtime and old-21's slow stop as they were. recheck-4 needs gateways of an earlier release, which are now refused.
In odd seeds, 40 % of the simulator's restarts find the counter erased or unusable, beside crashes and old, empty or damaged disks.
600 seeds that aim every fault at a spacecraft, with 1,050 lost counters, had no violation, nor had 200 ordinary ones. A planted bug that trusts a boot after a lost counter delivered a stream twice in 2 of 100 seeds.

## Limits

| Limit | Argument |
|---|---|
| After a lost counter, every stream that was released before the ground met the new process fails in doubt, even if it was sent after the restart (part of recheck-1) | The ground cannot order the release and the loss without comparing two clocks, which is what ran a command twice. The outcome is explicit, and the bytes stay for `stream retry --in-doubt`. It takes a failure of the counter's device. A spacecraft that is known to have no counter gets no release in a gap (see the second reading) |
| A counter that is restored with the disk can run a command twice (old-L9) | A command that ran in a gap left no other record. It is a stated assumption. The deployment must ask for a shared device, and the spacecraft logs one that was not asked for |
| Bytes stay in doubt if the receiver closes while the spacecraft is down (old-19) | No commit is atomic with a transmission, and the later RST is the same whether or not the bytes were read. `failed` with its range in doubt is true |
| A crash within 10 s of sending a datagram discards the waiting ones (old-21) | Otherwise each batch costs a write of the counter's flash. P4 allows the loss, and each has an `outcome_unknown` event |
| A stop whose disk needs over 10 s loses unsaved datagrams without an event (stops-4) | They were never saved, and the event would need the same disk. It equals a kill |
| A lifetime can be longer: by up to 1 % for over 192 small writes, and by a downtime after a reboot (old-23) | One deadline for each write would cost more airtime than the writes. No clock measures a machine that is off |

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `custody`: the tests of locks, seals, shutdowns and clock epochs; `shard` and `link`: those of locks, seals, unlocks and previous boots | Removed with their mechanisms. `restart_test.go` repeats the old-disk and override cases, with and without the counter and a step of the clock |
| `TestStreamReleasedAfterTheBootBeganIsSent`, `TestNothingIsReleasedToSessionOfEarlierBoot`, `TestLockAloneReleasesNothingToASpacecraftWithoutCounter` | Removed: they demanded the comparison of times. The first limit above is what replaces them |
| `linkdriver`: the holds in uplink-only passes | `TestInterruptedUplinkOnlyPassHoldsNoCommand` demands that nothing is held. Tests that omitted the counter to get live traffic now disable staging |
| `TestCommandOfRevision4LeavesTheLinkOffset` | Removed. The frozen migration replays old revisions |
| The simulator's `mayBeInDoubt` | Stricter: no crash, stall or earlier disk fault excuses a failure any more, only a lost counter or damage during the stream |
| `TestRecoveryOverrideKeepsSavedBytes`, `TestOverrideExceedsTheEpochOfAnEarlierOneWithALaterClock` | Their spacecraft had never been heard, so the stream is now in doubt. They retry it, and demand the same bytes |
| `TestNoStreamIsOfferedWithoutAClock`, `TestBytesAreNotDeliveredWithoutAClock` | Stricter: the default lifetime is no exception |
| `TestStreamsForAPayloadThatIsOffSurviveSpacecraftRestarts` | Has a counter, and no longer waits for a lock before the kills |
| `TestRepeatedResponseHasTheCurrentUptime` | Removed with the response's trailer. The uptime now only attributes bytes to passes |
| `edge`: three tests of the order behind a locked stream | The stream is overdue instead, the only remaining reason to postpone a commit. They wait for its status, not for an unlock request |
| The audit's `-audit.omit-counters`, the benchmark's `--no-counter-file` | Removed with the mode |

## Second reading

This is a model's verdict, from one that wrote none of the code above.

**A regression.** Two conditions on `HasCounter` in `link/stager.go` had been deleted with the locks, although they compare no times. The ground therefore staged new streams for a process that has no successor,
and every restart in a gap failed them: link-3 delivered 0 of 5 commands. With both restored it delivers 5, and a counterless spacecraft that was restarted in five gaps got 170 of 170.
`TestNothingIsReleasedToAStoppedSpacecraftWithoutCounter` fails without either. It replaces `TestNothingIsReleasedToSessionOfEarlierBoot`, for which the limit was no equal replacement.
A default counter in `data_dir` was rejected, since 0.3 allowed its operator to restore an image. One in `/run` would not survive the power cycle of link-3.

| Limit | Verdict |
|---|---|
| A lost counter | Fair, now that it takes the loss itself, or an uplink-only pass after a counterless restart. The outcome is explicit, and the bytes stay |
| A restored counter; a receiver that closes in the downtime; a lifetime across a reboot | Unavoidable: no record, or no clock, exists |
| Datagrams after a crash, or after a stop on a disk that needs over 10 s | Fair: P4 allows the loss, and the saved ones have an event |

**Tests.** Six bugs planted in `restart.go` and `counter.go` each failed a test of `custody`. The stop's timeouts had no Go test, and now have `TestP4StoppedSpacecraftSavesItsDatagramsOnASlowDisk`.

**A changed checker.** The fix moved seed 1000000072191 to this sequence: the counter is unusable for one process, the ground fails a waiting stream in doubt, and the counter returns beside an older disk. Its boot then connects the stream, once.
The event was true, and nothing on board records the failure, but the checker excused a lost counter only if no byte ever arrived. It now also excuses a first connection that follows the outcome.
It still demands that the received bytes are in doubt, and arrive once. `TestExemptionsNeedTheirFault` has the case.

## Third reading

By another model. The changed checker is accepted. Its new case follows the checks of saved, delivered and in-doubt bytes, so it excuses only the failure's cause.
It needs a lost counter, no earlier received byte, and a connection after the outcome. The release rule for a spacecraft without a counter is accepted too; its two tests pass, and the page on staging now has it.
