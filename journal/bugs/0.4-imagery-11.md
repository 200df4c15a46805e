# imagery-11: `receive` stored nothing above 50,000 streams

Found by a model tester.

**Symptom.** With 50,400 files from three spacecraft, `receive --remove` exited 1.

**Cause.** It listed one page, and failed if that was truncated.

**Fix.** It then lists each payload, whose streams fit a page.

**Test.** `TestInboxAboveOnePageIsListedWhole`.
