# eighth-1: a checkpoint of an unpublished build does not open

- **Found by:** a model tester of the fix of [replay-1](replay-1.md).
- **Symptom:** After an upgrade from 8f2e54ec, each gateway with a checkpoint exits with `unknown format`.
- **Cause:** That fix replaced the snapshot field `HasRevision2`, and gave revision 2 its earlier effect again.
- **Decision:** No change. Only the builds from 201511dc up to fb463ba0 wrote that field, and none was published; 81ebc0d and both releases lack it. The refusal is the safe answer: those builds logged revision 2 with the effect of revision 3, so a replay of their logs could run a command twice.
