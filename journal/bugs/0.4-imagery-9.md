# imagery-9: a disk without inodes was never freed

Found by a model tester.

**Symptom.** 2,030 thumbnails came down, and none was deleted. `file delete` failed too.

**Cause.** A removal creates a directory, and a deletion a record, but the reserve held only blocks.

**Fix.** The reserve also holds 16 empty files. A failed removal is logged once as a warning.

**Test.** `TestLinuxDiskWithoutInodesCanBeFreed`.
