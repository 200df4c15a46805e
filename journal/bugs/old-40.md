# old-40: a leader's failure just before LOS delays downlink bytes by a gap

Status: open. No byte is lost. No design removes the case: bytes that arrive at LOS are in one gateway's memory until a commit, and after LOS neither the spacecraft nor, by P2, the station may send them again. Storing all bytes in a pass's last seconds would shorten the window from about 1 s to one commit; that was not tried.

Reasoned by the developers. It shows when the gateway that holds the bytes fails, which for a large download is the client's.

**Cause.** Passed-through bytes wait in the leader's memory for the client's ACK.

That change was judged from the code, and not built. It would pass the expected failure without removing the bug, and would send the last seconds of every direct download through the leader and three replicas.
