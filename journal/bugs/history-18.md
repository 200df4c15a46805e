# A dead UDP session lived for 47 s

Found by a model tester of recorded histories.

- **Symptom.** A station that lost its path to a shard's leader was relayed after 47 to 55 s.
- **Cause.** The timeout was tested only after input or at a deadline, and each small message postponed the probe's deadline.
- **Fix.** A sender that finds the timeout exceeded wakes the poller, which reads the socket first and then closes. The script's command arrives 5.1 s after the cut.
- **Tests.** `TestFrequentMessagesDoNotKeepADeadUDPSessionOpen`.
- **Cost.** One more comparison for each batch of packets.
