# transfer-9: a deliberate second push with a command joins the finished job

Status: open. No fix was tried.

Found by a model tester of file transfers.

**Cause.** `job list` does not clear the record of an unreported job; `job show` does.
