# awaits-5: a rebooking that is changed to the former end takes the earlier pass's bytes

Status: open, as a case of the expected failure [console-7](console-7.md).

- **Found by:** a model tester of pass reports.
- **Symptom:** An uplink-only pass is cut short. Its ID is booked again with another end, which is then changed to the former one. `report passes` gives all 200,000 bytes to the later pass.
  With a station and a spacecraft of 73b1aa6, the tester saw that after any rebooking.
- **Cause:** The spacecraft has one tally for each ID, station and end, and the ground gives it to the latest record that has had that end.
- **Why it stays:** The tally has bytes of both passes, so either record is wrong. A fix needs the contact's start in the permit, and was not attempted.
- **Test:** `cluster/rebooking_takes_earlier_bytes.py --changed-end`.
- **Cost:** None, since no code changed.
