# queries-4: uploads get no answer for up to 26 s on slow disks after gateway faults

- **Found by:** a model tester. It is open, and has no test.
- **Symptom:** Three gateways had disks of 8 MB/s and a memory limit of 256 MiB, under TCP and API uploads, slow readers and datagrams from payloads. One lost its disk, and another was restarted 20 s later. In four runs, 10 to 26 connections had neither an ACK nor a zero window for over 12 s, and up to 26 s. Release 0.4 had one such connection in each of three runs, for up to 20 s. A kill instead of the lost disk gave 8. Without faults, the longest silence was 4 s. No byte was lost.
- **Cause:** Unknown. In the one run whose logs were read, the shards changed leaders nine times in 10 s. Few of the silent connections had an `outcome_unknown` event, so their stall timer had not expired.
- **To try:** Capture one connection, to tell whether its client is waiting to retransmit. `Handle.finishAppend` restarts the stall timer at every reply, even one that saved nothing new. The window of [saturation-1](0.4-saturation-1.md) spaces the ACKs, which lengthens the client's retransmission timeout.
