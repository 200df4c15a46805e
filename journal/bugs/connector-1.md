# connector-1: with a new token, a repeated `push --then` ran its command twice

**Found by** a model tester of the file connectors.

**Symptom.** `push --then --wait` was interrupted in a gap, and its job ended in the next pass. The repeat with a new token exited 0, and the payload got the command again.

**Cause.** That of [ninth-3](ninth-3.md): each token has its own state subdirectory. It hid these records too, each shown on real processes:

| Record | Effect of a new token | What makes another token's record safe to use |
|---|---|---|
| `unreported` | The command ran twice | Job IDs are random, and the gateways show only the customer's jobs |
| `.passvpn-parts` | `receive s3://... --remove` exited 0 without a file of 150 MiB, of which 7 parts had left custody | The customer has a stream with the part's ID, payload and length |
| `received` | `receive` copied a file again that had been removed from the destination | The marker's name now has the cluster |
| `content` | `job retry` failed with "this machine has no copy" | Its name is its SHA-256 |

**Fix.** These lookups read all subdirectories. An engineer's `job show` removes the `unreported` record from each; an operator's does not.

**Rejected.** Renaming the parts into the new subdirectory, because two running receivers would take them from each other.

**Test.** `internal/cli/othertoken_test.go`. On real processes, the repeat was refused, the bucket got the file, `receive` skipped the copied file, and the retry succeeded.

**Cost.** A lookup in each subdirectory, and a request for each part of another token. Delta bases, job files of version 1, and `received` markers of 733a6d77 or earlier stay with their token.
So does a part whose stream the gateways have forgotten, as after a restore. Nothing prunes the subdirectory of a token that is no longer used.
