# Webhooks

Written after the fact. Only the chosen design was built (`2f54754`); the other options are reasoning.

## Problem

A stream's outcome can come hours after its sender has disconnected. A customer's automation should learn it without polling.

## Options

| Option | Assessment |
|---|---|
| Each shard's leader posts, and replicates a cursor | Fails over by itself. But gateways would hold customers' secrets and connect to their hosts, and each post would cost a commit |
| Customers register URLs through the API | A customer could make the poster call hosts inside the operator's network |
| A separate process follows the event API, and the operator lists the URLs (chosen) | Under 200 lines, and no state in the cluster. It does not fail over; the cluster's retained events let it catch up |

Exactly-once delivery would need a transaction with the receiver. The cursor is saved after each page instead, so a crash repeats at most one page, of
1,000 events by default. The ID is a hash of the body, so it is the same after a restart without being stored. Signatures follow Standard Webhooks,
so that receivers can use an existing verifier.

## Measurements

One run against an in-process API and an endpoint on loopback, with a backlog of 100 events, and then 21 single ones.

| | Result |
|---|---|
| Backlog, endpoint answers at once | 2,300 events/s |
| Backlog, endpoint answers after 50 ms | 19 events/s |
| Delay of a single event | Median 0.27 s, at most 0.49 s; the poll interval is 0.5 s |

## Costs

- Posts to one endpoint are sequential, which keeps their order and limits their rate to one for each round trip.
- An event that the endpoint always refuses blocks its later ones. An outage longer than the [retention](../docs/internals/custody.md#events-and-history) loses events.
- Each endpoint reads all customers' events and discards the others, so the API's load grows with endpoints times events. That was not measured.
