# tunnels-3: a repeated `pull` ignored a new `--priority`

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A bulk pull was repeated as expedited. 46 kB of 2 MB had arrived after 20 s.
- **Cause:** `sendRequest` reused the recorded stream as it was.
- **Fix:** The repeat changes the priority of a request that is still `queued`.
- **Test:** `TestRepeatedPullChangesThePriorityOfAnUndeliveredRequest` fails without the fix. With separate processes, a repeat 2 s before the pass was planned got 56 kB in 20 s before the fix, and the whole file after it.
- **Cost:** One more call for a changed priority.
- **Open:** A reply has the priority that its request had at its release, and no message changes it on board. Changing every undelivered request was tried: in the tester's script, which repeats the pull as the pass is planned, the stream showed `expedited` and got 36 kB in 20 s. That script still fails. A cancellation and a new request work, but could discard the only copy of a file, so `pull` only suggests them. The expected failure `tunnels-3` shows it.
