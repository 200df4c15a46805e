# An upload that kept up with the link got no trickle

Status: open. The reported case is fixed. A sender that pauses just before LOS cannot be covered: it looks like one that has finished its request, whose answer a held byte would delay by a gap. An unplanned LOS would need bytes of every steady upload to be held all the time; that was not tried.

- **Found by:** a model tester of recorded histories, and one of gaps of real length (longgap-2).
- **Symptom:** nginx timed out a slow upload in the gap, and its saved remainder ended `failed`.
- **Cause:** The spacecraft holds bytes back only while it knows of a backlog, and a slow sender has none at LOS.
- **Fix:** The ground withholds the last byte of a steady upload that is written in the last 2 s of a planned contact, so the spacecraft sees a backlog.
- **Test:** `TestSteadyUploadHasABacklogAtLOS`, `TestOnlyASteadyOpenUploadHasANextWrite`.
- **Cost:** Such an upload that ends in those 2 s without a FIN completes only in the next pass.
