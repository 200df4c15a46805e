# old-21: a restarted spacecraft discards its waiting datagrams

Status: open. A spacecraft that crashes within 10 s of sending a datagram, or without a counter before the first two-way pass of its process, still discards the waiting ones, with an `outcome_unknown` event. So does one whose stop times out ([stops-1](stops-1.md)).

Found by the simulator.

**Symptom.** Any restart expired the waiting datagrams early. After a rollback, some of those had been delivered.

**Cause.** A spacecraft could not tell whether its disk lacked the removal of a transmitted datagram.

**Fix.** With a rollback counter, a boot unlocks its datagrams with a counted command before it takes any, and locks them 10 s after the last, or at a shutdown. Locked datagrams of the same boot survive a restart (`custody/datagramlock.go`).
Without a counter, an orderly stop seals them with the ID of the last boot that had a session. The next boot sends them only if the ground has committed that it follows that boot directly, in the same epoch.
A second start from the same disk follows another boot, and discards them (`custody/datagramseal.go`). A datagram's lifetime continues across restarts without a clock, as a byte's does.
For a crash, the ground replaces the counter. 10 s after its last datagram, a boot commits an open seal, which covers later datagrams too, and then takes none until the ground has committed an unlock.
Each unlock raises the ID that the next boot is told, so the seal is then invalid on every copy of the disk (`shard/datagramunlock.go`). A boot seals only after a first unlock, which an older ground never confirms.
With separate processes, 20 of 20 datagrams arrived after SIGKILL, and 0 before the change. A later start from an old copy of the disk repeated none, whether the same boot or the next had sent them.
With that check removed and a delay of 300 ms, the simulator found a duplicate; with the check, it found none in the same 400 seeds.
All others are discarded with an `outcome_unknown` event and no ICMP error, so none is called expired falsely. The simulator's exemption for that is gone.

**Failed attempt.** The seal first had a commit of its own, after the final connect locks. In the simulator, whose link runs on meanwhile, the boot then had those locks lifted, and 2 of 600 seeds failed a stream. The seal now precedes the locks.

**Attempt: a counter write for each batch.** With every removal counted, 20 of 20 datagrams survived a crash 5 s after the last transmission, and 0 without it.
But 200 datagrams in 10 s replaced the counter 200 times instead of once, and their median delay was 20.2 ms instead of 18.3 (one run each).
One payload's telemetry would write 1.7 million times a day to the memory that protects every customer's commands, to save datagrams that may be lost. It was not kept.

**What remains.** While the datagrams are unlocked, the disk looks the same as an old copy, whose datagrams the same boot sent later.
If both the spacecraft's disk and all of its shard's disks are rolled back, with no new epoch, the ground's order is wrong too, and a sealed datagram can be sent again. Such a ground has lost the removals of its own datagrams as well.

**Test.** `TestOnlyLockedDatagramsOfTheSameBootSurviveARestart`, `TestDatagramsSurviveAnOrderlyRestartWithoutACounter`, `TestP4OnlyOneBootSendsSealedDatagrams`, `TestP4DatagramsWithoutAValidSealAreDiscarded`,
`TestLockedDatagramsSurviveARestartWithoutACounter`, `TestP4OpenSealCoversLaterDatagramsUntilTheNextUnlock`, `TestUnlockIsEchoedOnlyAfterItsCommit`.

**Cost.** One write of the counter before the first datagram after 10 s without any. Without a counter, datagrams wait a round trip at the first pass after a restart.
The first one after 10 s without any also waits for a round trip and a commit on the ground: 43 to 54 ms in all, against 16 to 20 before. A lost request adds 1 s. New commands, and two link chunks.
