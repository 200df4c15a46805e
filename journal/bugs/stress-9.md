# stress-9: one invalid job request took 1 GiB

Found by a model tester of overload.

**Symptom.** 8 MiB of empty targets took a gateway to 980 MiB.

**Cause.** Each element of 3 bytes became a whole target before any check, and no budget covered such bodies.

**Fix.** Targets are counted without being decoded, and limited to 30,000. A gateway handles 32 MiB of job requests of one customer at a time, and 40 MiB in all.

**Test.** `TestJobTargetsAreCountedBeforeTheyAreDecoded`.

**Cost.** The body is scanned twice more. A request beyond the budget gets `unavailable`, which the client repeats.
