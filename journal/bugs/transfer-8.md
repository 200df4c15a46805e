# transfer-8: hard links and chmod repeat or stop outbox transfers

Status: open. No fix was tried.

Found by a model tester of file transfers.

**Cause.** Any new ctime counts as new content.
