# Listings and reports that gave wrong answers

Each of these appeared only in a grown deployment: a long history, several waiting streams, or overlapping contacts.

## A reply of any size

`cluster backup` failed with "no reachable leader" once one shard's job records exceeded 64 MiB, because the transport dropped the reply silently.
The replies for records, streams, connections, devices, keys, the backlog, reports, the audit log and the registry's export have no bound in bytes either.

| Option | Verdict |
|---|---|
| A cursor in each method | About ten cursors, each page from another point of the log, and the next method forgets it |
| The leader sends all parts at once | A send queue holds 32 MiB |
| **The router keeps a reply above 4 MiB, and the caller asks for each page** | Chosen. It covers every method, and the reply stays one snapshot |

A page names its reply, since a repeated call can get another one. Each page restarts the call's timeout. Both ends still hold the whole reply in memory.
An oversized call fails at its sender with `ErrTooLarge`, and the transport logs any other oversized message as an error.
The plan that a gateway sends to another is still one message, which [limits](../docs/scaling.md#at-a-hundred-times) it to about two million contacts.

Tests: `TestReplyAboveTheMessageLimitArrivesAlthoughItOutlastsTheTimeout`, `TestPagesOfTwoRepliesAreNeverMixed`, `TestOversizedCallFailsAtItsSender`.

## Filters and estimates

- A listing for one spacecraft included the recently finished streams of its shard's others.
- `TestFilterSelectsTheSameLiveRecentAndArchivedStreams` compares random filters with a model at each stage of a stream. It also found that the archive's index omitted a stream from the listing of a device that had written to it, but not opened it. The index has a new version, and is rebuilt once.
- All iterations of a view shared one copy of a stream, so a nested one gave a stream another's estimate. Each now has its own (`TestListingGivesEachStreamItsOwnEstimate`).

## Downlink bytes

They counted toward the preferred route, which is chosen for its uplink. A two-way contact of 256 kbit/s got all 12 MB that a receive-only one of 10 Mbit/s had made possible.

**Wrong guess:** that the receive-only station had forwarded them. Counting by the contact of the latest new segment changed nothing in that test.
The spacecraft transmits at the rate of its fastest contact, and the simulated radio lets every station with lock receive that. So the slow station did forward them.

Counting toward the fastest contact would be wrong for a modem that stays at the slow rate, or a fast station without a backhaul.
So bytes count toward the contact that forwarded them, and only what exceeds its planned volume toward a faster one with lock. The test then gave 0.95 and 11.05 MB.
Bytes count when they are saved, so those of the last seconds before a handover can count toward the next contact. Totals are exact.

Tests: `TestDownlinkBytesCountTowardTheContactThatCarriedThem`, `TestDownlinkSourceIsTheStationThatHearsTheSpacecraft`.

## A contact ID that is booked again

A tally named its booking by the contact's end, which two bookings can share. Each record therefore kept its former ends, and such bookings shared a record.
A later booking always starts after the earlier pass has ended. So the permit and the tally now name the start, and a tally belongs to the first pass that had not ended by then.
The former ends, the tally's link time and the form without a station tag are gone. A change of the start seals a new permit, as an extension does.

- **Rejected:** refusing an ID that has had lock. The control group does not know locks, and a rollback restores IDs.
- Eight more bytes in the permit took a short pass at 9,600 bit/s to an efficiency of 0.9646, below its test's 0.965. The permit's fields are now varints.

## Existing tests that changed

| Test | Change |
|---|---|
| `TestDeviceFilterSelectsStreamsThatTheDeviceWroteTo` | Replaced by the property test, which covers it at each stage |
| `TestRebookingBeforeTheFormerEndTakesNoEarlierBytes` | Also books the same end, which fails in 0.3 |
| `TestTalliesTellApartTheBookingsOfOneContactID`, `TestTalliedBytesCountTowardTheirOwnBookingOfAContactID`, `TestTalliedBytesCountTowardTheirOwnPass`, `TestTallyIsRepeatedUntilItHasAReceipt` | Their tallies have a start instead of an end. The expected bytes are the same |
| `TestLeaderConvertsLinkTimeFromTheStepOnward` | No longer checks a tally, which has no link time |

## Second reading

By a model that wrote none of this. It made a backup of 262 MB, with 9,600 job targets, and six more while a shard's leader was killed or paused at different moments.
Each exited 0, with the same content. The changed tests are as strict. The limit on downlink bytes at a handover is a fair trade, since totals stay exact.
