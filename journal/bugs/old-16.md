# A damaged record on board lost every later write

Found by the simulator.

- **Symptom.** Acknowledged downlink bytes after a damaged record were gone.
- **Cause.** A command cannot be replayed without all earlier ones, so the log was cut at the damage.
- **Fix.** Skipping the record would apply later commands to a wrong state. A spacecraft instead writes each record's header and metadata to a second file. Damage to one file loses only the payloads in it, and their streams fail. Damage to both files at the same record still cuts the log. A first version removed a mirror that it could not rewrite on a full disk, and the next start cut the log; simulator seed 1000000071494 showed that. For a single gateway, see storage-14.
- **Tests.** `TestDamageToOneFileOfAMirroredLogLosesNoRecord`, `TestDamagedMirrorIsKeptOnAFullDisk`.
- **Cost.** A second fsync for each batch on board, whose time was not measured, and new `*.mirror` files.
