# Where pass reports and usage are counted

A pass report must be the same on every gateway and survive a restart. Usage may be billed, so a change of leader must neither lose nor repeat a byte.

| Option | Result |
|---|---|
| Stations count frames | Not built. A station cannot tell customers or retransmissions apart, and is a third party |
| The link counts, and the leader commits the totals at LOS | Not built. A crash loses the pass so far; periodic commits only narrow the loss |
| The shard's state machine counts the offsets that it already commits | Chosen. No log entry is added for bytes, and a pass adds one for each change of lock |

The state machine also knows, between any two commands, whether uplink bytes were waiting. That separates an empty queue from a poor link without sampling.

Checked on the 300-spacecraft local cluster: 16 finished reports were byte for byte the same before all three gateways were killed and on each of them afterwards.
A backlogged pass showed a yield of 97.7 %. Killing the leader showed as 87 KiB of `leader_change`, or 0.36 s at 2 Mbit/s.

The price: only logged traffic is counted, so downlink datagrams are not; and bytes go to the preferred route, which the link abandons when it stalls.

A wrong first version: `route explain` called a spacecraft reachable as soon as a station had lock. A hung spacecraft has lock too, so it now asks the shard's leader whether frames are acknowledged.

A bug that the restart test found on a busy machine: a gateway could lead a shard before it had replayed the control log. Its old plan still had a contact that a later plan had cut short, so it reopened the finished report and added 0.6 s to it. A leader whose plan has not caught up now records nothing unless a station reports lock. That alone still failed 2 of 6 runs, because the station could have the old plan too. A record therefore keeps the plan version that ended it, and an older plan cannot reopen it.
