# old-L23: a revocation misses the spool of a station that is cut off

Status: open. No fix is possible while staged bytes are transmitted without a backhaul.

**Found by** a model tester of the known bugs.

**Symptom.** A staged command ran although its device was revoked 3 s before the pass.

**Why.** The station and the spacecraft receive the same messages whether or not the device is revoked. So the command is transmitted in both cases or in neither, and a pass without a backhaul is promised to deliver it. `max_autonomy_s` limits how long a station does so. For the status of a gateway that is cut off, see old-46.
Customers that share a link and a queue can always infer each other's load from their own delays.
