# A late repeat of an open or a SYN created an empty stream

This page describes release 0.3. [A later decision](../unused-streams.md) closes what it leaves open.

Status: open for API clients that omit `awaits_upload`. Their late open whose connection is still open gets a new, empty stream if its repeat was refused, if its stream finished over a day ago, or while the leader's history index is unavailable. Its client gets the stream's ID.
With the field, that stream never reaches the payload, but stays pending until it expires ([awaits-1](awaits-1.md)).

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** 4 of 10 late opens gave the payload an empty connection. A SYN whose client had gone held a stream for 15 minutes.
- **Cause:** That of [old-L3](old-L3.md). An unanswered handshake had the timeout of an established connection.
- **Fix:** That of old-L3. A handshake now ends after 90 s.
- **Test:** `TestP3OpenWhoseCallerHasGoneIsNotConfirmed`, `TestHandshakeTimeoutEndsOnlyAnUnansweredHandshake`.
- **Cost:** A client that is unreachable for 90 s from its SYN on is reset.

**Second fix.** A busy shard forgot a `transient:` key when it archived the stream, 10 s or more after its end. The history index now has those keys, and an open finds them for a day, as on an idle shard (`shard/transientkey.go`).
They are no part of a backup and never give `key_unverifiable`, and an open waits at most 250 ms for the index, so a rebuild stops no send.
With separate processes, 10 late opens gave the payload 5 empty connections before, and none now. `TestLateRepeatOfATransientKeyFindsItsArchivedStream` shows it.

It costs one index row for each such stream, and one lookup for each open. In three pairs of runs of 500 opens on a busy machine, the median went from 7.3, 6.1 and 6.8 ms to 7.5, 6.4 and 7.0, and the 99th percentile from 25, 16 and 26 ms to 27, 15 and 39.

**Third fix.** With `awaits_upload`, the gateway leaves the stream tentative, and the first upload or abort confirms it. Only a client that has the stream's ID can send those.
The Go client's `Send`, and so `send`, `push` and `pull`, set it, as does `proxy`. They omit it after an older gateway has rejected it.
With separate processes, 10 refused opens gave the payload 10 empty connections without the field, and none with it. `TestOpenWhoseClientWasRefusedNeverReachesThePayload` shows it.

It adds no request. At first it also added no commit, which caused [awaits-1](awaits-1.md) and [awaits-2](awaits-2.md).
A deadline in the request was rejected, because a repeat can be refused before it.

**Why the rest stays.** A client may repeat a refused open with the same key, so a late request without the field equals a valid retry. As a default, the field would break clients that upload later, or only read.
