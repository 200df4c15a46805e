# files-27: an unreadable outbox file flooded the inbox

Found by a model tester of file transfers.

**Symptom.** The agent opened an empty inbox stream every 5 s.

**Cause.** It connected before it opened any file of a batch.

**Fix.** A file that cannot be opened joins no batch.

**Test.** `TestUnreadableFileOpensNoStream`.

**Cost.** None.
