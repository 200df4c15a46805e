# Ends of local tools

## Problem

`proxy` guessed from timing whether its input was whole. ssh ends every session by closing the pipes and sending SIGHUP. A closed terminal does the same to `producer | passvpn proxy`.
`proxy` took both for a clean end, and stopped 1 s later. So a cut input ended `delivered` ([logout-1](bugs/logout-1.md)), and a logout in an outage lost its FIN ([logout-3](bugs/logout-3.md)).
It also obeyed a SIGINT that sftp survives ([sockets-6](bugs/sockets-6.md)).

**Invariant.** A signal never produces a FIN, and `proxy` exits only once its input is saved or the stream has ended.

## Options

| Option | Result |
|---|---|
| Wait longer after SIGHUP | Tried in 0cd51bc0: the cut input then got its FIN in an outage too, in 3 of 3 runs |
| Tell the two by the order of the events, or by a closed stdout | They are identical in `producer \| proxy \| consumer` |
| `--ssh`, implied on port 22 | Not built. Every session of an existing ProxyCommand line to another port would end `truncated` |
| **Recognize `SSH-`, with which every SSH client starts** | Chosen. It needs no flag, and a wrong match needs an input that starts like SSH |

For SSH, `proxy` ignores SIGINT and SIGHUP, and the end of the pipe is the FIN. SSH marks its own end, so no server can mistake a cut session for a whole one.
The end of the input does not show that ssh has gone, since `echo SSH-2.0-x | passvpn proxy` awaits a banner. A closed stdout does, and `proxy` then also closes stderr, for which a caller of ssh may be waiting.

Any other signal fails the *source* of the upload, and leaves its context alone. The client saves the bytes before a source's failure, and repeats the abort until it commits.
A refusal ends that wait, since a queue can stay full for hours. The cost is a process that outlives its terminal in an outage, for at most the stream's lifetime.

`send` did not have the mistake: `TestHangUpOfAPipelineSendsNoFIN` fails on 0.3 only for `proxy`. `TestProxyStoppedInAnOutageSavesItsInputAndAborts`, `TestSSHThatExitsInAnOutageEndsItsStream`
and `TestSFTPSessionSurvivesAnInterruptOfItsProxy` fail there too. The last two run OpenSSH.

## connect

- **Replies on macOS and Windows** ([edge-3](bugs/edge-3.md)). No portable call shows that a peer has acknowledged a byte, and a delay proves nothing for a slow reader. macOS has `SO_NWRITE`.
  Windows has `SIO_TCP_INFO`, of which only "nothing in flight, and an open window" is used. A closed socket's queue counts as unknown on both, so the FIN waits until the queue is empty.
  That may delay it by one delayed ACK. **Both calls were only cross-compiled.** `TestReplyIsAcknowledgedExactlyWithoutTheQueueOfAClosedSocket` runs the rule on Linux, with the answers of Windows.
- **Two processes with one profile** took the tunnel from each other. A lock named after the key now refuses the second: an abstract socket on Linux, which also excludes one under sudo, and a file lock elsewhere.
  A lock on the profile would miss its copies. A copy on another machine is not detected.
- **A request pipelined behind an upgrade request** went to the first server if it preceded the response. It now waits for the status, and only 101 passes it on.
- **A TUN interface that is set down** ([backlog-2](bugs/backlog-2.md)) ends `connect`. The first attempt waited for wireguard-go's `EventDown`, which a short down state never gives. Any event now checks for a route.

## Limits

- **A local ACK does not mean saved** ([old-L17](bugs/old-L17.md)). The kernel acknowledges before the process can read. The tool gets a RST if `connect` dies, a stop waits or exits 1, and no byte that a gateway saved is lost.
- **A stopped `connect` exits 1 for an idle session** ([third-2](bugs/third-2.md)). Its message, that the reply "may be incomplete", is true. The attempt to tell the two gave false successes.
- **A writer that fails alone** closes its pipe as one that has finished does. Only the shell sees its exit status.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| `TestProxySessionThatEndsLikeSSHIsDelivered` | Its session starts with `SSH-` | Without that, its steps are those of logout-1, and must end `truncated`. Its checks are unchanged |
| `TestUpgradeRequestForwardsNoBytesAfterAPersistentResponse` | Replaced by `TestHTTPProxyForwardsBytesAfterAnUpgradeRequestOnlyIfTheServerSwitches` | That has the same case through the real proxy. The old test also expected the bug |

## Second reading

By a model that wrote none of this, with real processes. It found no bug.

- 72 pipelines got SIGHUP, SIGINT or SIGTERM, alone or as a group, with the gateways killed, paused or without a quorum for 49 s, or with a full queue. The payload got a FIN only after a whole input.
  No `proxy` exited in an outage. With a full queue it dropped unsaved input, exited 3 and ended its stream `truncated`, as the manual says.
- rsync, sftp, scp and a multiplexed ssh finished across an outage. After signals, with and without one, no process and no open stream was left.
- Of four `connect`s that started together with one profile, one ran, in five of five rounds.
- The changed tests are as strict, and the three limits are true and unavoidable. An SSH session does get a FIN after a signal that kills ssh, as it does over plain TCP.
