# files2-2: behind a NAT, a large file never left the outbox

Found by the author of the [transfer queries](../transfer-queries.md), and reproduced by a model tester. Release 0.4 did not have it.

**Symptom.** With a NAT that changes source ports, or with UDP port 7070 blocked, a 40 MiB file came down and stayed on board. 0.4 deleted it within 4 s.

**Cause.** A query names parts by the keys that the spacecraft gives over UDP, by source port. Without a key, a part was missing for ever.

**Fix.** For such a stream, the agent sends the generation in its FIN and its times. The ground excludes each cause of a loss instead of looking it up:
the generation must be the present one, the confirmation at most seven days old, and no removed bucket may have had the part. With a bucket, the object must exist. This replaces `RequiresKeys` and its retry timer.
A search of the inbox by header was rejected, because it cannot find the parts that `receive --remove` has taken.

That lost files too, and [outbox2-2](0.4-outbox2-2.md) has replaced it.

**Test.** `TestFileIsSentOnceAndRemovedWhileTheSpacecraftNamesNoStream`.
