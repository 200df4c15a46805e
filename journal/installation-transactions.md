# Installation as a transaction

## The problem

Model testers showed a directory push that ended `failed` with 21 to 32 of 40 files replaced, a push that ended `failed` with its file in place, and pushes that overwrote later ones through a symbolic link.
The agent found conflicts while it renamed, kept a snapshot only for a check, and kept versions by the name in the request although a rename follows links.

## The design

Every push, of a file, a directory or an image, has the same steps.

1. **Plan.** Resolve each path, compare the versions of both names and of each link on the way, and find conflicts. Write the new files to the agent's state.
2. **Snapshot.** Pin what the plan replaces, and the agent's records.
3. **Apply** by renames, and run the check.
4. **Commit** by removing the snapshot. Until then an error, a failed check or a restart restores it.

The snapshot has the format of 0.4, so either release rolls back the other's. The seeded model test fails each step with an I/O error or a crash.

## Options

Of the rejected ones, only the move and the last were built.

| Question | Rejected | Chosen |
|---|---|---|
| A failure halfway | A check of conflicts alone: a full disk still leaves a mix | Staging and a snapshot. A directory needs space for all its changed files at once, and each push has several more fsyncs. A directory's files no longer sync their ancestors one by one |
| A file that the agent may not link | A copy loses its owner, and needs space and read permission. Moving it to the snapshot leaves its name absent between two renames ([pushes-2](bugs/0.4-pushes-2.md)) | `RENAME_EXCHANGE`, with a second link to the new file that tells the sides apart after a crash. The move remains where a file system lacks either |
| A file or link over a directory | Replacing the directory could delete the payload's data | Refuse the push before any change |
| Empty directories | An entry in the batch: an agent of 0.4 would create a file | A second batch after the end marker, which 0.4 does not read |
| A restored copy of a snapshot | Running the check again breaks its deadline, and a rollback could undo later pushes. A ctime changes with `chown -R`, so a real crash could pass for a copy | The birth time of the snapshot's directory. A copy is dropped. Without birth times, it is rolled back as before |
| Versions that were lost with the state | Extended attributes are missing on many file systems. Holding a job only if its path exists saves a round trip after a first start, but lets an earlier push recreate what a later job has deleted | Hold every job that is older than the state, until the gateways have compared it with the later jobs. That costs a round trip, possibly a gap |
