# old-18: a history batch that is damaged on every replica loses its events and keys

Status: open. No fix is possible.

**Found by** a model tester of the known bugs.

**Symptom.** With one batch damaged on all three gateways, and all three indexes deleted, its 300 events are gone, and an unknown key gets `key_unverifiable`.

**Why.** Six copies are then lost, and nothing else holds those bytes. A gateway cannot tell a new key from one of that batch, so accepting it could run a command twice. The sender can say `is_key_new`. One intact batch or index avoids the loss, and the background read repairs a damaged copy before the next is likely to fail.

A filter of each batch's keys in the snapshot would admit most new keys, but is only a further copy, and one in memory: it grows with 30 days of history, which the batches exist to keep out of memory. It was not tried.
