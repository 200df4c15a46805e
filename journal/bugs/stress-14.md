# stress-14: a device's datagram flood delayed other customers' commands

Found by a model tester of stress.

**Symptom.** With 200,000 datagrams a second from one device, commands of devices on the same socket took 5 to 7 s.

**Cause.** The socket's reader and the data loop sent each ICMP error with a system call of its own, so the socket stayed full.

**Fix.** ICMP errors go through the device's own output queue, in batches, on its own goroutine (`edge/datagramoutput.go`). None is rate-limited. The edge's own refusals now have events, and each peer keeps a share of the pending datagrams.
Afterwards the median was 0.55 to 0.63 s for all 12 devices, on a machine with a load average of about 100. A flood that exceeds a reader's rate of decryption would still fill its socket.

**Test.** `TestICMPErrorsAreSentInBatchesOffTheReader`.

**Cost.** Up to 32 MiB of errors for a device that cannot take them.
