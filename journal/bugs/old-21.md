# old-21: a restarted spacecraft discards its waiting datagrams

Status: open. A spacecraft that crashes without a counter, or within 10 s of sending a datagram, still discards the waiting ones, with an `outcome_unknown` event.

Found by the simulator.

**Symptom.** Any restart expired the waiting datagrams early. After a rollback, some of those had been delivered.

**Cause.** A spacecraft could not tell whether its disk lacked the removal of a transmitted datagram.

**Fix.** With a rollback counter, a boot unlocks its datagrams with a counted command before it takes any, and locks them 10 s after the last, or at a shutdown. Locked datagrams of the same boot survive a restart (`custody/datagramlock.go`).
Without a counter, an orderly stop seals them with the ID of the last boot that had a session. The next boot sends them only if the ground has committed that it follows that boot directly, in the same epoch.
A second start from the same disk follows another boot, and discards them (`custody/datagramseal.go`). A datagram's lifetime continues across restarts without a clock, as a byte's does.
All others are discarded with an `outcome_unknown` event and no ICMP error, so none is called expired falsely. The simulator's exemption for that is gone.

**Failed attempt.** The seal first had a commit of its own, after the final connect locks. In the simulator, whose link runs on meanwhile, the boot then had those locks lifted, and 2 of 600 seeds failed a stream. The seal now precedes the locks.

**What remains.** After a crash, the disk looks the same as an old copy, whose datagrams the same boot sent later, and the order of boots cannot tell them apart.
The ground would have to commit an unlock before each run of datagrams, which adds a round trip to them and stops them in a receive-only pass. That was not built.
With a counter, the same doubt covers the datagrams since the last unlock. A counted command for each batch would narrow it to that batch, at one counter write each, but not remove it, since no write is atomic with a transmission. That was not built either.
If both the spacecraft's disk and all of its shard's disks are rolled back, with no new epoch, the ground's order is wrong too, and a sealed datagram can be sent again. Such a ground has lost the removals of its own datagrams as well.

**Test.** `TestOnlyLockedDatagramsOfTheSameBootSurviveARestart`, `TestDatagramsSurviveAnOrderlyRestartWithoutACounter`, `TestP4OnlyOneBootSendsSealedDatagrams`, `TestP4DatagramsWithoutAValidSealAreDiscarded`.

**Cost.** One write of the counter before the first datagram after 10 s without any. Without a counter, datagrams wait a round trip at the first pass after a restart. New commands, and two link chunks.
