# limit-14: a dry run named too early a pass

- **Found by:** a model reviewer of the limits.
- **Symptom:** Its estimate omits most of another customer's backlog.
- **Cause:** Counting that backlog would reveal it.
- **Fix:** The output and the manual call the time the earliest arrival. The estimate is unchanged.
- **Test:** None, because only a label has changed.
