# stress-13: a port scan took 800 MiB and a core on the spacecraft

Found by a model tester of stress.

**Symptom.** 20,000 streams to closed ports kept 40,000 goroutines dialling until their deadline. A payload's scan of a device took up to 3 cores of the gateways.

**Cause.** Dials were limited for each port only, and on a gateway not at all.

**Fix.** A class dials at most 256 targets. Beyond 128, a refused dial becomes an offer again, without a goroutine (`edge/dialsuspension.go`). It dials before any later stream to its target, and otherwise in turn, 32 targets a second.
Gateways use the same queue. Afterwards the spacecraft had 284 goroutines, 0.29 cores and a peak of 191 MiB, and the gateways used 0.5 cores.

**Test.** `TestRefusedDialsToManyPortsAreSuspendedInOrder`.

**Cost.** With streams waiting for N closed ports, a port that opens is noticed after up to N/32 s, unless a new stream is sent to it.

## Ports that never answer

**Symptom.** A scan of 20,000 ports that drop their SYNs still took 768 MiB on board.

**Cause.** If no dial was answered, the limit doubled each second, so that a stream to an open port behind them still connected. Suspending them by time would break the order of connections to a payload that is only off.

**Fix.** The limit stops at 2,048 targets for each class. The other targets get probes, SYNs without a stream, 1,024 a second (`edge/targetprobe.go`).
If a waiting offer's target answers, its answers prove the dials silent by the usual rule. They are then suspended, and the next offers dial. A suspended dial resumes when its port accepts a probe. No stream fails.

**Test.** `TestDialsToSilentPortsAreBoundedForEachClass`, `TestScanOfSilentPortsKeepsOrderAndLosesNoStream`. One run each on the executables, with 20,000 ports:

| | Before | After |
|---|---|---|
| Peak after 45 s | 764 MiB | 233 MiB |
| Peak of the whole run | 1,055 MiB | 293 MiB |
| Command of another engineer or customer | 0.3 s | 0.1 s |
| The scanning engineer's next three commands | 2.5, 0.2, 0.2 s | 16, 3.6, 0.2 s |
| Two streams to a scanned port that opens | 2.7 s | 16 s |
| That engineer's command once the ports refuse | over 60 s | 0.1 s |

**Cost.** The two slower rows, which need over 2,048 silent ports of one engineer, payload and priority.

## One silent port

**Symptom.** 20,000 streams to one port that drops its SYNs took 872 MiB on board with one stream to another port behind them, and 154 MiB without it. That stream connected 5 s after AOS.

**Cause.** `offerQueue.startDials` started offers only in order, so it lifted the limit of 128 dials for one target to reach an offer for another.

**Fix.** The limit holds. The other target gets probes, whose answers prove the dials silent by the usual rule, and only then are the silent target's offers skipped. A payload that is off answers no probe, so nothing is skipped.
While a class has 2,048 dials, a further target gets one at a time, which also bounds many ports with 128 streams each.

Skipping alone lost the order if both ports were closed and then opened: the later dial was ahead of the skipped streams. So in its turn to commit, such a dial becomes an offer again unless their target is still silent (`edge/dialrequeue.go`).

**Test.** `TestStreamOvertakesASilentPortWithoutDiallingAllOfItsStreams`, `TestSkippedStreamsRegainTheirOrderWhenTheirPortOpens`, `TestDialsToSeveralFullSilentPortsAreBounded`. On the executables, the peak was 146 MiB, and the other stream still connected 5 s after AOS.

**Cost.** A port whose stream waits behind over 128 stalled ones gets up to five probes a second.

## One slow run

In one run of the scan of closed ports on a saturated machine, memory and CPU stayed within the limits, but another customer's slowest command took 89.5 s. The 16 s above belong to another case: silent ports, and the scanning engineer's own command.
The delay did not repeat, and its cause is unknown. Simultaneous runs of two builds, one each, show no regression of the slowest command:

| | 733a6d77 | c60a290e |
|---|---|---|
| A load average of about 30 on 32 cores | 0.3 s | 0.4 s |
| Seven busy loops on the spacecraft's core | 0.4 s | 0.6 s |
| All nodes and seven busy loops on one core | 3.7 s | 3.1 s |
