# link-14 = operator-15: after a change of leader, a receive-only pass carries nothing

Status: open. The reported cases are fixed. If the overlapping two-way station was cut off before it got its permit, the spacecraft has an uplink carrier and no hop, and still does not broadcast.

Found by a model tester of the link, and one of the operator's tools. A restart, a drain or a key rotation was enough.

**Cause.** The session's key was only in the old leader's memory, and such a pass permits no handshake. Also, a spacecraft never broadcast while it had an uplink, even from a station without a backhaul.

**Fix.** The leader commits the downlink key with the boot, and the highest segment number with each batch of reports. While no route has an uplink, a leader without a session opens the segments above that number, and takes no datagram from them. It tells each station of the overlapping receive-only contacts; one without a gateway has the spacecraft broadcast during them. See also record-4.

**Test.** `TestNewLeaderUsesAReceiveOnlyPassButNoOldReport`, `TestReceiveOnlyPassIsUsedBesideACutOffStation`.

**Cost.** New stored and additive fields. A gateway's disk can now decrypt a recording of the session's downlink. It needs one handshake after the upgrade.

**Failed attempt at the remainder.** The spacecraft broadcast after 3 s of a two-way carrier without a hop, and counted those segments as lost afterwards. In virtual time, a listener that began 2 s into that pass got 117 MB of a backlog, where it had got none.
One that began after 10 s still got none, because a stream's earlier bytes had gone to nobody. Without any listener, 148 MB were transmitted in 30 s, and so became bytes that may have arrived.
That would happen in every such pass, and whenever a modem reports lock without a station, so it was not kept. A fix needs the listeners' windows on board.
