# links-8: a full disk connects an upload for which no command waits

- **Found by:** a model tester, in the fixes of core2-5 and core2-7.
- **Symptom:** With 700 KiB free on board, the first of two uploads with the same dependency was connected. Its server could then time out.
- **Cause:** Any later stream with that dependency ended the delay, even one that the full disk delayed too.
- **Fix:** Only a stream that could otherwise be offered ends it.
- **Test:** `TestUploadOnAFullDiskIsNotOfferedForAnotherUploadWithItsDependency`.
