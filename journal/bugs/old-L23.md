# old-L23: a revocation misses the spool of a station that is cut off

Status: a limit. No fix is possible while staged bytes are transmitted without a backhaul.

**Found by** a model tester of the known bugs.

**Symptom.** A staged command ran although its device was revoked 3 s before the pass.

**Why.** The station and the spacecraft receive the same messages whether or not the device is revoked. So the command is transmitted in both cases or in neither, and a pass without a backhaul is promised to deliver it. `max_autonomy_s` limits how long a station does so. For the status of a gateway that is cut off, see old-46.
Customers that share a link and a queue can always infer each other's load from their own delays.

**Second reading.** A model that did not write this agrees, and ran it. `device revoke` listed the stream as `unconfirmed (device_revoked)` with 13 bytes in doubt, and it became `delivered` once the station was back. It was never reported as cancelled.
The command's first line did say that the pending streams were cancelled, above that list. It now adds that the listed ones may still be delivered.
