# streams-6: two receive-only contacts kept the next pass from being staged

**Found by** a model tester of streams.

**Symptom.** A pass followed two receive-only contacts within the staging lead. Its backhaul was cut 16 s before AOS, and 0 of 1 MB arrived.

**Cause.** `listContacts` counted contacts without an uplink toward `maxWaitingContacts`, although they get no spool.

**Fix.** Only contacts with an uplink count.

**Test.** `TestPassBehindReceiveOnlyContactsIsStaged`. With separate processes, the whole upload arrives.

**Cost.** None.
