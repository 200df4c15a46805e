# witness-7: no `delayed` event after a spacecraft restart and a missed uplink-only pass

- **Found by:** a model tester of clients' records against the promises.
- **Symptom:** A command was estimated for an uplink-only pass, arrived a pass later, and had only `delivered`. 73b1aa6 gave the event.
- **Cause:** After a restart, the last pass with lock may have carried bytes that no tally shows. A plan had cut that pass short, but `needsLaterPass` used its planned end, and so credited it with bytes that were saved after the cut.
- **Fix:** From revision 5, an ended pass without an outage counts only until its observed end.
- **Test:** `TestPassThatWasCutBeforeAWriteHidesNoSlipAfterARestart` fails without the fix. With separate processes the events are `delayed` and `delivered`.
- **Cost:** None measured.
- **Open:** The tester's load also lacked the event for streams that were saved just after a station lost its backhaul. That has no script, and was not investigated.
