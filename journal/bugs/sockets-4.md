# sockets-4: an older directory's command runs last

- **Found by:** a model tester of the clients.
- **Symptom:** Release 2 added a file to release 1, and overtook it by priority. Both were `installed`, and `activate 1` ran after `activate 2`, in 2 of 2 runs.
- **Cause:** From reading: `unpackDirectory` reports `errSuperseded` only if a file's content differs.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `sockets-4`, whose control passes.
- **Cost:** None, since no code changed.
