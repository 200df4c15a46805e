# Rescue mode for a disk that takes no writes

## Problem

An update passes through the custody on the data disk. While that disk was stalled or full, [no update arrived](bugs/0.4-updates-3.md), and the slot's heartbeats kept the supervisor from starting rescue mode.

## Options

| Option | Objection |
|---|---|
| End the heartbeats, or exit | A process with a thread in uninterruptible sleep cannot exit, and 0.4's supervisor waits for it. Each supervisor would also count the exits against the version, and fall back to an earlier one |
| Keep the operator's streams in memory at all times | Only a request that has passed through custody proves that a new version's custody works. A restart would also lose what an uplink-only pass has brought |
| Enter rescue mode only once an update waits | Built first, and failed on a full disk: the answer to the ground's report on the previous attempt needs a commit, so the next attempt was never sent |
| **The slot's own process changes to rescue mode, and later replaces itself by `execve`** | Chosen. It also works under 0.4's supervisor |

A disk that customers have filled still commits from the log's reserve, and keeps its downlink. Only a commit that has waited for space for 30 s ends the slot, and by then nothing can free the disk from within.

The slot restarts only when no operation of the abandoned run is in progress, because `execve` waits for every thread, and the spacecraft would have no link meanwhile.

A process that is stalled in its start keeps the lock of `data_dir`. So [a trial takes no lock](bugs/0.4-guards3-2.md) and [writes nothing](bugs/0.4-guards3-3.md), and a slot that finds the lock taken enters rescue mode. One that is killed during a stall [also keeps its devices](bugs/0.4-guards4-2.md).

## What it cannot cover

- The slots need a disk that works. On the data disk's device, they fail with it.
- A switch ends the slot's process. Under 0.4's supervisor, the trial then waits until the stalled operation returns. A later supervisor abandons that process after 10 s.
