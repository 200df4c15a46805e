# dashboard-7: a receive-only pass counted as contact

Found by a model tester.

**Symptom.** The list had the usual badge, although `route explain` said "not reachable".

**Cause.** Any route counted.

**Fix.** A route without an uplink has its own badge, and is not counted.

**Test.** `TestReceiveOnlyPassIsNoContact`, in Chromium.
