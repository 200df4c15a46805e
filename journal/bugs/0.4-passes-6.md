# passes-6: a recorder's handover makes the next cut-off pass repeat

- **Found by:** a model tester, on release 0.4.
- **Symptom:** After a recorded file was handed over, the next pass without a backhaul carried 6 % of its volume.
- **Cause:** The opening of a data segment caused a `SaveReports`, and each of those marked all passes as heard.
- **Fix:** A command with only partial reports says so, and leaves the passes alone.
- **Test:** `TestRecordedSegmentLeavesAPassUnheard`.
- **Cost:** A new field in that command.
