# admin-3: a repeated WireGuard rotation hid that it made no key

**Found by** a model tester of the operator's tools. All steps exited 0, and the key was the same.

**Cause.** Step 1 keeps the key of an unfinished rotation, and did not say so.

**Fix.** It says so, and fails once every gateway runs with that key.

**Test.** `TestWireGuardKeyRotationKeepsConnectionsOpen`.

**Cost.** Such a repeat exits 1.
