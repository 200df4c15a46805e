# A refusal needs proof

## Problem

The leader does not know what a pass without a report has carried. Admission assumed "nothing", and the `delayed` event assumed "as planned":

- `chains-5`: 1.6 MB that an uplink-only pass had delivered still counted, so 600 kB that fitted the next pass were refused.
- `witness-7`: a command that missed such a pass got no `delayed` event if the spacecraft restarted, because the event waited for tallies that the restart had lost. Nine streams of one fault run lacked the event, probably for that reason.
- `quota-4`, `witness-4`: the manual promised reserved contact volume, which later traffic took anyway. Two attempts to keep the promise had failed, because it contradicts each customer's share of the link.
- `slips-3`: an API upload was "refused" whenever it had no credit, even if it had only a FIN to send.

## Invariants

- Only bytes that are certain to need the link count toward a `contact_volume` refusal. An API upload is refused only once it has a byte without credit.
- `delayed` follows every estimated pass that ends without a confirmation.

## Options for admission

| Option | Result |
|---|---|
| Count only the customer's unreleased bytes | Rejected by reading. Staged bytes are released before their pass, so six uploads in a row would each find the pass empty |
| Subtract the whole volume of unreported passes | Rejected by reading. After an *empty* uplink-only pass, the next one is overbooked by that volume |
| Ignore other customers altogether | Rejected by reading. Two customers would each be admitted 80 % of a pass, and both uploads would expire |
| **Subtract, for each class, what the estimator's replay says may have been carried** | Chosen. With 2 MB carried, 425,000 bytes were free before, and more than the 1,000,000 that the test asks for now |

Also left out are bytes that expire before the next uplink, and other customers' unsaved reservations. A customer's own reservations count, so two of six concurrent uploads of 1 MB fit a pass of 2.4 MB.
The other customers' *saved* bytes count as far as the scheduler serves them first. That assumes that they are not cancelled, and so does the count of a customer's own.
`reservedvolume.go`, which ordered all customers' uploads by deadline, is gone. The check of a dependency stays, because it already was a lower bound.

The replay is up to 5 s old. A pass that began since then is not subtracted yet, and a new leader presumes that everything was carried until its first replay.

## `delayed`

The estimator held the event back for a stream that "may have been delivered", which took a replay to each stream's completion, a record of station restarts, and a proof from the tallies in `custody`. All three are deleted.
Now an estimate that lies in the past is replaced like any other, and a confirmation more than 2 s after the estimated pass adds the event if no estimate did.
The price is an event for a stream that an uplink-only pass did deliver. It is true, since the delivery is unconfirmed, and the alternative was silence for one that it did not.

## Proposed limits

| Bug | Argument |
|---|---|
| `quota-4`, `witness-4` | Admission promises storage, not airtime. Loss, plan changes and the other customers' guaranteed shares can each take the volume, so no admission rule can promise it. The stream gets `delayed` when its estimate slips, and `expired` with its delivered offset; no byte is lost silently |
| `old-28` | An estimate cannot know later traffic, and a customer may not see another's backlog. It is called an estimate, and a saved stream's slip has an event |
| `old-7` | The index of unmergeable writes needs a bound, or one customer exhausts a gateway's memory. The refusal is explicit, hits only that customer, and loses nothing |
| `leads-37` | The queue's limit is a hard bound, and saved bytes cannot be evicted. The new customer gets explicit refusals until the queue drains |
| `old-46` (rest) | A gateway without a quorum now answers only operators from its registry, except for the address of a target, which a tunnel needs before it can give a refusal. Operators must reach it to repair it. A stolen node key that is in use cannot be told from its owner |
| `old-47` | A spacecraft cannot learn of a revocation without a pass. `status` names those that have not confirmed it |

## Changed tests

| Test | Change | Why |
|---|---|---|
| `reservedvolume_test.go`, `reservedvolumepaths_test.go` | Deleted | They tested the withdrawn reservation across customers. `volume_test.go` tests what replaces it |
| `onewayslip_test.go`, `TestStreamThatWasStagedAtACrashedStationIsReportedDelayed`, `custody/slip_test.go` | Replaced by `TestDelayedFollowsEachEstimatedPassThatEndsUnconfirmed` and `TestConfirmationAfterTheEstimatedPassIsReportedDelayed` | Their cases that expected no event after an unconfirmed pass now expect one |
| `TestLaterTrafficInAnUplinkOnlyPassDelaysOnlyWhatItOvertakes` | Counts events during the pass only | After it, every stream has one |
| `TestSpoolOfADeadStationDoesNotHideTheSlipOfALaterStream` | Counts the later stream's events | The earlier stream now has its own |
| `TestUploadOfKnownLengthIsRefusedOnlyItsSurplus` | Renamed, and also run without a length | One more case |

## Second reading

A model that wrote none of this agrees with all the proposed limits: each outcome is explicit, and none loses a saved byte. The changed tests follow the changed promise, and are as strict for it.

- Of six concurrent uploads of 1 MB, two were admitted to a pass of 2.5 MB. None was added just after the leader's death or a restart of all gateways, and an empty uplink-only pass made no difference.
- Six pipes, whose lengths are unknown, saved 2.66 MB before all were refused; 0.3 saved 2.60 and 2.63 MB. Credit cannot be withdrawn, and is no proof of use, so this belongs to "storage, not airtime".
- `delayed` followed a faded uplink-only pass, also across restarts of the leader, the station, the spacecraft and all gateways.
- Without a quorum, `connect` took 30.5 s to start instead of 0.1 s, because it retried the 503 of `status`. `CheckToken` now returns at that answer.
- A marker of 0.2 made `receive` skip a file of another store or cluster, and a line in the changelog was no fix. Such markers are now ignored, at the price of a second download.
