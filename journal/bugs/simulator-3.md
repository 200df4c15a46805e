# A paced dial repeated its handshake without a pause

- **Found by:** the simulator with the real edge, with seed 9500009.
- **Symptom:** The run hung in most attempts, with one dial sending SYNs while no virtual time passed.
- **Cause:** By the code, the dial needed a new SYN until an earlier handshake was established, and sent each as soon as the last was answered.
- **Fix:** From the third attempt on, it waits 1 ms.
- **Test:** `TestRealEdge` with `-seed 9500009`, which is not among the default seeds.
- **Cost:** None measured.
