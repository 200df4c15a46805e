# A datagram's refusal had a reason that no event had

- **Found by:** the simulator, with seed 7100497.
- **Symptom:** Datagrams were refused with `not_in_contact`, and their port had no such event.
- **Cause:** A repeated call got the reason of the sender's latest refusal for every datagram. By the code, a refused datagram that preceded a saved one even got a success.
- **Fix:** Custody keeps the refusals of each sender's latest batch. A first attempt, which withheld a live-only stream's refusal until its event is committed, did not fix the seed, and was kept.
- **Test:** `TestRepeatedBatchGetsTheFirstResultOfEachDatagram`, `TestRegressionSeeds`.
- **Cost:** One field in a command and one in the snapshot.
