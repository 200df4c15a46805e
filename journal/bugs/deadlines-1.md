# deadlines-1: a partition lost reply bytes before their deadline

**Found by** a model tester of the fix of [audit-2](audit-2.md), whose commit bc721b89 caused it.

**Symptom.** With a lifetime of 20 s, a payload wrote 8,000 bytes at 0 s and 30,000 at 15 s. All gateways were partitioned from 16 to 27 s, and the device's until 30 s.
The device read the first write by 18.7 s, but got only 9,640 of 38,000 bytes, and an error at 29.3 s. The missing bytes' deadline was 35 s.

**Cause.** The deadline of the oldest byte whose delivery was not committed suspended all bytes. The new leader lacked the delivery progress, and cut the stream.

**Fix.** That commit is undone on the ground, where the status again has the mark of the last readable byte. A spacecraft keeps it, so the script of [overdue-1](overdue-1.md) still passes.
With separate processes the device has all bytes at 23.0 s. As in b2624549, the new leader still cuts the stream, and reports `reply_expired`.

**Test.** `TestStatusHasTheDeadlineOfTheLastReadableByte`.

**Cost.** The first further path of audit-2 is open again: without a leader, bytes with a lifetime of 20 s arrive after 25.1 s. That is less harmful than the loss.
To avoid both, the edge needs the mark of every readable byte. That changes the status message, and was not built.
