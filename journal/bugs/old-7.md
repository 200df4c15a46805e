# old-7: slow writers fill the extent index

Status: open. A customer with about 630,000 unmergeable writes still has its own normal and bulk streams refused. Merging further would deliver bytes after their deadline, so a fix needs a deadline for each write outside memory, which is a new format.

**Found by** a model that read the journal and the code. 8,000 connections that each write one byte a second, with a lifetime of 5 minutes, got an expedited command refused with `queue_full` in a nearly empty queue.

**Cause.** Runs that were skipped at a change of leader or on a full disk were never merged. Writes that are over 1 % of their lifetime apart are not merged at all, because that would move their deadlines.

**Fix.** A new leader schedules the unmerged runs, and a merge waits for disk space. A full index admits a customer's first 16 KiB of expedited traffic. Other customers keep their share (stress-7).

**Test.** `TestSkippedRunsAreMergedLater`, `TestFullIndexAdmitsAnExpeditedCommand` (shard).

**Cost.** A new leader reads the extents of the streams that have small ones.
