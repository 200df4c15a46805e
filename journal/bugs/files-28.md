# files-28: kept inbox files got every command refused

**Found by** a model tester of file transfers. With 33,000 inbox files of 7 MiB in all, each `send` and `push` got `stream_limit`.

**Cause.** Inbox streams counted toward the customer's unfinished streams.

**Fix.** They have an equal limit of their own, at which files wait on board.

**Test.** `TestInboxFilesDoNotCountTowardTheStreamLimitOfCommands` (shard).

**Cost.** A full gateway can have about three times its `stream_limit` instead of twice.
