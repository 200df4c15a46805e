# Jobs: one deadline, all targets, one outcome each

## Problem

Five bugs of 0.3 had one cause: the agent sent a `--then` command without knowing its job's deadline, dependency or rank. The command ran late
(`redial-2`, `sockets-1`), never (`tunnels-1`), before its dependency (`sockets-2`), or after a newer version's (`sockets-4`).
A job's targets were also stored one by one, so an interrupted push to 300 spacecraft kept 204 and `job retry` exited 0 (`sizes-1`).
And `file list` merged job records into the stored listing, which was wrong once a record was evicted or a job undone (`sizes-3`, `seventh-1`).

**Invariant.** A job has all its targets, and for each one deadline and one outcome. Its command is sent at most once, before that deadline, and only if its version is the newest at its path.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning, or by the earlier attempt that the row names.

| Question | Chosen | Rejected |
|---|---|---|
| How does the agent know the deadline? | The gateway writes it into the request, in cluster time. Before each dial the agent asks the spacecraft's edge for that time, in one UDP exchange without state | The payload's clock, which may be wrong. Asking the gateways, which [lost a gap](bugs/redial-2.md). Asking the edge for a connection's lifetime: a delivered stream has none, and a repeat has another connection |
| A closed port | The path's record says "installed, command pending". The agent redials for 5 minutes, within the deadline | Redialling for the whole lifetime: a mistyped port would keep `push --wait` silent for 72 hours |
| Locking | `installMutex` still covers a dial and its reply, but not the time between dials. Commands that wait for one port keep the order of their versions | A lock for each path. Paths overlap, and servers of 0.3 never got two commands at once |
| `push --after` | The request names the dependency's job. An agent that has not finished it only stores the body, and the gateways wait for that job's outcome | Always holding the installation for the gateways' word: a push that ends just before LOS would wait for a gap |
| A directory's rank | Its command is superseded if the path's record of file versions has a later one | Keying the whole version by path, which would supersede `push a b sat:` by an unrelated `push c d sat:` even without a command |
| Several shards | One pending record has the whole creation or cancellation, and its leader finishes it. A reader of an incomplete job finishes it first | Only a target count, which detects the loss but cannot repair it |
| `file list` | The stored listing, unchanged, and the jobs that had not ended at its request | Another rule for the merge. Sequence numbers, file sizes and their heuristics are deleted |

A cancellation's record can be applied twice, by the request and by a leader. Each transfer keeps the time of the last one, so a repeat cannot cancel a later retry.
A retry needs no such record: the client drives it for each target, and a target that it did not reach keeps its explicit state. A deletion has one target.

Smaller fixes: a directory push keeps a relative link that stays inside, and refuses others (`growth-5`, `growth-6`). A scan of all `cmp.Or` calls for
arguments that were assigned with the error found 20, none of which can panic. A target has no estimate until all its bytes are saved (`growth-4`).
The agent locks its directory (`partial-4`), and evicts a base only after it has linked the result (`resumed-1`). The normalized image name was not tried with containerd.

## Wrong guesses

- Keeping links makes a later version dangerous: if it has a directory where the link was, its files would be written through the link. The agent first removes links that a push of that path installed.
- The record of a directory's own path did not show a later push of an enclosing directory with equal files. Any overtaken file now supersedes a push with a command.
- An agent whose time queries a firewall drops waited for ever. It now fails the job after 5 minutes, and a retry sends the command.
- The first test of `growth-4`, through the CLI's fixture, also passed without the fix. It is now a test of `GetProgress`.

## Limits

- `files-34`: an image push keeps other files below its path. The image is complete and valid, nothing is lost, and a directory push behaves the same. Deleting them would destroy files that no job sent, such as the container's data.
- A port that stays closed for 5 minutes ends the job `command_failed`, and the message says that the command was not sent.

## Changed tests

| Test | Change |
|---|---|
| `TestShutdownKeepsTheReceiptOfADeltaThatReplacedItsBase` | It accepted an unsent command. Its replacement requires exactly one |
| `TestCommandRunsOnceAcrossAShutdown` | Its connection no longer ends with the dial's context. The assertions are the same |
| `TestLinuxStartKeepsTemporaryFilesOfARunningAgent` | The second agent must now be refused, and must still leave the file |
| `TestLinuxBaseIsEvictedToUnpackItsDelta` | Its first attempt is now interrupted |
| Three CLI tests that got `command_failed` from a closed port | Their server now resets the connection |
| The tests of the merged listing and of sequence numbers | Deleted with that code. `TestManifestHasTheStoredListingAndLaterJobsSeparately` requires the listing unchanged and every later job named |

## Second reading

By a model that wrote none of this code. On a cluster of separate processes, a command that waited for its port ran exactly once after a kill or a stop of the agent, and after a kill of the spacecraft.
It did not run after its lifetime, a newer version or a deletion.

- **`--after` was wrong, and is fixed.** With `--then 7002=stop` reset by its server, the dependent push was installed and sent `flash`, although the manual said that it fails with its dependency.
  The same followed `superseded`, whose file may be deleted. A dependency now counts only as `installed` or `completed`, on the gateways and in the agent (`TestDependentPushFailsUnlessItsDependencyIsInstalled`).
  A backup had the same fault: it dropped a dependency whose stream was delivered, whatever its job's state (`TestBackupDropsOnlyADependencyWhoseJobHasSucceeded`).
- **`job cancel` during redials is true.** It shows `delivered`, never `cancelled`, and the job then ends `installed`. With the agent down, it ends `failed`, "may have finished". A deletion of the path stops the command.
- **Both limits are accepted.** Each outcome is explicit, and no byte is lost.
- **The changed tests are as strict**, for the behaviour that remains.

Another model read the fix of `--after`, and accepts it: the gateways, the backup and the agent now all require success. It ran both tests.
