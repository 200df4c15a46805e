# link-16: a later stream makes a `--no-staging` stream `active` in a gap

Found by a model tester of the link. Cancelling an empty one gave `unconfirmed`.

**Cause.** Staging a stream releases its predecessors, with limit 0 if they may not be staged.

**Fix.** Such a release sets `IsOnlyOrdered`. The stream stays `queued`, and an empty one needs a release of its own before its opening is sealed.

**Test.** `TestUnstagedPredecessorStaysQueued`.

**Cost.** A new stored field.
