# api-12: `send --wait --json` freed a reply before printing it

**Found by** a model tester of the API. With stdout on `/dev/full`, 2 MiB of reply were neither printed nor kept.

**Cause.** The acknowledgement came first, and no output file was synced before it.

**Fix.** `send` and `stream read --release` acknowledge after the output is written and, if it is a regular file, synced.

**Test.** `TestReplyThatCannotBePrintedStaysInCustody` (cli).

**Cost.** One fsync for each output file.
