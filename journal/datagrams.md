# Datagrams at most once

Written after the fact. The first two options are reasoning, and were not built.

## Problem

A UDP packet can be a command, so P4 forbids delivering it twice. A repeated call, a new leader, two stations that hear one frame, and a
spacecraft with an old disk can each make a second copy.

## Options

| Option | Assessment |
|---|---|
| Retransmit until acknowledged, and deduplicate by ID | Loses nothing to fades, but a spacecraft with an old disk forgets the IDs that it has delivered |
| Transmit, then commit the removal | A new leader transmits the datagram again |
| Commit the removal, then seal one frame (chosen) | The replay window drops every other copy. A fade or a crash can lose the datagram, as IP allows |

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| A downlink datagram arrived twice | An old disk lacked its removal, and the new session had a new replay window | A boot expires the datagrams of earlier boots (`b6578f8`) |
| A refused datagram was delivered | A call that was repeated after a change of leader ran admission twice | The first fix (`eca4794`) covered only "saved, then refused", and the symptom returned 2,400 seeds later. Refusals now go through the log (`88672b6`) |
| The same, without a change of leader | A commit that took over 5 s was refused as `no_quorum` | That refusal needs the leader to be gone |
| Delivery on the standard workload was 0.975, against a target of 0.98 | One fade took eleven datagrams that had waited for a pass and shared two frames | The sealed frame is transmitted again after 60 ms, within 0.5 % of the link (`0bcc1ac`). The next run gave 0.999 |
| Datagrams were lost without a fade | They had left the queue just before the end of a pass, session or leadership | Untransmitted ones are queued again (`6c2616b`) |
