# Files that have left the outbox, and cannot be deleted yet

## Problem

Two bugs deleted a file on missing information. In [outbox2-4](bugs/0.4-outbox2-4.md), the ground's answer was from a past pass, and a restore had followed it. In [limit-10](bugs/0.4-limit-10.md), the agent could not tell whether a writer had the file open.

**Invariant.** A file is unlinked only when it has no writer, and the ground has it now or its consumer has taken it. Until both are known, it waits in `.passvpn/sent`, so the outbox still empties. Only a lack of space ends that wait early, and a loss by it is reported.

## An answer from a past pass

"The inbox has it" ends with a restore. "The bucket or `receive --remove` has it" stays true, so the answer now says which it is. The second deletes the file at any age. The first only moves it, and the agent repeats the query in each gap.

| Option | Why not |
|---|---|
| Delete after two answers that agree | The restore can follow the second |
| Leave the file in the outbox until the consumer has it | `receive` without `--remove` takes nothing, so the disk would fill |
| Resend the kept files whenever the ground's generation changes | A second mechanism beside the query, which misses an expiry or a cancellation |
| Put the inbox in backups | A backup is older than the last pass too |

### What no design can do

Take a payload that is never on in a pass, and a file that only the inbox has. In one run the gateways are restored after the last pass, and in another they are not. Nothing on board differs between the two until the next pass.
So any rule that ever deletes such a file in the second run loses it in the first, and a rule that never does fills a finite disk. A copy on the spacecraft only moves the problem.

The agent therefore deletes the oldest copies once they take more space than is free. A payload that had been on in the pass would have deleted the same files then, and the restore would have lost them too.

A model tester, who did not write this, agrees only in part:

- It proves that no rule both frees the disk and survives a restore that nothing on board knows of. Never deleting is possible. Deleting is right here, because the gateways did save the file, while a full disk loses new data in plain use.
- It did not cover a restore that the spacecraft [does know of](bugs/0.4-files3-2.md), a limit of 16,384 files, or an outbox on its own file system. Those [are fixed](bugs/0.4-outbox2-4.md).

A second model reader agrees with the rest, after trying the one way around the argument: send the file to the spacecraft again before each eviction, because the spacecraft deletes only on a live answer.
That bounds both disks, but a payload that is short of space would send every file twice, and so halve the downlink for new imagery. The second copy then lies in the same inbox, and the next restore loses it. The window of loss only moves by one pass.

### The loss is explicit

The loss was silent, and need not be. Before an eviction, the agent records the files' names with their streams. The next query carries that record, and the ground publishes `file_lost` for each name before it answers "missing".

| Option | Why not |
|---|---|
| Report the names in the outbox report, after the answer | A payload that is off in passes never sees a report confirmed, so it would repeat them at each start. It also takes a second pass |
| An event for each eviction | Nearly all are harmless, and would hide the others |
| Keep an empty file in place of each evicted one | Three inodes for each file, and an answer to a query from before the eviction could clear it |

One answer ends the record, because it shows that the ground had the file after the deletion. A later restore is the ordinary loss of an inbox.

### Cost

Up to half of the payload's free space, and up to 32 more queries in each gap. A kept file that expires from the inbox, or is cancelled there, comes down again. Each query renews the parts of a kept large file.

## Writers

Without a lease, Linux tells an unprivileged process nothing about another user's descriptors.

| Option | Result |
|---|---|
| Evict the oldest above 4 GiB | Release 0.4. It silently loses the later writes |
| Wait for a reboot | Tried. No process opens a file in `.passvpn/sent`, so one from an earlier boot has no writer. As the only rule, it filled the disk in plain use, which loses new imagery |
| Unlink, and wait for `IN_DELETE_SELF` | A descriptor that could rescue the content also prevents that event. A watch without one does show a later write |
| Punch out the bytes that were sent | It needs write permission, and the next version would have zeros |
| Test a second hard link | `protected_hardlinks` refuses the link without write permission |
| Read `/proc/PID/fd` or `maps` | Both need permission to trace the process, and give `EACCES` for another user's |
| Keep a descriptor until the size is stable | It keeps the space too, and the size has been stable for an hour already |
| Copy the file, unlink it, and keep the copy if its watch survives | That shows the writer, but the later bytes are in an inode that can no longer be opened |
| Provoke `ETXTBSY` | It needs execute permission |
| Count inotify's opens and closes | It misses files that were opened elsewhere, before the agent started, or in a directory of the last millisecond, and it merges equal events. So it cannot permit every removal, but it can forbid one |

Take a read-only file of another user that was moved into the outbox. In one run its writer has closed it, and in another that writer is idle. Nothing that the agent may call differs between the two before the unlink.
So no rule both bounds the disk and keeps every later write. The choice combines what is known:

1. A file that inotify has shown open stays in the outbox, also across a restart of the agent. A count that [may lack a close](bugs/0.4-files4-3.md) shows nothing.
2. Files that it has shown closed are evicted first, so in a mixed load the others stay until the reboot.
3. The others are evicted only once they alone take more space than is free. Each gets a watch first. The kernel ends that with the unlink unless a process has the file open, which becomes a `file_lost` event.

Step 3 prefers a rare and reported loss to a certain one: a camera that moves its finished images into the outbox would otherwise fill the disk.
The likeliest agent without `CAP_LEASE` is root in a container. That has `CAP_SETUID`, so it takes the lease with the owner's file system user ID, and needs none of this. Root of a user namespace [does need it](bugs/0.4-outbox4-4.md).

A model tester who did not write this agrees with the argument and the trade, after trying the lease, the link, `/proc` and the watch as an unprivileged user.
The event first waited for a write, so a restart of the agent made the loss silent. It is now recorded at the unlink, while root can still copy the file from the writer's `/proc/PID/fd`. The price is an event for a file that only a reader holds, or whose writer writes no more.

## Found on the way

The check removed a directory that it had found empty, while another goroutine could move a file into it. One mutex now covers both.
