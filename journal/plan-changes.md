# Changing a large plan without stalling the loop

**Problem.** A week's plan for 3,000 spacecraft has 250,000 contacts. A Raft entry is applied on the same loop that paces
radio frames, so whatever an entry costs is taken from live passes.

**Measured** (`BenchmarkLargePlan`, one run on a shared 32-core EPYC, so the figures are rough):

| Step | Time |
|---|---|
| Validate, merge rows, match IDs and compute the diff for 250,000 contacts | 1.1 s |
| Decode and apply that diff | 250 ms |
| Apply a shift of one contact to that plan | 0.3 ms |
| Uplink volume of one spacecraft over 3 days | 0.8 µs |

**Where to compute.** Logging the operator's request would put the 1.1 s on every replica's loop, and would make ID
matching part of the log format. Instead the gateway that takes the request computes a diff off the loop, and the entry
applies only to the version that it was computed from. After a conflict the gateway recomputes it.

**Indexes.** A map of all contacts by ID would have to be copied for every version. The plan has only one sorted list for
each spacecraft and each station, a diff names contacts by (spacecraft, ID), and versions share unchanged lists.

**Encoding.** The same diff, three alternating runs:

| | Size | Decode |
|---|---|---|
| CBOR with field names | 34.7 MB | 369, 242, 431 ms |
| Varints (chosen) | 11.4 MB | 89, 76, 69 ms |

**Distribution.** Followers pull. A gateway announces only its revision, and remembers the last two views that it announced
to each follower; a follower at any other revision gets its whole part. That needs no shared history, so gateways outside the control group can serve stations too.

**Later.** The remaining 250 ms moved off the loop too; see [scaling](scaling.md#a-large-plan).
