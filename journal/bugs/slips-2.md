# slips-2: commands miss a pass without a backhaul after a lossy uplink-only pass (open)

- **Found by:** a model tester of connection order.
- **Symptom:** After an uplink-only pass with 90 % loss, 11 of 13 commands with long lifetimes missed the next pass. The first of them followed streams that had expired 5 s before its LOS. All arrived in order in the next two-way pass.
- **Cause:** Unknown. It also shows with 100 % loss, and the script has no passing control. Reductions to two or three streams, and to 40 with equal lifetimes, did not show the bug.
- **Fix:** None was tried.
- **Test:** `passes/lost_predecessor_holds_command.py`, an expected failure.
