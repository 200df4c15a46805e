# console-6: `safe-to-stop` and `status` missed a replica that cannot create its next segment

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With no free inode on gateway-2, `safe-to-stop gateway-1` exited 0. After that stop, 2 of 3 sends of 30 MiB hung.
- **Cause:** The state of a disk followed only its free bytes.
- **Fix:** A node's free space is at most one segment for each free inode, so every threshold and reserve covers inodes too. Clients still read bytes alone.
  A file system without inodes may report 0 free ones. So a total of 0 means no limit, and a free count of 0 is believed only if creating a file fails with ENOSPC.
- **Test:** `TestDiskStateFollowsFreeInodes`, `TestInodeCountOfZeroIsIgnoredIfAFileCanBeCreated` (with a stub; no such file system was tried).
  With separate processes on a tmpfs, `safe-to-stop` names gateway-2 as unable to write.
- **Cost:** A second `statfs` for each sample. A node with 8 or fewer free inodes refuses traffic that its open segment could still take.

## Without a free file descriptor

- **Symptom:** The same, in 2 of 2 runs, with gateway-2's limit of open files lowered to 3.
- **Fix:** A gateway opens the null device for each report. If it lacks a descriptor, `safe-to-stop` counts it as unable to write, and `status` shows `disk_stalled`.
  Placement and admission ignore this, so that a burst of connections moves no replica and refuses nothing.
- **Test:** `TestGatewayWithoutAFreeDescriptorIsLagging`. With separate processes, `safe-to-stop` names gateway-2.
