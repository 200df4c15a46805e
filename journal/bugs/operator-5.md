# operator-5: a forced removal left streams and jobs without an outcome

**Found by** a model tester of the operator's tools. Waiting clients hung.

**Cause.** The spacecraft's queue stopped while its transmitted streams waited for a report.

**Fix.** The queue of a spacecraft with a tombstone keeps running, and `EndLink` fails each stream with its bytes in doubt.

**Test.** `TestStreamOutlivesTheRecordsThatItNames` covers a queued stream; only the script has a transmitted one.

**Cost.** A new custody command, and an idle queue for each removed spacecraft.
