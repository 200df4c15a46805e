# A command ran again on a restored disk and counter

Found by a model tester.

- **Symptom.** With both restored and the process restarted in a gap, the payload got the command twice.
- **Cause.** The counter was the only evidence of a rollback.
- **Fix.** The [witness](../local-witness.md) has the counter's lineage and index. A counter that is behind it counts as lost. A reboot on such an image remains undecidable.
- **Test.** `TestCounterThatIsRolledBackWithTheDiskStartsANewLineage`.
- **Cost.** A file in `/dev/shm`.
