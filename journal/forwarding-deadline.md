# A forwarding deadline that survives a pause

## Problem

No station may forward 2 s after a pass ends. A process can stop between its check and its write, the pass can end earlier than
planned, and station and radio may be on machines with unrelated clocks.

## Options

1. **A deadline in cluster time, checked by the radio.** Not built: the radio would need cluster time, or a wall clock that is trusted.
2. **A remaining duration in each batch.** Not built: a pause after the check extends it by the length of the pause.
3. **The planned LOS on the radio's clock, and lock as a flag.** This fails when LOS is early during a pause. The station resumes with uplink
   batches in one socket and the loss of lock in another, and can read the batches first.
4. **Lock as a lease, from the arrival of each report.** No better: the reports that waited in the socket look fresh.
5. **Lock as a lease, from when the radio wrote the report.** Chosen. The radio echoes the station's clock plus the time since, which is a
   lower bound. The deadline is the radio's own timestamp plus 250 ms. Delay can only shorten either.

With the station's gate changed to option 3 or 4, the two pause tests gave 100 and 167 writes 3 s or more after LOS. With option 5 they give none.

## Each check has a test

Removing one mechanism at a time makes these many tests of `internal/node/station` fail: the whole gate, 5; the planned LOS, 1; the lock
lease, 3; the radio's check, 1; the gateway's check, 1.

## A wrong first version

A pause of 0.8 s inside a contact lost 68 of 200 uplink frames. The station read its queued reports in order, opened the gate on
the first that was just under 250 ms old, and wrote its queue with a deadline that had already passed. The report's age was also subtracted
twice. The station now starts no write in the last 50 ms of a lease, and the same test loses none.

## Cost

A radio or station that stalls for over 200 ms drops downlink frames until it has caught up. Uplink frames wait in the gate. The route is withdrawn only after 1 s, so
a short stall causes no route change.
