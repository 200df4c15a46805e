# files5-2: parts come down again and again while a store refuses writes (open)

- **Found by:** a model tester, with a quota of MinIO, in the fix of [files4-4](0.4-files4-4.md).
- **Symptom:** The bucket had two parts of a file of 130 MiB when its quota was reached, and `receive --remove --follow` ran. In 150 s, 718 MiB came down, and the laptop kept 45 parts. Without `receive`, 88 MiB came down. The file was stored once the quota was removed.
- **Cause:** The listing works, so each part that the client takes is missing. Its repeat fills the inbox, and the client takes that too.
- **Test:** `TestPartThatAClientHasTakenIsNotRequestedWhileTheStoreRefusesWrites`, an expected failure.
- **What to try:** No fix has been tried. Request such parts only after a write of a part has succeeded, or have the client leave a part that it already has.
  A small probe would pass a nearly full quota, and `forwarder.failedAt` would only slow the loop. The fix of files4-4 stays, because without it the file was never stored.
