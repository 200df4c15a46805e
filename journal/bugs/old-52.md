# old-52: `connect`'s check of local users has not run on macOS or real Windows

Status: open. Neither system is available, so nothing was changed or run.

**Found by** a model tester, from the journal.

**What remains.** Under Wine, two SIDs were never compared, and the owner's write-and-exit through a forward was refused 20 times of 20. [local-users.md](../local-users.md#macos-and-windows) names a possible fix, which needs real Windows to test.
