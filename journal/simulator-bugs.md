# Bugs that the deterministic simulator found

`regressionSeeds` has the seeds that failed. Bugs 2, 3, 5, 7 and 9 also have unit tests in `internal/custody/regression_test.go`.

| # | Breaks | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | P4 | A downlink datagram arrived twice. | The spacecraft started from an old disk, on which the datagram's removal was not yet committed. The new session has a new replay window. | A boot expires the datagrams of earlier boots. Deduplicating on the ground would keep them, but costs a replicated commit before each delivery. |
| 2 | P5 | A cancelled or expired downlink reported 0 bytes delivered and 0 in doubt, while the client had 122,671. | Delivery progress is committed every 100 ms at best, and events for the inbound direction always said 0 in doubt. | Bytes on the ground that the client may have, or may yet get, are in doubt. |
| 3 | P5 | A failed upload reported fewer bytes than the payload had, with none in doubt. | The ground trusted the final offset of a boot whose disk was old. | If an earlier boot could have received bytes, everything up to the send limit is in doubt. |
| 4 | P1, P3 | A leader that had just restarted answered "stream not found", which resets connections. | It served its shard before its registry had caught up, so it knew no spacecraft. | It waits for the registry version that its streams name, and refuses an open from a newer registry with `no_quorum`. |
| 5 | P3 | A refused datagram was delivered. | A call that is repeated after a change of leader ran admission twice, with different results. | Refusals go through the log too, and the first result stands. The first fix checked only for "saved, then refused"; 2,400 seeds later the symptom returned. |
| 6 | P5 | A stream hung until its deadline, three days later. | Its bytes were corrupt on the spacecraft's only disk, and the read was retried for ever. | After 5 s of failed reads the stream fails with `spacecraft_state_lost`. |
| 7 | P5 | A reply never ended. | An old disk had fewer bytes than the spacecraft had announced, and the ground kept the larger number. | A report with fewer saved bytes than an earlier one is a contradiction. |
| 8 | P5 | A payload never got its FIN. | An old disk had lost the stream's release, so custody ignored the ground's report, which the link had acknowledged and never repeated. | A spacecraft accepts reports on unreleased streams. |
| 9 | P5 | A cancelled downlink kept its connection record for 72 hours. | The edge that had begun to dial was replaced, and a cut stream is offered to no edge. | The cut ends an unfinished dial. |
| 10 | progress | A spacecraft served nothing until its next boot. | A node whose disk takes over 2 s does not campaign, and a node without peers has no tick that would retry. | The only voter always campaigns. |
| 11 | progress | After a move and a power loss of all gateways, the whole cluster stayed in recovery. | Recovery waited for the new voter, but had only its Raft ID. Its name was in control entries that could not be applied before recovery. | Membership entries and images carry names. |
| 12 | progress | A gateway kept an old plan and registry for ever. | It had missed its removal from the control group, so it waited for the log and followed nobody. | Every gateway follows all others. |
| 13 | speed | One seed spent a third of its time in one function. | The read-ahead searched its cache linearly for each extent, on each seek. A sender of tiny writes could block a gateway's loop. | Binary search, and at most 256 extents ahead. |
| 14 | progress | A shard had no leader for ever, after one gateway lost its disk (seed 5979). | A restarted follower waited for a log as long as the lost leader's. It lowered that demand only to a peer's log, and its own was the only one with the committed entries. | Its own log counts. |
| 15 | progress | A shard never started (seed 11025). | It was moved before it had a log, which looks the same as a group whose replicas are unreachable. Creating it automatically could erase a real one. | The recovery override creates it. This is the simulator's only operator step. |
| 16 | P5 | An upload stalled although every frame was acknowledged (seed 30449). | When the uplink returned after a receive-only pass, the link refreshed all streams, and dropped one that custody had not yet committed, with its bytes. | An opening stream is not refreshed. |
| 17 | P5 | A downlink was never offered to its device (seed 50345). | A partitioned edge missed the loss of the device and stayed attached, which suppressed offers. | On the ground, offers repeat until the stream is established. |
| 18 | disk | A gateway without replicas kept its segments (seed 20624). | Only a write schedules a checkpoint, and it restarted before the last one. | A start schedules one. |
| 19 | P3 | A refusal had no event (seed 711103). | The status showed it before the commit, and the leader then failed. | The status waits for the event. |
| 20 | progress | A shard never elected a leader after a power loss of all gateways during a rebuild (seed 430400437, one of 17,900). | Only the learner had synced the last entries. Both voters required a log as current as its own, and it cannot be elected. | [A learner's uncommitted entries do not count](replica-recovery.md). |
| 21 | P5 | A reply stalled at 8,192 bytes for the rest of a good pass (seed 440105409, one of 28,200). | The next progress report had been set 139 s ahead on an uplink of 3 kbit/s, and kept that time at 2 Mbit/s. The spacecraft freed nothing meanwhile. | A rise of the rate resets that time. |
| 22 | P5 | A reply was never given to its attached client (seed 1000000191307). | A write's reply carries the status, so the leader does not send that version to the watch. The write had been repeated on a lossy path, and the caller ignored the second reply. | Only a write that saved something counts as having told the status. Every reply to it is at least that new. |
| 23 | disk | A gateway kept a segment for ever (seed 743635, one of 50,000). | A snapshot omitted the unapplied entries but listed their payloads. The next leader replaced two of those entries, and nothing freed their payloads on the receiver. | A snapshot lists only the payloads of applied entries. |

Five of these (1, 3, 6, 7, 8) need a damaged disk on a spacecraft, the one place without a second copy.

## Held segments of an earlier pass (seed 2590)

A station deleted a spacecraft's held segments only once it tracked no contact of that spacecraft. One that was paused from one pass into the next therefore forwarded the first pass's segments 13 s after its LOS, against P2.
It now deletes them when the pass that carried them ends.

## A held stream that the leader never saw (seed 750000005048)

A recorder altered the label of the only segment of a stream, which was then cancelled. The leader lists only streams whose labels it has read, and the recorder counted the segment as sent, so nothing released it.
A holder now repeats the streams that the leader has never listed, after 10 s without sending. The leader could not ask for that, because a replayed segment in its place looks valid.
`TestStreamWhoseLabelTheLeaderNeverReadIsSentAgain` shows it.

## A device without an owner (seed 60000007100, the model)

A payload's stream was saved on the ground, and never offered, because its device had no owner. The trace shows why: the keepalive that confirms the device's only handshake never arrived, and that gateway then lost power.
The device sent only datagrams and keepalives, which need no answer, on the same session for 300 s. So no gateway knew its endpoint or a session.
WireGuard never does that: an initiator that sends on a session older than 120 s starts a handshake (`keepKeyFreshSending` in wireguard-go). The model now does so for a device that no gateway has ever confirmed.
Renewing every session would be closer to WireGuard, but would hide a takeover that leaves a known device unreachable.
