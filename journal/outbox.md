# When an outbox file is finished, and how it travels

## Problem

The agent sent a file that was unchanged in two scans one second apart, and then deleted it. A writer that wrote 1 MiB, paused for 3 s and wrote
3 MiB more lost those 3 MiB to an unlinked inode. Hidden files were skipped at every depth, which broke Zarr arrays. Each file took a stream, so
5,000 files of 4 KiB came down at 8 Mbit/s, and a reboot repeated a large file from its start.

## Finished

| Signal | Covers | Misses |
|---|---|---|
| A longer quiet time | Short pauses, and programs that reopen the file | Any longer pause |
| A read lease, which Linux refuses while the file is open for writing | A pause of any length | Programs that reopen; files of another user without `CAP_LEASE` |
| inotify, or a scan of `/proc` (neither built) | | Closes before the agent started; other users' and containers' processes |

The agent uses the first two, and repeats the lease test after it has renamed the file for removal. Where the lease is unavailable it still sends, but
removes only after an hour, since sending early loses nothing. Nested hidden files get the same delay: the earlier manual told writers to use a
dot name anywhere, and their rename must still succeed. On a running cluster, a 15 s pause with an open descriptor and a 3 s pause between two appends each gave one file of 4 MiB.

## Batches and parts

Files of up to 256 KiB share a stream. On a 50 Mbit/s link, the 5,000 files take 3.8 s from the first stream to the last removal (86 % of the link),
and 3.6 and 3.7 s as a `pull` (91 and 89 %).

The first batch format could lose files. The ground discards a batch with a corrupt entry, but the inbox's FIN only says that the bytes are saved, so the agent would have
deleted the other files. The agent now verifies each entry as it writes it. For the same reason it withholds the last byte of a part whose file has changed.

A file above 16 MiB is one stream for each part, and the agent records the confirmed ones. With the whole cluster restarted after 89 of 160 MiB,
it repeated 80 MiB instead of 160. Those parts were already in the spacecraft's custody, so the link carried them twice. Avoiding that needs a question to the
ground after each reboot, and a record there of files that have already been collected; it is not built.

## A writer that the agent cannot see (old-15)

Without a lease, a writer that kept its file open and paused for over an hour wrote to an unlinked inode. The agent now moves such a file to `.passvpn/sent`,
and returns it to the outbox if its size or time changes. `TestLinuxUndetectedWriterLosesNoByte` fails without that.

Two limits remain.

- **Space.** Only removing the last name shows whether a process still has the inode, and that cannot be undone. So an agent without a lease either keeps every file for ever, or takes that risk.
  It keeps 4 GiB, and at most as much as it leaves free, and logs each removal. A loss now needs a missing `CAP_LEASE`, a pause of over an hour, and that much later traffic within the pause.
  Punching holes would keep the inode without its blocks, but needs write permission, which an agent that is not the owner usually lacks.
- **A writer that closes and reopens.** In between, its file equals a finished one, and any longer delay fails for a longer pause. Its next append creates a new file, which is sent too.
  The logger of the bug's script gave three files with all three lines. Joining them on the ground would corrupt the files of a payload that reuses a name.
  Two pieces with the same bytes are stored once, as the repeat of a file after a reboot must be.

## A stream in another format (growth-7)

One line that a payload sent to the inbox address failed every later `receive`. The payload had got its FIN, so discarding it would lose confirmed bytes. It is now stored unchanged, as `stream-ID.raw`, and finished like a file.
So are a batch with a bad entry, and parts that join to a wrong digest. `TestLostConnectionIsNoFormatError` cuts the connection at every offset, since a lost connection must not count as a bad stream.

`TestCorruptContentIsNeverStored` and `TestBatchFileCountIsLimited` expected the lasting error. They now expect the raw file, and still no file under the corrupt name.
`TestPartsWaitAlthoughOtherStreamsFinishOrFail` gets its failure from the destination instead.

## Second reading

By a model that wrote none of this code. A writer made 476 files under 120 names, of 10 bytes to 20 MiB, some with pauses, during 17 kills of `receive --remove` and 14 of the agent, the spacecraft or a gateway. Each arrived whole, and nothing else did.

Both limits are accepted. The removal from `.passvpn/sent` loses only bytes that are written later, which no gateway has saved; it is logged with its remedy, and the alternative is a full disk.
A writer that reopens its file cannot be told from one that reuses the name. The three changed inbox tests are as strict: no corrupt file is stored under its own name.
