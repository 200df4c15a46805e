# Synchronizing custody by state, not by messages

**Problem.** Open, FIN, reset, cut, expiry and close must cross a link that loses frames, stops for hours, and whose ends restart
or change leader. As separate messages each needs its own durable retry and its own duplicate rule.

**Chosen.** Each side derives one *report* from its committed record of a stream, and the link delivers the newest. A new session
sends all reports again. There is no outbox to persist, and a new leader needs nothing from the old one. Since reports show
committed state, a report that goes backwards proves that the spacecraft lost data, and the stream fails with an in-doubt range.

**Cases that shaped it.**

- *A reboot in a gap.* At the next pass the ground releases commands into the old session, without waiting a round trip. Comparing
  boot IDs alone would fail all of them as in doubt. The handshake therefore carries the uptime, and a stream released after the
  new boot began is simply sent.
- *An old disk that holds an undelivered copy of a delivered stream.* The spacecraft would connect it again as soon as it heard the
  ground, before the ground noticed the contradiction. The `IsConnected` bit in the ground's report closes that window.
- *Flow control.* A window offset for each stream would change constantly and cost uplink bytes. One `IsPaused` bit is enough,
  because the receiver can always afford the round trip's worth of bytes in flight.
- *A stopped download.* If the spacecraft simply stopped accepting the payload's output, a server that echoes would stop reading,
  and saved uplink bytes would never be delivered. It discards the output instead until the input is done.

**Credit is not replicated.** A commit for each window update would double the log traffic. An attachment tells a new leader what
it holds; the price is that a queue can exceed its limit by the credit outstanding at a change of leader.

**A rollback that the ground cannot see.** If a spacecraft delivered a stream, was rolled back, and no report had reached the ground, it delivered
the stream again. That was first accepted as a limit, and the simulator counted it: 11 times in 10,200 seeds. The ground now also sets `IsConnected`
for every stream that an earlier boot could have received. The price is that an ordinary restart fails the streams that were waiting on board for a
payload that is off. A failure can be retried; a command that ran twice cannot be undone. [Holds](spacecraft-restart.md) later removed that price.

**A slow frame made the clock early.** At 2.8 kbit/s the frame that carried the time took 4.2 s, so downlink bytes expired that much too soon
(seed 1231974). The spacecraft now adds the frame's airtime.

**An old handshake made a boot seem recent.** An initiation that was repeated in a later pass got the cached response, with its old uptime, and
streams released after the boot failed needlessly (seeds 2228814 and 2232114). Each new path now starts a new handshake.
