# Client failover and resumption

## Problem

A killed gateway closes its sockets. A paused or partitioned one does not, and a request that waits for a pass is silent
for up to 150 minutes, so no request timeout can tell the two apart.

## Options

| Option | Assessment |
|---|---|
| HTTP/2 pings with a 1 s timeout | Not built. A gateway without quorum answers pings, and on a slow uplink a ping queues behind upload data |
| The gateway cancels its requests when it loses quorum | Not built. With no quorum anywhere, the sender would get `unavailable` instead of the `no_quorum` refusal and its event |
| Health probes on a second connection | Chosen |

While a call is in progress, the client probes its gateway every 400 ms. Without a healthy answer in 400 ms it probes the others too,
and the first healthy answer wins. That is a comparison and not a timeout, so a slow network causes no change of gateway.
`connect` moves its WireGuard endpoint on the same signal. The cost is about 3 small requests a second for each waiting client.

Time from the fault to the end of the operation, on loopback, with three API servers over one in-memory shard (so no election), three runs:

| Operation | Gateway killed | Gateway paused |
|---|---|---|
| 6 MiB upload | 61 to 130 ms | 845 to 868 ms |
| 6 MiB download | 42 to 61 ms | 833 to 875 ms |
| 10 interactive round trips | 19 to 24 ms | 814 to 816 ms |
| A few bytes through `connect` | not measured | 805 to 811 ms |

## What failed

- The first version only cancelled the request's context. An upload to a paused gateway then took 30.5 s, which is HTTP/2's ping timeout:
  the request was blocked in a socket write, which cancellation does not interrupt. The client now closes that gateway's sockets.
- Over HTTP/2, curl printed no body for a 507 in mid-upload. Go resets a stream with an unread body right after the response.
  The server now flushes the error, and waits 500 ms before it ends the request.
- The first failover test of `connect` sent only a few bytes, and hid a stall. With 1.5 MB to send, the transfer ended 3.7 to 19 s after
  the pause (three runs) under gVisor's defaults. With RACK off and the retransmission timeout capped at 1 s, it took 0.65 to 0.69 s
  (four runs). The two settings were not measured separately.

## Decisions that follow

- `proxy` uses API streams instead of WireGuard. A key has one session, so two ssh commands would take it from each other.
- An upload reports its saved offset in the response while the request is still open. The client keeps only the unsaved bytes
  (at most 8 MiB), so input from a pipe can resume too.
- A cut reply aborts the response. A trailer would look like success to curl.
- A repeated idempotency key with another file would join two files in one stream. The client therefore compares its input with
  the bytes still in custody. Bytes that were already delivered cannot be compared.
- Linux reports a RST to one system call. If the relay's write gets it, its read sees EOF and would send a FIN to the payload.
  `connect` therefore checks that the socket is still connected before it accepts an EOF.
