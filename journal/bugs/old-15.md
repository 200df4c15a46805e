# old-15: the outbox can delete a file that its writer reopens

Now a limit: see [the outbox](../outbox.md#a-writer-that-the-agent-cannot-see-old-15). The rest describes 0.3.

Status: open. No rule in the agent can fix it without breaking the outbox for other programs.

Found by a model review, and reproduced by a model tester of the known bugs.

**Symptom.** A logger that opens, appends and closes every 15 s had its file received as three files. No byte was lost.

**Why it remains.** Until the writer reopens it, such a file is identical to a finished one: closed, and unchanged for the settle time. The agent must send
and delete a finished file, or the payload's disk fills. Any longer delay fails for a writer with a longer pause. Joining the pieces on the ground would corrupt the files of a
payload that reuses a name. Only the writer knows, and it can say so: keep the file open, write under a dot name and rename, or set `outbox_settle_s`.

**Without a lease** (another user's file, and no `CAP_LEASE`), a writer that keeps the file open and pauses for over an hour writes into an unlinked inode, and loses those bytes.
Such an agent cannot read that user's descriptors in `/proc` either, and inotify misses a file that was opened before the agent started. This case was reasoned, not run.
