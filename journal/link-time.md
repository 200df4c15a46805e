# Link time

**Problem.** A step of cluster time reached each spacecraft's clock in its next two-way pass, but not the deadlines on board or in transit.
Bytes expired early ([recover-3](bugs/recover-3.md), [shifts-3](bugs/shifts-3.md)) or late ([time-2](bugs/time-2.md)), and until that pass the spacecraft refused new permits ([time-3](bugs/time-3.md), [recover-8](bugs/recover-8.md)).

**Options** (compared by reasoning; only the last was built).

- Name the epoch in every time, mark and permit, and move the deadlines on board. That needs upgraded spacecraft, an epoch on their disks, and a rule for each pair of epochs that a reboot separates.
- Let the stations' clocks measure the step at a reboot. A station could then expire or extend every queue, and one whose machine was frozen would do so in a cluster whose time never stepped.
- Hide the step. Each shard keeps an offset, and converts every time that crosses the link. No message has to name an epoch, and a spacecraft of 73b1aa6 gains too.
  A recorded permit stays ended, because the clock on board does not go back.

A step moves the offset by the rule for deadlines ([recover-1](bugs/recover-1.md)), as if the link were the shard's oldest stream. Moving it by measured steps alone was rejected:
after a reboot an hour ahead and its correction, link time would stay an hour ahead, and expire what waits on board. What the offset does not take still reaches the spacecraft,
so the rules of [recover-2](bugs/recover-2.md) and [shifts-4](bugs/shifts-4.md) remain for that part. An epoch of 30 days clears the record of earlier steps.

Only a station's next receive-only contact stays in cluster time, so a probe carries an offset that is not 0. A backup has it too, since a restore would otherwise be a step.

**Result.** With separate processes, commands with lifetimes of 40 s and 100 s waited on board for ports that opened in a gap after 48 s. One run each:

| Steps of an hour | Before | First version |
|---|---|---|
| Backward, with or without a reboot | Both ran | Only the second ran |
| Forward | Both expired | Only the second ran |
| Backward and undone, also with a reboot at either step; forward and undone | Only the second ran | The same |

The first case, without a reboot, and the scripts of shifts-3, time-3 and recover-8 also pass with a spacecraft of 73b1aa6. A running station of 73b1aa6 carried no pass after a backward step, as before.

**Cost.** Command revision 5, and additive fields in the snapshot, the probe and the backup. A spacecraft's clock keeps the cluster's old error.

## Second version: only backward steps

The first version predicted that a link time that stays behind makes deadlines late, and never early. That was wrong: it also repeated commands and expired new ones ([offsets-1](bugs/offsets-1.md), [offsets-2](bugs/offsets-2.md)).
A positive offset also became a forward step whenever it was lost ([offsets-4](bugs/offsets-4.md)).

| Option | Verdict |
|---|---|
| Let the stations tell a freeze from slow clocks | Not built. They step back to the gateways' time once those resume |
| Take the offset from the spacecraft's clock | Not built. It needs a two-way pass, a new handshake field and an offset for each spacecraft |
| Remove link time | Not built. It reopens [runbook-1](bugs/runbook-1.md), shifts-3, time-2, time-3 and recover-8 for the documented correction |
| Hide a forward step only where it can undo a hidden backward one | Chosen. Any other forward step reaches the spacecraft, as in b2624549, so recover-3 is open again |

All ten sequences of offsets-1 to offsets-4 and offsets-6 now pass with separate processes. The steps that remain ambiguous are [offsets-7](bugs/offsets-7.md).

A further tester found five regressions against b2624549. The double run of [backstep-1](bugs/backstep-1.md), and [backstep-4](bugs/backstep-4.md), are fixed.
[backstep-2](bugs/backstep-2.md), [backstep-3](bugs/backstep-3.md) and [backstep-5](bugs/backstep-5.md) are open.
