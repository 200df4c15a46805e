# Spacecraft updates

## Problem

Fixes kept ending with "upgrade the spacecraft", and there was no way to do so in orbit. Adding a payload needed a file on board too.
An update must not strand a spacecraft or its data, although a new release converts that data to a format which the old one cannot read.

In each table, only the last option was built. The others were rejected by argument.

## How the bytes travel

| Option | Objection |
|---|---|
| New messages of the link | A second mechanism for custody, staging, resumption and outcomes |
| A real customer and payload for the operator | It would take a share of every queue, appear in every list, and need a change of each existing registry and configuration |
| The file agent inside the spacecraft, with `--then` | Its command runs at most once and must answer, but the switch ends the process that would answer. It also works on `os.Root`, which has no model of power loss |
| **A built-in payload of a reserved customer** | Every place that lists a spacecraft's customers misses it |

That objection was real. The first test on a full data disk hung for its whole timeout: the reserve for streams with a reader is computed for each listed customer. With that fixed, the update was installed,
and the test hung again, because the receipt had no credit. Besides those, the shards needed only its queue limit and its list of shards, and `job` changed by under 20 lines.

A first plan had a receipt for "stored" and a second request for "switch". The job already asks again after a lost receipt, and marks the target in doubt meanwhile, which is exactly true during a trial. So the switch simply drops the connection.

## Who watches the new version

| Option | Objection |
|---|---|
| systemd's watchdog and restart counters | A local cluster has no systemd, and a flight computer may not |
| A permanent supervisor process | The node's process ID would no longer be the one that carries traffic, so SIGSTOP, memory figures and fault tests would miss it |
| The new version times itself out | A hung one does not. `alarm` survives `execve`, but the Go runtime catches and ignores the signal |
| **The installed executable is the parent only during the trial, and all other steps are `execve`** | It can never be updated, so its state file and command line are fixed |

The step is a flag, not an environment variable: a release without updates then fails with a usage error, instead of starting normally and writing data during its "trial". For a like reason a trial must print a word, since `/bin/true` also exits with 0.

`execve` from another thread than the main one loses the parent death signal. That showed as a spacecraft which outlived a test that had timed out.

## What a trial proves

Running the whole link on an overlay would prove more, but the trial would acknowledge bytes that it then forgets, and the ground would release streams to it.
So it applies the log in memory and only handshakes, and the ground treats that handshake as no boot. A trial fails on a log that seems damaged: a normal start would cut the log there, and a build that misreads the format would pass and then lose data.
For the same reason `data_dir` cannot change, since any build reads an empty directory.

A build whose hop or disk writes are broken passes. Therefore the update is final, and a stage counts as a success, only once the job's next request has crossed the real link.
Until then three starts or 24 hours return the previous slot, if that can still read the data. A build that both converts the data and then fails is not covered; a canary limits it to one spacecraft.

## The key

A new key would have had to be installed by hand on every spacecraft. The link authority's key is already on no node, and its public half is on board, so it signs, under another prefix.
The manifest names the spacecraft's link key, because a restore can reuse an ID. It has no expiry, because the spacecraft takes its time from the gateways, against which the signature is meant to protect.
A rolled-back update is not tried again under its signature, although `job retry` would be convenient: a gateway could otherwise repeat it until it passed.

## Results

