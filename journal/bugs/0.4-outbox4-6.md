# outbox4-6: behind a NAT that changes ports, a payload that is off during passes never empties its outbox

Seen by a model tester. Open.

- **Symptom:** The payload's disk filled. No saved file was lost.
- **Cause, by reading:** Behind such a NAT the agent [repeats its unconfirmed streams after each restart](../../docs/internals/files.md#the-outbox), and it is never on when their confirmations arrive.
- **Attempts:** None. It has no test.
