# slips-2: commands miss a pass without a backhaul after a lossy uplink-only pass

- **Found by:** a model tester of connection order.
- **Symptom:** After an uplink-only pass with 90 % loss, 11 of 13 commands with long lifetimes missed the next pass. The first of them followed streams that had expired 5 s before its LOS. All arrived in order in the next two-way pass.
- **Cause:** Unknown. It also shows with 100 % loss, and the script has no passing control. Reductions to two or three streams, and to 40 with equal lifetimes, did not show the bug.
- **Fix:** None was aimed at it. After the redesigns of restarts and time, its script passed in 9 of 9 attempts, and failed in the first attempt on release 0.3. Which change ended it was not traced.
- **Test:** None. The script, `lost_predecessor_holds_command.py`, is deleted.
