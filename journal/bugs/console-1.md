# console-1: `plan diff` omitted a stream whose middle bytes would expire

Found by a model tester of the operator's tools.

**Symptom.** A stream saved 1.5 MB, and its last bytes 15 s later. The diff of a shorter pass listed no stream, and this one then expired.

**Cause.** The forecast checked only the first byte, which fitted, and the last, which had a later deadline.

**First fix.** A shard also reported the deadlines of 63 evenly spaced bytes. That could miss a shortfall of under 1/64 of the stream.

**Fix.** A shard reports each run of bytes with one deadline, and the forecast checks its last byte.

**Tests.** `TestForecastChecksTheMiddleOfAStream` and `TestPlanDiffChecksTheLastByteOfEachDeadline`.
On real processes, a bisection of the pass's start found that 10 kB at 8 kbit/s were listed from 163 ms of lateness with the samples, and from 2 ms now.

**Cost.** Up to 15 bytes in a shard's answer, and two estimates, for each extent with its own deadline. From reading, over four million of them in one shard can exceed the 64 MiB of a message, which fails the diff.
Between gateways of different versions, only the first and last bytes are checked.
