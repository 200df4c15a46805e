# parity-7: repeats delayed commands and recalls on a slow uplink-only pass

Closed by [the table of bytes in flight](../uplink-in-flight.md). The rest of this page predates that.

Status: fixed, with an open cost. A regression of the idle repeats of [kernel-5](kernel-5.md).

**Found by** a model tester of uplink-only passes.

**Symptom.** At 9.6 kbit/s, a command took up to 4.7 s instead of 0.3 s. Of 8 cancellations at the end of a fade, 6 were not confirmed, and 4 of those commands ran.

**Cause.** A one-way hop has one lane, and could not take a message back. A repeated segment and its parity each took 5 s.

**Fix.** Up to 200 kbit/s, any new message, and the recall of a transmitted stream, discards the rest of a repeat and its parity (`hop/preempt.go`). Repeats use frames of 250 ms or 128 bytes, and share no span with new messages.
The parity of a span of one block then makes the receiver drop the truncated message, as after a fade, so the protocol is unchanged. A recall is confirmed only after that span.

**Failed attempt.** Retrying a truncated segment once, from its start, left holes: the leader's time, every 10 s, preempts too. 16 of 40 kB arrived. A repeat now continues at the truncated part of its segment.

**Test.** `TestCommandInterruptsARepeatOnASlowUplink`, `TestRecallInterruptsARepeatOnASlowUplink`, `TestInterruptedRepeatsRepairAFadeOnASlowUplink`, `TestMessageArrivesIntactAfterPreemptingAnotherAtAnyFrame`.
One run each on the executables, at 9.6 kbit/s. A spacecraft of 73b1aa6 gave the same results after the fix.

| | Before | After |
|---|---|---|
| Six commands | 1.4 to 5.1 s | 0.4 to 0.6 s |
| Four cancellations, 1 s before the end of a fade | 2 unconfirmed, 3 ran | All confirmed, none ran |
| An upload that a fade has hit | Arrives | Arrives |

**Cost.** A command still waits for the queued frames and the short span; 733a6d77 took 0.2 to 0.4 s. Repeats need gaps that fit a part of a segment, about 1.3 s at 9.6 kbit/s, so a steady flow of small writes can keep a slow pass from repairing a fade.
In virtual time, the repair after a fade took 56 instead of 69 s at 9.6 kbit/s, and 69 instead of 61 s at 64 kbit/s.

## Open: small writes starve the repair

`passes/small_writes_starve_fade_repair.py` writes 20 bytes twice a second after a fade. All of those writes arrived, but only 3,588 of an upload's 40,000 bytes by LOS at 150 s. Without them, the upload was whole after 100 s.
When the writes began 2 s after the fade instead of 19 s, neither they nor any of the upload arrived (one run, not analysed).
Datagrams are no trigger, because a one-way pass carries none: with two a second, the upload was whole after 100 s. No fix was attempted.
