# files4-3: without `CAP_LEASE`, a closed file could stay in the outbox until a reboot

- **Found by:** a model tester, in the second fix of [limit-10](0.4-limit-10.md).
- **Symptom:** A writer exited with two descriptors on its file. The agent took 12 of 20 such files for open, so it would never have deleted them.
- **Cause:** inotify merges two equal unread events, so the count of descriptors stayed at 1.
- **Fix:** An open file gets a watch of its own. Its events alternate with the directory's, so none merge. If a close precedes that watch and leaves a count, the file's writers are unknown, unless a write follows.
  Distrusting every such count was rejected: it would not protect an idle writer whose file a second writer has closed.
- **Test:** `TestLinuxFileWhoseDescriptorsCloseTogetherLeavesTheOutbox`.
- **Cost:** One watch for each open file. An idle writer falls under limit-10 if a second writer closes its file before the agent has read the first one's open.
