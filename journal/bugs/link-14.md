# link-14 = operator-15: after a change of leader, a receive-only pass carries nothing

Status: open. The change of leader is fixed. A spacecraft still does not broadcast while it hears a two-way station without a backhaul (`--overlap`). That was not tried: it cannot know that anyone listens, and a broadcast that nobody hears stops its streams until the next two-way pass.

Found by a model tester of the link, and one of the operator's tools. A restart, a drain or a key rotation was enough.

**Cause.** The session's key was only in the old leader's memory, and such a pass permits no handshake.

**Fix.** The leader commits the downlink key with the boot, and the highest segment number with each batch of reports. While no route has an uplink, a leader without a session opens the segments above that number, and takes no datagram from them.

**Test.** `TestNewLeaderUsesAReceiveOnlyPassButNoOldReport`.

**Cost.** New stored fields. A gateway's disk can now decrypt a recording of the session's downlink. It needs one handshake after the upgrade.
