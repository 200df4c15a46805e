# single-1: a pull of one file waits for the next pass although its kept reply is complete

Fixed since, by [the redesign of pulls](../pulls.md). The rest describes 0.3.

Open. It is [kept-1](kept-1.md) for one file, and a model tester of kept replies showed it on real processes.

**Symptom.** A pull of a 12 MB file fails on a full disk, and keeps its complete reply. The payload rewrites the file.
A repeat fails too, and LOS leaves its reply incomplete. With free space, a repeat in the gap stores nothing and waits for the next pass.
b2624549 stores the kept reply and exits 0, as does a control without the first repeat.

**Cause.** Nothing reads a file's kept reply until the newer one ends.

**Fix.** None was attempted for a file. That for a directory was undone.

**Test.** The expected failure `test/knownbugs/files/kept_file_waits_for_pass.py` showed it in 2 of 2 runs.

**Cost.** None, since no code changed.
