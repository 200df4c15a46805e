# leases-3: A small API upload is answered after more than 8 s on a saturated path

Found by a model tester. Release 0.4 has it too.

- **Symptom.** Six uploads of 2 MiB saturated paths of 5 Mbit/s between the gateways, with a round trip of 50 ms and 1 % loss. Uploads of 100 bytes got 200, 503 or 504 after up to 16.6 s. No saved byte was lost.
- **Cause.** The 8 s applied to the write alone. The request also looked the stream up, attached to it, and looked it up again. Each of these waited for a commit, with a timeout of its own.
  A restricted account, or a pull, made a third lookup.
- **Fix.** The lookups no longer wait for a commit: the [attachment and the write prove what they proved](../access-checks.md#the-lookups-of-an-upload). The third lookup is gone. One deadline covers all calls of the request.
  In three runs the slowest answers took 7.8 to 7.9 s. 271 of 305 small uploads succeeded, against 63 of 76 in one run before.
- **Cost.** An upload that would succeed after more than 8 s now gets `outcome_unknown`. The attachment of any API request times out after 5 s, like its lookup, and no longer after 30 s.
  A lookup has a new optional field, which a leader of 0.4 ignores.
- **Tests.** `TestSmallUploadIsAnsweredWithinEightSecondsBySlowShards`, `TestUploadNeedsNoLookupThatWaitsForACommit`, `TestLookupModeDecidesWhetherALookupWaitsForACommit`,
  `TestLeaderRejectsAnAttachmentWithARevokedToken` and `TestUploadOutlastsAnIdleClient`.

## Where the time went

The first runs suggested a regression since 0.4, whose slowest answer had taken 10.9 s. It was noise: three more runs of 0.4 took 11.8 to 13.6 s.
The table has the mean seconds of the small uploads that got as far as their write, from two runs of each build on a busy host.

| Build | Lookup | Attachment | Write | Lookup | Total | Slowest of each run |
|---|---|---|---|---|---|---|
| 0.4 | 1.43 | 1.20 | 1.24 | 1.38 | 5.26 | 11.8, 13.6 |
| Before the fix | 1.44 | 1.18 | 1.07 | 1.28 | 4.96 | 13.0, 15.2 |
| The same, and small appends bypass the send window again | 1.54 | 1.02 | 1.20 | 1.12 | 4.89 | 11.0, 12.2 |
| The same, with a minimum send window of 256 KiB instead of 1 MiB | 1.38 | 1.18 | 0.77 | 1.14 | 4.46 | 14.6, 16.0 |
| The same, with a lower floor for a slow shard's bulk limit | 1.36 | 1.11 | 0.99 | 1.15 | 4.60 | 11.8, 11.9 |

No change of replication came near 8 s, so none was kept. Single commits still take over 5 s on this path, because the log commits in order behind the bulk bytes.
