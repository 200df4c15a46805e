# Independent review of the redesign

A model that wrote none of the code did this review. Each suspicion about the link first got a test, and the "before" column is that test's failure.

## The link

| Fault | Before | Fix |
|---|---|---|
| A request to repeat also ended every pause. With a full buffer, paused streams were refused, which caused the next request | Another stream got no 600 kB through in 3 s | A pause lasts until the hop ends |
| A staged opening that waited during 65,536 closes was dropped silently | The stream stalled | Feedback refuses it, and the leader seals it again |
| A new leader took the first status, of at most 2,048 streams, for the whole spool | A recall was confirmed before it was sent. Of 2.2 MB, 1.7 MB were staged twice | `HasMore` |
| The planner shared a pass among classes, and the station among customers | Without a backhaul, a customer with one stream got 0.28 beside one with six classes | It predicts by customer: 0.41, beside an expedited allowance |
| A refused update or a false status started an epoch at every event. One reads all streams: 32 to 68 ms for 30,000, at load 80 | 3,967 epochs in 20 s | One a second after a burst, read in slices of 1,024. Listing the streams is still one step |
| A false status could claim bytes that were never staged | 231 MB released in 1 s | Only what was released before the epoch can be adopted |
| Lost ranges were inserted one by one | 11 s for 160,000, at load 240 | Adjacent ranges are joined |
| Each request to repeat sorted every stream of the spool | All 1,000 visited for 1 transmitted | Only transmitted ones |
| Each new hello made the spacecraft sort its streams | 100 hops at once | One for a contact in 100 ms |
| Unbounded memory: empty or tiny unordered pieces (gateway); parity, tiny messages and progress of unknown streams (station); false credit and replayed segments (spacecraft) | Grew with the input | Each has a limit that counts its overhead |
| A position beyond `Finished` in an update, found by fuzzing | The station looped forever | Finishing a stream frees all of its pieces |

No nonce reuse and no second delivery was found. Every sealer has a fresh ephemeral key or salt, and a permit's channel keeps counting across epochs.

Found by reading, not reproduced, and left:

- A preload's permit lacks the boot's secret, so the spacecraft's key alone opens a recording of it. It cannot give a later stream wrong bytes after a restore, because stream numbers include the generation.
- A forged broadcast can make a station allocate a window's block table for each frame. That costs CPU, not lasting memory.
- Bytes that reach a gateway after their stream is gone stay in its 2 MiB for unknown streams until the next session. Once that is full, data that overtakes its opening is sent twice.

## Changed tests

This covers the changes to existing tests from 371bd13 to fd55ff1. Those that only follow a new name or signature are left out.

**The old test was right, and the new one is weaker.** The system got worse, and this review did not fix it.

| Test | Old limit | New limit | Measured |
|---|---|---|---|
| `TestShortPasses`, streams of 500 bytes | 0.94 | 0.90 | 0.904; 0.928 in a pass of 180 s |
| `TestShortPasses`, 9.6 kbit/s | 0.97 | 0.93 | 0.944 on average and 0.917 at worst over 12 seeds; 0.955 in a pass of 420 s |
| `TestPassRepeatsNothingThatArrivedBeforeLOS` | 0.978 | 0.955 | 0.960 |
| `TestHandoverLosesNoFrames`, 10 to 120 ms | 0.965 | 0.955 | 0.960 |

So the first two are not only a fixed time for each pass. At 9.6 kbit/s the session's control segments take 1.2 %, and the hop's acknowledgements 0.6 % plus their frames' headers.
There one segment is 3 points, so a change of order failed the test. The station now ends a frame with the last whole segment before LOS, which raised the mean from 0.929 to 0.944.

**Weaker without need, and restored.**

| Change | Now |
|---|---|
| `TestHandoverLosesNoFrames`: lower limit for all cases, no count of duplicates | 0.965 for the other two cases, and no duplicate |
| `TestShortStreamOvertakesFile` lost its radio loss | Both cases, the lossy one at the old 1.2 s |
| `TestPiecesLostInAnyOrderAreRetransmittedByOffset` deleted | Restored, and now `TestRangesLostInAnyOrderAreRetransmittedByOffset`. It found the quadratic cost above |
| `TestPacingFollowsUnplannedRateChange`, `TestBulkDownlinkIsJoinedUnlessInteractive` deleted | Rewritten in `linkdriver`, with real segments |
| `TestPreloadReleasesNothing`: wrong for staged traffic, but its successor dropped the check of a started stream | Checked for a live stream |
| The simulator let a gateway keep the segment that was open when traffic settled. The old check was wrong, since history can fill it late, but the new one never saw it deleted | It must be deleted within a second timeout |
| `TestStateMachinesHaveNoIO` listed `transport/datagram`, but matched only top-level packages | It matches by prefix |

