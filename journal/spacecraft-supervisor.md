# The spacecraft's supervisor

## Problem

A model tester stranded a spacecraft of 0.4 in five ways, each with one fault. [The design](spacecraft-updates.md) had trusted three things:
that the files of the launch work, that a changed file was changed on purpose, and that its own directory can be opened.

The options below were rejected by argument; only the last of each table was built.

## Who watches the first version

| Option | Objection |
|---|---|
| Carry the traffic in the first process, and become the supervisor after an error | A crash needs a marker file and a hang a watchdog, so there would be three mechanisms. The one that runs on every new spacecraft would be the least tested |
| **Always supervise** | A second process on each spacecraft. A signal or a tracer that is aimed at the node's process ID misses the traffic, so the launcher now stops and kills children too |

## Damage or installation?

The first idea was a trial for each changed file. It does not help: a configuration with a flipped space passes, and still drops the payloads that updates have added,
and one with a flipped authority key passes and then refuses every update.

| Option | Objection |
|---|---|
| After an update, ignore the installed files | An installation by hand would silently do nothing |
| A checksum in `config.json` | Operators edit that file |
| The modification time | Reproducible images give all files the same one |
| **A stamp that a write changes and the disk's damage does not, and a stored copy of the configuration** | A stray write looks like an installation |

For the executable, the stamp is the length and the first page, so a stray write elsewhere is damage too. It also saves the hash of the whole file at each start.
A stray write to the configuration is covered twice: one changed byte in a file that is not in use is ignored, and what an installation replaces remains a fallback.
A test that damaged the file within a second of the first contact found that no heartbeat had yet recorded a slot to return to. The replaced configuration now serves until the first contact.

## Silence and configurations

0.4 never undid a configuration for silence, because a spacecraft that only lacked passes would have returned without its newer payloads.
Trying earlier configurations in rescue mode would avoid that, but gives 2 hours in 26, and takes the keys of the broken one for the next update.
So the fallback is a merge: the earlier link settings, with the current payloads, limits and data paths. Most updates change only those, and then cause no restart at all.

## What it cannot cover

The installed executable's own code has no second copy.
A spacecraft that was launched with 0.4 keeps 0.4's supervisor, because no update replaces it.
