# partial-2: the newer of two queued versions fails on a short disk

Found by a model tester of interrupted file transfers. It is a remainder of [resumed-2](resumed-2.md), and is open.

**Symptom.** A file of 10 MiB was installed on a disk of 27 MiB, and two further versions were pushed in one gap. The older was installed, and the newer ended `failed` with ENOSPC.
Its first `job retry` ended `interrupted`. Both are installed if the second is pushed after the installation of the first.
On 733a6d77 both failed, but the first retry installed the newer (1 run).

**Cause.** Both deltas have the same base, so the second needs space for that base, the installed version and its own result.

**Fix.** None was attempted. From reading, the whole file would not fit either: its body, its result and the installed version are also three copies.
Removing the installed version first loses it if the agent is then killed. Skipping the older push omits its `--then` command, and leaves neither version if the newer fails.

**Test.** `test/knownbugs/queued_versions_fill_disk.py`, an expected failure. Its `--control` passes.