**Accepted.**

| Change | Why |
|---|---|
| `TestFeedbackIsRareWhileDelayIsConstant`, the index cipher's test, the packed encoder's tests, eviction tests, gVisor retransmission and endpoint tests deleted | Their code is gone. History, the golden data and the new TCP sender have tests of their own |
| `TestUplinkStaysBusyFromAOSThroughHandover` no longer checks AOS | A station transmits from its spool. `linkdriver` checks the delay at AOS and idle time |
| `TestCongestedBackhaulLimitsDownlink` times a reply instead of the queue | Same limit, and it includes the radio |
| Link tests of release use live streams; `TestGapRunsNoTimersAndReleasesNothing` waits for the hop's retention | Staging in a gap is the design |
| `TestTimeFromADelayedFrameComesWithABound` delays by 1 to 2 s | With 0 to 2 s the fastest copy wins, and the test's own precondition fails |
| Receipt and parity tests, `TestSlowReceiverBoundsMemory`, `FuzzExactlyOnce` | Same properties of the new parts, with more faults |
| The simulator accepts a zero window with `IsStalled`, and `outcome_unknown` | The old refusal was untrue, because the bytes could still commit |
| Even simulator seeds have counters | Stricter outcomes, and odd seeds cover the rest. Old regression seeds no longer replay their first failure |
| `truncated`, closed ports, `Retry-After`, retire and revoke, refused closed clients, `receive --remove`, restoring an old backup | Documented changes of behaviour, asserted as strictly |
| `FuzzEntriesLeaveARestorableSnapshot` returns at an unknown command | The replica now halts there |
| The checker's "station cut off" and planted cases | Stricter |
| The slice balance bound of 1.35 | A new test, whose first bound of 1.25 was a guess |

## Transport and TCP

These come from reading. Linux's window update was compared with its source; the RFC sections are cited from memory. 3d74428 and 1492ef9 fix all but the third.

