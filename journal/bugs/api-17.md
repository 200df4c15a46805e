# api-17: repeated changes reported a wrong result

Found by a model tester of the API. For bulk retries, see leads-3.

**Repeated removals** gave 404, because the record was looked up before the request ID. `makeRepeatable` now returns the first result, for one more commit on each keyed 404. Test: `TestRepeatedKeyedRemovalReturnsItsFirstResult`.

**Cost.** That commit. Its time was not measured.
