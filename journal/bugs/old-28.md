# old-28: delivery estimates named too early a pass

Status: open. `push --dry-run` is fixed. No estimate can include traffic that is saved after it.

**Found by** a model tester of the known bugs. Beside another customer's expedited backlog, `push --dry-run` named the pass before the true one.

**Cause.** It subtracted the file from the passes' free volume, which counts another customer's backlog only up to the size of the caller's. That excluded the file itself.

**Fix.** The client names the push's length and priority, and the gateway subtracts what admission's model of the scheduler sends before its end.

**Test.** `TestPushSharesTheLinkWithAnotherCustomersBacklog` (httpapi).

**Cost.** Two query parameters, which the client omits for an older gateway. A customer can now learn the size of the others' backlog without queuing an upload of its own.

**What remains, and why.** Two histories are equal until `send` prints its estimate. In one, another customer then saves traffic, or the radio loses frames, and the stream slips to the next pass.
The estimate is the same in both, so it is wrong in one. A slip gives a `delayed` event, and `stream show` has the current estimate.
