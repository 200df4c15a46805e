# storage-14: one damaged payload or record blocked a single gateway

**Found by** a model tester of storage.

**Symptom.** A damaged command stayed `active`, and so did the three intact ones behind it. A damaged history batch blocked keyed opens. A damaged log record stopped the gateway's start.

**Cause.** Only a spacecraft failed a stream that it could not read, and only a spacecraft mirrored its records' metadata. The history batch was already fixed, when a gateway without peers began to report `ErrPayloadLost`.

**Fix.** Once a payload has been unreadable on every replica for 5 s, `LosePayload` ends the direction that needs it, with the reason `data_lost`. A single gateway keeps mirrors too. It refuses to start only if a record and its mirror are both damaged.

**Test.** `TestLostPayloadEndsItsDirectionOnTheGround`, `TestDamageToOneFileOfAMirroredLogLosesNoRecord`, `TestLogWithPeersRemovesItsMirrors`.

**Cost.** A new custody command. A second fsync for each batch on a single gateway, whose time was not measured.
