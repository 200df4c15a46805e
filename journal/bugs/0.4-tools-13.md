# tools-13: a retry failed once its dependency's history had expired

- **Found by:** a model tester.
- **Symptom:** `dependency_not_delivered`, although the dependency was `installed`.
- **Cause:** The dependency's job was found only through its stream.
- **Fix:** A transfer records a satisfied dependency when it ends, and a job is also found by the number of its last stream.
- **Test:** `TestRetryOutlastsTheHistoryOfItsDependency`.
