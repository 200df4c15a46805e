# old-L17: through connect's proxies and forwards, or proxy, an ACK does not mean saved

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

Status: open. No process without root can fix it.

Found by a model review.

**Symptom.** A tool's bytes are acknowledged on loopback, or taken by a pipe, before a gateway has saved them. A kill of `connect` or `proxy`, or a power loss, then loses them.

**Why it remains.** The local kernel sends that ACK when the bytes enter the socket's receive queue, before the process can read them, and a process cannot save bytes that it has not read. No socket option withholds the ACK: the smallest receive buffer still takes a command, and a filter that drops the segments also hides them from the reader. Reading or answering the segments outside the kernel needs a TUN device or a raw socket, which is `connect --tun`. A pipe has no ACK to withhold. Saving to the local disk first would leave the same interval.

**What holds.** A stop by SIGINT, SIGTERM or SIGHUP waits for the bytes or exits 1 (clients-3, clients-4, old-59), and the death of the process resets the tool's connection. `send`, `connect --tun` and stock WireGuard acknowledge only saved bytes.
