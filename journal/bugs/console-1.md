# console-1: `plan diff` omitted a stream whose middle bytes would expire

Found by a model tester of the operator's tools.

**Symptom.** A stream saved 1.5 MB, and its last bytes 15 s later. The diff of a shorter pass listed no stream, and this one then expired.

**Cause.** The forecast checked only the first byte, which fitted, and the last, which had a later deadline.

**Fix.** A shard also reports the deadlines of 63 evenly spaced bytes, and the forecast checks those.

**Test.** `TestForecastChecksTheMiddleOfAStream`. On real processes, the diff now lists the stream.

**Cost.** About 570 bytes in a shard's answer for each stream with several deadlines. One deadline for each extent would be exact, but unbounded; the samples can miss a shortfall of under 1/64 of the stream.
