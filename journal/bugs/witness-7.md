# witness-7: no `delayed` event after a spacecraft restart and a missed uplink-only pass

- **Found by:** a model tester of clients' records against the promises.
- **Symptom:** A command was estimated for an uplink-only pass, arrived a pass later, and had only `delivered`. 73b1aa6 gave the event.
- **Cause:** After a restart, the last pass with lock may have carried bytes that no tally shows. A plan had cut that pass short, but `needsLaterPass` used its planned end, and so credited it with bytes that were saved after the cut.
- **Partial fix:** From revision 5, an ended pass without an outage counts only until its observed end.
- **Test:** `TestPassThatWasCutBeforeAWriteHidesNoSlipAfterARestart` fails without the fix. With separate processes 10 of 12 runs have the event.
- **Cost:** None measured.
- **Open:** `needsLaterPass` needs proof of the slip, and a restart erases the tallies. No further fix was tried.
  - In the other 2 runs, a trace showed an outage of 1 ms just after the cut pass's AOS, without a fault. The fix excludes a pass with any outage.
  - If the restart follows the missed pass, `markUntalliedBytes` credits that pass with its whole volume. `passes/restart_hides_slip.py` shows it for an uplink-only pass, where 73b1aa6 gives the event, and with `--no-backhaul`, where it does not. Both give the event without the restart.
  - Without a restart, 17 of 18 streams that were estimated for a cut-off station's pass had the event. The other was saved about 0.1 s before LOS. That case has no script.
