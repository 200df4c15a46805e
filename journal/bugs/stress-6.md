# stress-6: `pull` and `send --wait` hung at seven eighths of the downlink share

**Found by** a model tester of full queues. A download of 6 MiB stopped below 800 kB with 60 MiB free, and no message. files-17 is the same bug; there inbox files also filled the whole share, so that no receipt arrived.

**Cause.** A stream was paused at 256 KiB of unacknowledged bytes, and these readers acknowledge much later. Each inbox stream counted as a reader for its first 256 KiB, and a pause takes a round trip.

**Fix.** The leader counts from the highest offset that a reader has requested. Inbox streams are paused at seven eighths, and their bytes in flight are discarded. At the whole share, a stream reports `is_reply_paused`. `pull`, `send --wait` and `stream read --release` then free what they have written; the last two sync it first. A reader that may free nothing (`--json` without `--output`, an idempotency key, no `--release`) says why it waits.

**Test.** `TestReaderThatFreesNothingIsPausedOnlyAtTheWholeShare`, `TestInboxLeavesTheLastEighthOfTheShare` (shard), `TestStorageClassOverridesAStreamsLength` (link), `TestReplyAboveTheDownlinkShareIsFreedAsItIsWritten`, `TestPullAboveTheDownlinkShareFinishes` (cli).

**Cost.** The inbox holds seven eighths of the share. An idle reader asks for its stream after 1 s, and later once a minute. At the whole share, each step of a reply takes 1 to 2 s. A client of 73b1aa6 still waits there. The pause has no event.
