# files-20: a file that was sent twice had two `stored` events

Found by a model tester of file transfers.

**Symptom.** After an agent restart in a gap, 5 objects had 10 events.

**Cause.** Events were keyed by stream.

**Fix.** An object's metadata names the stream that created it. Another stream with the same file and modification time gives no event. An incomplete batch now reports the files that it did store.

**Test.** `TestFileThatWasSentTwiceHasOneStoredEvent`.

**Cost.** The metadata key `stream`, and one more request for a duplicate.
