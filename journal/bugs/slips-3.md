# slips-3: a saved FIN has a `refused` event (open)

- **Found by:** a model tester of a FIN's deadline.
- **Symptom:** An empty final upload, with no pass within the stream's lifetime, succeeds, and the payload gets the FIN. The events are `refused` (`contact_volume`) and `delivered`, also with 73b1aa6.
- **Cause:** Not traced.
- **Fix:** None was tried.
- **Test:** `passes/saved_fin_is_reported_refused.py`, an expected failure.
- **Not a bug:** A FIN arrived 16 s after it was saved, with a lifetime of 8 s. Lifetimes apply to bytes and to the connection's opening; see [edge-16](edge-16.md).
