# Short streams passed the downlink limit and filled every disk

Found by a model tester of overload.

- **Symptom.** Streams of 200 kB put 52 MiB on the ground with a limit of 16 MiB. At the reserve they filled all three disks, and no cancellation could commit.
- **Cause.** The pause travels in the report on each stream, so a new stream was unpaused for a round trip, and the receiver saved whatever arrived.
- **Fix.** The receiver refuses bytes for which `Store.HasSpace` is false. A spacecraft does not retransmit the lost tail of a paused stream. Short streams and gaps before buffered bytes have a bounded reserve. The scripts now end with 16 MiB held, and with 78 of 340 MiB used.
- **Tests.** `TestNewStreamWaitsAtItsSenderWhileTheReceiverHasNoSpace`, `TestCustomerAtItsLimitHasNoSpace`.
- **Cost.** Bytes in flight at the limit are sent twice. A spacecraft of 73b1aa6 repeats them until the pause ends, which takes airtime. The records of new streams are still stored, bounded only by the stream limit.
