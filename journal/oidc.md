# Sign-in with OIDC

## Problem

CI held a permanent secret, and a person's profile outlived their employment. Short sessions fix both, but the registry was built for few devices:
an address was never reused, a revoked device kept its row, and a customer could revoke only 8,000. One sign-in for each CI job would reach that in weeks.

## Where a sign-in is decided

| Option | Result |
|---|---|
| The gateway builds the records, and commits them with the expected registry version, as an invitation does | Not built. Of N simultaneous jobs, one commits in each round, and each round costs a barrier |
| **The gateway verifies the token, and the state machine expands one `SignIn`** | Chosen. "Exchanged once", the account's lookup and the address are atomic, and a restore replays them. The gateway first runs the same expansion on its own view, so a refused token commits nothing |

The token's digest is in the device's row, so there is no table of used tokens. The row cannot be replaced before the token expires. The digest covers only the payload, because anyone can derive a second ECDSA signature.
A restore without the whole change log may have lost an exchange, so tokens from before a restore are refused, and likewise after an override. A lone survivor has no cluster clock, so that time then comes from the epoch. That check was first in the state machine, where it would have refused the replay of every logged sign-in.

## Whom a public issuer admits

An audience proves nothing at a CI service, because any job can ask for any. A CI provider therefore needs a claim with a literal start, and an issuer without a device endpoint cannot be a provider for people.
Admitting any subject to an empty restricted account was rejected: strangers could fill the account quota. Without claims, a person needs a group that has a grant.

One account for each CI subject was rejected too. A subject has the branch's name, so accounts would grow with branches, and nobody could grant to one before its first job. Each CI provider has one account.

## Reusing an address

Jobs name their sender by address, and a payload names its peer by address, for as long as it likes.

| Option | Result |
|---|---|
| One pool for all accounts, after a quarantine | No quarantine is long enough. A lifetime can be 365 days, and a program on board can connect to an old address at any time. A waiting job would get another account's grants |
| Keep the device's ID, and change its key | The new holder would get the old one's TCP streams, which the edge finds by ID |
| **A new ID at an ended address of the same account** | Chosen. A waiting job resolves to the same account. Streams stay with the old ID. A person gets what was sent to their own earlier session. A CI device gets nothing that a payload starts |

The costs: a CI device gets no UDP or ping reply. A replaced device can no longer be revoked, so its streams and jobs are cancelled by name or with the account.

A second reader found three wrong outcomes, all from authorizing saved traffic by its address. A rollout's later stage failed once the sender's session had ended, as a CI job's does after an hour.
Revoking a later holder of the address failed an earlier holder's jobs and datagrams. Removing an unrestricted account left the streams of its replaced devices.
A job now records its device's ID, `Registry.FindSender` resolves that ID, and every stream of a job is allowed after a retirement, not only a resumption.

Three things assumed that addresses and rows are permanent:

- The shard leader checked a revocation by address, which would have accepted an ended device through a stale gateway once its address had a new holder. It now checks the ID, and reads an unknown ID below the latest as revoked.
- A retired device's queued datagrams were dropped. Those of an ended session are sent.
- A shard kept an owner for every device ID. A session's first claim deletes those of replaced devices.

Sign-ins would also have evicted a customer's other audit entries, so they are evicted as a class of their own.

## Keys

go-oidc's `RemoteKeySet` fetches the keys for every token that it cannot verify, and keeps a withdrawn key until then. So anyone could make a gateway call the issuer without limit.
The cache fetches at most once a second, and drops keys after 5 minutes. Between fetches, an unknown signature gets 503 and not 401, because it may be from a new key; the client repeats it.

## Measurements

One client, the API on loopback over the control state machine without replication, on a busy machine:

| Load | Result |
|---|---|
| 10,000 CI sign-ins at once | 1,000 succeed, in 3.1 ms each. The rest are refused in 1.4 ms each, without a commit |
| 5,000 forged tokens in 4.9 s | 10 requests to the issuer |

On the state machine alone, 10,000 sign-ins two minutes apart, of an hour each, leave 31 devices and one account.

## The change log's size

A person's session with three groups took 1,440 bytes of the log's 2 MiB, half of them for the empty tables of two `RegistryChange` values. With 2,000 daily sign-ins, the restore of every daily backup would have needed a review.

| Option | Result |
|---|---|
| Only a larger log | Not built. A station rewrites its whole view after each change, and fetches it after a long absence. Three days would take 9 MiB |
| Log no end of a session | Not built. A replayed sign-in must find the same ended device to reuse |
| **Compact entries, and 4 MiB once there is a session** | Chosen. 704 bytes, so about 5,900 sessions. Release 0.3 has no sessions, so its log entries still give the same state on every replica |

No size suits every rate of CI jobs, so `status` warns when a full log spans less than 25 hours. It does not know the last backup, which commits nothing.