- UDP was confirmed with a small packet, so a path below the base size would trickle instead of falling back to TCP (RFC 9000, 14.1).
- A faulty peer could pin a 32 KiB page with each one-byte frame, up to 128 MiB a stream.
- A new source address is followed without validation (RFC 9000, 9.3). The congestion window and the silence timeout bound the effect.
- The TCP sender took the window of a reordered segment (RFC 9293's SND.WL1), and never aged an ICMP path MTU (RFC 1191, 6.3). Both cost only speed.

All 81 fuzz targets ran for 12 s to 150 s on a loaded machine, and found nothing else. The slowest, `FuzzExactlyOnce` and `FuzzStationValues`, made under 1,000 runs.

## The API over UDP

By reading: a source without its cookie leaves no state, and gets 7 bytes for at least 7. An answer is never answered, so two servers cannot loop. State is bounded by 2,048 clients
and the TCP stack's memory budget. Three weaknesses were found, and none affects TLS:

| Weakness | Fix |
|---|---|
| One host could hold all 2,048 entries with 17 packets a second | 256 for an IPv4 address or IPv6 /64. Eight hosts still can, and other clients then use kernel TCP |
| Whoever forged the gateway's address and guessed a client's port could end its stream with any other cookie | A rejection echoes the client's cookie. A forged ICMP error still ends the stream, because that is how a client notices a dead gateway at once |
| A cookie lasted as long as the process, so an earlier holder of an address could have SYN-ACKs sent to it | It opens a stream for 1 to 2 minutes |

## Files, jobs and buckets

A second review covered `fileservice`, the outbox, the job handlers and the S3 client's upload code.

| Fault | Fix |
|---|---|
| A large outbox file was partly confirmed, replaced by a small one, and moved back. The ground had discarded its parts, but the agent skipped them and deleted the file | Sending a small file deletes the progress record of its name |
| The S3 client allocates four buffers of a 9,000th of the length that a payload declares, so one customer could exhaust a gateway's memory | Files above 256 GiB stay in the inbox. A customer's eight uploads can still take 0.9 GiB |
| For Google's endpoint the client sends one request, and buffered the whole file for its MD5 | No MD5 there. By reading; not run against that store |
| The client reads a response of any size from the customer's endpoint into memory | 256 KiB |
| A batch could have any number of files, whose events are one command in a shared shard | 512, the agent's own limit |

On a local cluster, a bucket's secret was in no node's log, on no station's disk, and in only one of 21 GET answers to the operator: the backup.
Every customer in an API answer passes `convertCustomer`, the audit log has only the URL and the validated endpoint, and a station gets no customer and not the change log's key.
Backups, the deployment directory and the gateways' disks hold it in plain text, with mode 0600. Encrypting it with a key from the same backup would gain nothing.
No job, listing or signature is visible to another customer. An engineer can replace a colleague's unfinished upload, although only its owner or an administrator can cancel it.

## Comparison with the specifications

The second review covered these passages, not the whole documents: RFC 9293 3.10.7.4, 5961 3 to 5.1, 7323 4.3 to 5.2, 6675 5, 8985 6.2, 9002 5 to 6.2.1, 8899 3,
the BBR draft's rate sampling, constants and timeout, and Linux's ACK and window processing in `tcp_input.c`.

Fixed:

- RFC 9002, 5.3: one overstated acknowledgement delay lowered the transport's minimum round trip from 80 ms to 1 ms. No sample is now below the shortest measured flight time.
- RFC 8985, 6.2: TCP's reordering window never shrank, so one episode delayed all later recovery by up to a round trip. It now halves after 16 round trips with loss.

| Deviation that stays | Why |
|---|---|
| RFC 9293: a segment outside the window can be accepted, and one far outside gets no ACK | An earlier owner may have advertised a larger window |
| RFC 5961: a RST may be anywhere in the uncommitted bytes; challenge ACKs have no rate limit | The ACK number lags RCV.NXT. The tunnel or the cookie authenticates the source |
| RFC 7323: no PAWS on receipt | WireGuard's replay window drops a packet long before 4 GiB pass. A UDP stream carries TLS |
| RFC 6675: loss does not halve the window; SACK state survives a timeout | Random loss must not slow the sender. Reneging is detected as Linux does, by a selectively acknowledged first range |
| RFC 8985: the window starts at 1/16 of the round trip, not 1/4, and grows by early ACKs, not D-SACK. Its 1 ms floor doubles too, so it can exceed a LAN's round trip | Faster recovery on long paths. The excess is at most 16 ms |
| BBR: a timeout keeps the window; the loss threshold is 15 % without a queue, not 2 % | A timeout is usually a slow commit or a failover. See [congestion-control.md](congestion-control.md) |
| BBR: a sampling interval restarts when nothing is in flight, not when nothing is unacknowledged | Not deliberate, and not reproduced. After a spurious loss of a whole flight, a sample is at most that flight per minimum round trip |
| RFC 9002: probes back off by a sixteenth, not by doubling; the reported delay has no upper limit | A path must be used soon after it returns |
| RFC 9002: the first variation is 3/16 of the sample, not 1/2 | Sharing TCP's estimator lowered goodput at 0.25 Mbit/s and 600 ms from 0.916 to 0.879 |
| RFC 8899: up to six size probes leave together, not a round trip apart | Those above the interface's MTU fail locally. Spacing them was tried, and failed the case below at its fixed seed |

`TestIdleSessionCarriesADownlinkAtOnce` passes its case of 30 ms with bursts of 30 lost packets only because of its seed. Of 24 seeds, 10 exceed the lag limit of 0.32 s, with 0.42 to 0.90 s.
With spaced probes and the shared estimator, 8 did, with up to 2.3 s. The likely cause, not confirmed: a burst counts packets, so 30 lost acknowledgements last over half a second.
That cause was later confirmed and fixed; see "Four flaky tests" in [changed-tests.md](changed-tests.md).

## Changed tests after fd55ff1

One is slightly weaker: `TestIdleClientsSpreadOverTheGatewaysThatTheyCanReach` assumes that the proxy's device is on the least loaded gateway, so a spread of 5 clients can pass.
The last pass of `TestRealEdge` grew by 130 s, which is the edge's `gapTimeout`.
The delta limit of `TestPushResumesWithoutItsSender` rose from 3,000 to 4,000 bytes as its file grew from 6 to 11 MiB. Runs with the real edge, which has goroutines, are not replayed.
An unknown version in the log tests now has a valid checksum, and all 255 damaged values are tested instead of 8. `TestGatewayWithoutQuorumRefusesExplicitly` now opens with a key.

## Design

- "Release" permits transmission, or names a version of the software. Deleting is "free". The API's `released` error and `stream read --release` keep their names, since scripts use them.
- An "offer" gives a stream to an edge. A handshake has an initiation, a snapshot a manifest, and a window or UDP is advertised. The metric `offered_devices` and the benchmark's offered load keep their names.
- `deploy` is a layer below `sim`. The counter and refusal files share one checksum format.
- Similar code that stays: the link and the node transport each have a set of ranges and a key for each epoch. Their formats and limits differ.