The figures are in [Figures of earlier builds](earlier-figures.md#updates). The pause of 1.0 s is a stop, two starts and two handshakes; a rollback, with one of each, takes 0.62 s. The ground ignores hints for 0.5 s after the last segment, which is probably the largest part, and was left alone.
The configuration is sent whole, twice, in 2 kB, so it has no delta. The built-in payload adds about 0.3 MB to an idle spacecraft's 5.5 MB of anonymous memory.

A test cuts the power before each change of the disk, with six seeds. It fails if the directory is not synced, or if the last 64 KiB of a body are trusted after a restart.

## Revised after a model tester's runs

The choice under "Who watches the new version" was wrong. On real processes, a build that passed its trial and then hung was never replaced: the 24-hour timer ran inside that build.
A build that crashed or hung after `installed` was restarted for ever, although the previous one could read the data. In each run, 47 to 55 saved streams were still waiting when it ended.

| Option | Objection |
|---|---|
| More start counts in the state | They cannot tell a crash from a planned power cycle, and see no hang |
| A watchdog process beside the slot, which keeps the process ID | It gets no exit status, and still needs a service manager |
| **The installed executable stays as the parent, from the first update on** | SIGSTOP to the node's process ID no longer pauses an updated spacecraft, and the parent takes 6.8 MB of anonymous memory |

That replaced the step `request-timeout`. With it, the hanging build was rolled back 17 s after the command, at a timeout of 3 s, and the crashing one was replaced 4 s after a restart, with every stream delivered once.
The parent stops its child by closing stdin, because systemd signals every process of a unit, and a second SIGTERM ends a node at once.

A first version went round all fallbacks after each day without contact. A spacecraft that merely had no passes would have reached a configuration without its newer payloads, or spent days on executables that the ground no longer accepts. Silence now only alternates two executables.
A fallback never replaces the current slot in the state, for the same reason.

Three smaller faults had the same runs as their evidence:

- One flipped bit in `state` started the installed files. It now has a copy.
- A configuration with another `link_authority_public_key` passed its trial. The job then reported `failed`, although that configuration ran and refused every update. The setting is now fixed.
- An executable that was installed by hand never ran if `--config` was sent before the restart.

An expiry of signatures was considered again and rejected. It would bind a gateway only if the spacecraft's clock could never step back, and then one wrong time in the future would block all updates.

A build that converts the data and then fails was then an open bug, `update-1`, and no limit. The installed executable could take an update on an empty scratch directory. But to the ground that is a new boot with a lost disk,
which fails the customers' streams, and a day without passes would trigger it too. It needs a handshake after which the ground releases only the operator's streams, and keeps the boot.

## Rescue mode

That closes `update-1`. The invariant: some executable answers the ground, whatever the saved data's format.

| Option | Objection |
|---|---|
| Keep a copy of the data before the conversion | It doubles the disk, and returning to it loses what the new build has confirmed |
| Convert only after `installed` | A build can fail later too, and every release would have to write two formats |
| Carry updates in handshake-level frames | A second transport, without staging, resumption or repair |
| **Run custody in memory, and have the ground hide the customers' traffic** | The payloads cannot send meanwhile, and the boot has one more stored field |

No rule of custody changed. A stream is tied to the boot to which it was released, so a boot that never hears of it cannot fail it. The filter is one wrapper of the link's store.
The flag is committed, since a later leader stages without a handshake. The cost is the one of any restart: segments of the earlier process at a recorder are sent again.
A second handshake with a new process can also attribute unreported uplink bytes to another pass in the reports; they still count once.

The mode is a timed turn, not a state, because a missing device or a full disk looks the same and can end. On kernel TCP and TUN devices, one run each on a loaded machine:

| Build | Job `failed` after | Then |
|---|---|---|
| Converts and crashes | 4 s | A restart, a gap and two bad updates; 148 of 148 streams and datagrams arrived once, and two open connections continued |
| Converts and hangs, timeout 5 s | 21 s | The next update was installed in 1.6 s |
| Converts and crashes | 5 s | A fix of 7 MiB at 500 kbit/s took 134 s, across the mode's first turns; its airtime is at least 117 s |

The first version started the mode only if no slot passed `check`. Two slots that both read the data and both crash would have alternated for ever, so the end of a cycle starts it too.
A request that reaches the mode must not settle a confirmed update as `installed`, and `rolled_back` would be false too, so the outcome is `failed`.

## A second reading of the supervisor

- A start had no heartbeat until it had read the log. A slow disk was therefore a hang, and a passing `check`, which syncs nothing, kept the timeout from doubling. Disk operations in progress now give heartbeats, and a whole cycle doubles the timeout.
  With 12 s added to the first fsyncs of each thread, a start took about 2 minutes and was not killed. A disk that never answers is left to the 24 hours, since a restart would not help.
- The restart after 24 hours also came between uplink-only passes, and a new process cannot use those before a handshake. A spacecraft with a failed transmitter would have lost its commands for good. Such a pass now counts as contact, and a single executable is not restarted.
  What remains is a fair trade: only the ground knows whether a day was silent, and `status` names the fallback.
- SIGSTOP still pauses only the process that gets it. A child that watched its parent's state would let a stopped supervisor stop the traffic, for the sake of fault tests only. Pauses of 70 s, of the parent and of both, caused no restart; 12 SIGKILLs, some with either process stopped, left no child.

A local cluster took 32.5 s to stop with an open SOCKS connection. Its proxy was closed after the gateways, and asked them for 30 s whether a reply was pending. It now closes first, and waits 2 s at most: 3.6 s.

## Not done

- The modem adapter and the payloads' agents are not updated this way.
- A second version uploads its whole 7 MB to the gateways, as a push does.
