# stress-14: a device's datagram flood delayed other customers' commands

Closed by [overload control](../overload.md). The rest of this page predates that.

This page describes release 0.3. [A later decision](../overload.md) closes what it leaves open.

Status: open. On a busy machine, a flood can still delay the devices that share its socket by about 3 s.

Found by a model tester of stress.

**Symptom.** With 200,000 datagrams a second from one device, commands of devices on the same socket took 5 to 7 s.

**Cause.** The socket's reader and the data loop sent each ICMP error with a system call of its own, so the socket stayed full.

**Fix.** ICMP errors go through the device's own output queue, in batches, on its own goroutine (`edge/datagramoutput.go`). None is rate-limited. The edge's own refusals now have events, and each peer keeps a share of the pending datagrams.
Afterwards the median was 0.55 to 0.63 s for all 12 devices, on a machine with a load average of about 100. In a second run, two of them had 2.8 and 3.0 s.

**What remains.** By reading: datagrams are still copied and passed to custody on the socket's reader, so a flood above its rate fills the socket for every device on it.

**Test.** `TestICMPErrorsAreSentInBatchesOffTheReader`.

**Cost.** Up to 32 MiB of errors for a device that cannot take them.
