# old-21: a restarted spacecraft discards its waiting datagrams

Status: open. A spacecraft without a counter, or one that crashes within 10 s of sending a datagram, still discards the waiting ones, now with an `outcome_unknown` event.

Found by the simulator.

**Symptom.** Any restart expired the waiting datagrams early. After a rollback, some of those had been delivered.

**Cause.** A spacecraft could not tell whether its disk lacked the removal of a transmitted datagram.

**Fix.** With a rollback counter, a boot unlocks its datagrams with a counted command before it takes any, and locks them 10 s after the last, or at a shutdown. Locked datagrams of the same boot survive a restart (`custody/datagramlock.go`).
All others are discarded with an `outcome_unknown` event and no ICMP error, so none is called expired falsely. The simulator's exemption for that is gone.

**What remains.** Without a counter, the disk after an orderly stop looks the same as an old copy of it, whose datagrams a later process has sent. Only the ground could tell them apart, if it committed each unlock first. That was not attempted.

**Test.** `TestOnlyLockedDatagramsOfTheSameBootSurviveARestart`.

**Cost.** One write of the counter before the first datagram after 10 s without any. New commands.
