# `status` omitted the problems of a gateway whose report was late

Found by a model tester.

- **Symptom.** `status` listed no problem during a rebuild over a congested link.
- **Cause.** A report that took over 0.5 s was left out, and nothing said so.
- **Fix.** A live gateway gets 2 s, and a missing report is a warning. The placement keeps a gateway's last known disk state. An empty replica is `rebuilding` from its start.
- **Test.** `TestRemediesFollowTheRegistryAndThePeersVersion`.
- **Cost.** `status` and `routes` can take 2 s instead of 0.5 s while a live gateway is slow.
