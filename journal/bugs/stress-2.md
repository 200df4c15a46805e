# Short uploads filled a spacecraft's disk for good

Found by a model tester of overload.

- **Symptom.** 1,500 streams of 100 kB to a closed port filled a disk of 128 MiB. Nothing was delivered afterwards, also after a restart.
- **Cause.** As in stress-1. On a disk without a free byte, the records that free payloads could not be written either.
- **Fix.** As in stress-1. The `reserve` file also has a quarter of a segment for records. A customer that holds under 64 KiB still receives short streams, so that a command can reach a spacecraft whose disk another program has filled.
- **Tests.** `TestQuorumWithoutDiskSpaceTakesOnlyGuaranteedBytes`, `TestStandaloneHostFreesPayloadsWithoutAFreeByte`.
- **Cost.** `reserve` grows by 2 MiB on board, and 8 MiB on a gateway. `status` still does not show a spacecraft's disk.
