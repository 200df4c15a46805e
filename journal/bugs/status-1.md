# status-1: `status` does not show a spacecraft's full disk

Status: open. No fix was attempted.

Found by a model tester of overload.

- **Symptom.** A command waits through a pass, and `status` names no problem. Delivery resumes once the disk has space.
- **Cause.** The link carries no report on the spacecraft's disk. A fix needs a new chunk that the spacecraft sends without a commit, and its upgrade.
