# files-26: outbox names that are not UTF-8 were never sent

Found by a model tester of file transfers.

**Symptom.** A Latin-1 file or directory name stayed in the outbox.

**Cause.** Messages and `os.Root.FS` require UTF-8.

**Fix.** The agent walks raw names, and percent-encodes invalid bytes in the outbox, directory pulls and listings.

**Test.** `TestNameThatIsNotUTF8IsEncoded`.

**Cost.** Such a file still cannot be named in a `pull` or `file delete` of its own.
