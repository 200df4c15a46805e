# Consensus: many groups of etcd's Raft

Written after the fact, from the code and the commits. Only the chosen design was built; the other rows are reasoning.

## Problem

A TCP ACK means that the byte survives the loss of a gateway. Only one gateway may send to a spacecraft at a time, and its successor
must know what may have been sent. That takes a replicated log with fenced leaders, whose capacity grows with the number of gateways.

## Options

| Option | Assessment |
|---|---|
| An external database or broker | A second system to operate, which neither the simulator nor a spacecraft could run |
| A library that owns goroutines and timers, such as hashicorp/raft or Dragonboat | Less code here, but a seed could not replay a run |
| Our own protocol | Elections and membership changes are where a widely used implementation is worth most |
| etcd's `RawNode` (chosen, `f5a74d1`) | It has no clock, disk or socket, so it runs on the [event loop](event-loop.md). The price is about 3,100 lines in `replication`, and the log |

| Groups | Assessment |
|---|---|
| One | Every byte would pass through one leader and the same three disks |
| One for each spacecraft | The finest balance, but 3,000 groups would send heartbeats, mostly for spacecraft without a pass |
| Shards of about 12 spacecraft, and a control group (chosen) | All groups share one log, its fsyncs, and the envelopes to each peer |

## Measurements

`BenchmarkCommit`, one replica with fsync, entries of 100 bytes, three runs at a load of about 40 on 32 cores: 1.15, 0.90 and 0.76 ms
for a single commit, and 54,000 to 58,000 commits a second with 256 in flight. Batching gains a factor of about 50, which is why groups share
the log. Going from 12 to 26 shards cost about 2 % more CPU ([placement](placement.md#more-shards)).

## What did not work as the library provides it

| Library | Here |
|---|---|
| It copies each entry | Payloads travel [beside their entries](segment-log.md): 514 to 528 MB/s, against 253 to 276 inside them |
| Its election timeout has an unseeded random source | That timer never runs. Ours was tried at 400 ms, and went back to 500 (`55ff9e9`) after three elections without a fault |
| It assumes that a disk keeps what was synced | A starting replica [asks its peers](replica-recovery.md) before it votes |
| It leaves storing the commit index to the caller | We did not at first. A restart then reverted to a deleted membership, and the group never elected a leader again (`c4a3b1d`) |
| With asynchronous writes, it can replace an entry whose write is pending | Two races in our code, found by [reading its source](library-review.md) (`cb84793`) |
| It knows only one group | Our first flush visited every group and peer, so its cost grew with the cluster (`c665397`) |
