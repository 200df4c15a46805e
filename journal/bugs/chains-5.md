# chains-5: admission counts bytes that an uplink-only pass has carried

Status: open. No fix was attempted.

Found by a model tester of dependencies.

**Symptom.** After such a pass had delivered 1.6 MB, a piped upload of 600 kB was refused at 16,512 bytes, although the next pass had the volume.

**Cause** (from reading). `countFreeVolume` counts bytes as pending until a downlink reports them. Subtracting them would admit too much if the pass had lost them.

**Test.** `test/knownbugs/passes/carried_bytes_refuse_upload.py` is an expected failure.

**Cost.** None, since no code changed.
