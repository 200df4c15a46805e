# Connections between nodes

**Problem.** Raft heartbeats and link acknowledgements share peers with megabytes of replication, and stations sit behind
other companies' firewalls. So a pair of nodes has two TLS connections, urgent and bulk, and either end may have dialed.

**No queue while disconnected.** A frame or a vote that waits through an outage is wrong when it arrives. Messages wait only during
the first dial, or while the other class is connected.

**Liveness in the kernel.** Application heartbeats would wake 300 idle spacecraft processes. TCP keepalive with `TCP_USER_TIMEOUT`
needs no goroutine. A restarted peer need not wait for either: its hello has a new process ID, which replaces the old connection.

**Certificates without expiry.** X.509 validity is checked against the wall clock, which no node trusts, and a spacecraft may boot in 1970.
The cost: a leaked key is revoked only by removing its node name from the registry. certificate-renewal.md adds expiry without wall clocks.

**Wrong guess: system calls.** crypto/tls makes one system call for each 16 KiB record, and they were 31 % of the profile. Buffering
128 KiB below TLS gained nothing. `BenchmarkThroughput`, 1 GB on loopback, both ends in one process, 200 MiB heap, three alternating runs:

| Buffer below TLS | 1,500-byte messages, MB/s | CPU s/GB | 256 KiB messages, MB/s | CPU s/GB |
|---|---|---|---|---|
| None | 655-682 | 4.0-4.2 | 809-844 | 2.8-2.9 |
| Writes | 612-630 | 4.1-4.2 | 811-855 | 2.6-2.8 |
| Writes and reads | 609-643 | 4.0-4.2 | 792-871 | 2.7-2.8 |

The write buffer is in ac37244, and was removed with this entry. Small messages are still joined into full records above TLS.
Heap size matters more: with the default 4 MiB minimum heap, the same benchmark gives about 420 and 590 MB/s.
