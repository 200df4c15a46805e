# Changing AES-GCM keys by volume

**Problem.** No key changed while its session lasted. RFC 9001, section 6.6, allows 2^23 packets for one AES-GCM key, which a 1.2 Gbit/s link sends in 84 s
(its appendix allows 2^28 for packets under 2 KiB: 45 minutes). RFC 8446, section 5.5, allows 2^24.5 full records, about 390 GB. Nonces never repeated,
so this was a shrinking margin and not a break. In Go 1.26, `crypto/tls` builds a KeyUpdate only in `handleKeyUpdate`, as an answer, and TLS 1.3 suites are not configurable.

## Link

| Option | Verdict |
|---|---|
| A new handshake | Impossible in a receive-only pass, and it discards the link's state |
| Noise's `Rekey` at fixed frame numbers | A chain. After an unheard pass the receiver must skip ahead, so a forged header could demand 512 steps |
| ChaCha20-Poly1305, which has no such limit | It gives up the AES instructions on the hottest path. Not measured |
| **Key = HMAC(handshake key, frame number / 2^22)** | Chosen. No message, no header bit, and any epoch costs one HMAC and one key schedule |

Two epochs are cached, and only an authentic frame changes the cache. The handshake's key stays in memory, so epochs add no forward secrecy.
The integrity limit, 2^52 forgeries, is not counted: the smallest frames at 1.2 Gbit/s would take 17 years.

## Node connections

| Option | Verdict |
|---|---|
| Close and dial again | Loses the messages in flight, and a disconnect withdraws routes and starts elections |
| A second TCP connection before the first closes | Slow start on a station's backhaul, in the middle of a pass |
| Pause, and handshake again on the same socket | Stops uplink frames for two round trips |
| Our own records under exported keys | The least code, but the connection would no longer be TLS |
| **The next session's handshake inside the current one** | Chosen. Nothing waits, and each direction changes at one point of its byte stream |

`crypto/tls` keeps whatever it reads ahead, so the old session would swallow the first records of the new one. Reads must stop at a record's end.
The first version (256901a) put a buffer below every read, and its copy cost throughput. Now the reader only follows the boundaries, and withholds bytes while a successor exists.
`BenchmarkThroughput` in MB/s, three alternating runs each, on a busy machine:

| Reader | 1,500-byte messages, before | After | 256 KiB messages, before | After |
|---|---|---|---|---|
| Always buffered | 560-591 | 483-557 | 743-771 | 684-735 |
| Withholds only while rekeying | 554-623 | 588-624 | 753-828 | 744-762 |

The new session must present the same node. Expiry and revocation still apply to the connection's first credential.

## With small limits

The short `link-120ms` scenario ran alternately with the defaults and with a build that changes keys every 256 frames and every 4 MiB, about 113 TLS sessions a run. No run had a violation.

| Limits | Uplink yield | Downlink yield |
|---|---|---|
| Default | 0.974, 0.978, 0.970 | 0.962, 0.953, 0.959 |
| Small, with the first reader | 0.973, 0.964, 0.971 | 0.965, 0.962, 0.964 |
| Every 256 KiB, with the final reader | 0.975 | 0.960 |

**Left.** The HTTPS API's connections still keep one key. Their clients choose when to reconnect.
