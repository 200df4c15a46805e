# transfer-5: a pull can need twice the space of its file

Status: open. No fix was tried.

Found by a model tester of file transfers.

**Cause.** The reply spool is given up only if its own write fails.
