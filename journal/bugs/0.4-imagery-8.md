# imagery-8: three classes stopped an outbox with a small downlink limit

Found by a model tester.

**Symptom.** With a share of 20 MiB, a bulk, a normal and an expedited stream filled the inbox, and no byte moved.

**Cause.** Only the longest incomplete stream could continue. Its rest was behind the payload's zero window, because the paused streams filled the queue on board.

**Fix.** The stream that continues must have bytes on board, and the highest priority goes first, since no other can block it there. The overdraft holds one stream of each priority.

**Test.** `TestSomeInboxStreamCanAlwaysContinue`, a seeded model of both queues.

**Cost.** A share can be exceeded by 51 MiB instead of 17.
