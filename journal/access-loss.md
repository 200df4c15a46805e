# One rule for the end of a device's access

## Problem

Six functions each had their own test of "revoked", and they disagreed about a retirement. It failed jobs ([access-2](bugs/0.4-access-2.md)), discarded
datagrams ([access-10](bugs/0.4-access-10.md)), and left connections and payloads' streams without an end ([access-9](bugs/0.4-access-9.md), [access-15](bugs/0.4-access-15.md)).

## Decision

`Registry.AllowsTraffic` answers for two kinds of traffic: live, which needs the device, and saved. Every check of a leader, and the authorization of a flow, calls it.
[The table](../docs/internals/authorization.md#when-access-ends) is tested for each sequence of losses, with a restricted and an unrestricted account.
That test found two cases that no report had: a stream that the payload had reset waited for a revoked device, and the retirement of an account cancelled an earlier session's traffic if a later session had been revoked.

## Options

These were compared by reading.

| For | Option | Outcome |
|---|---|---|
| A retired account's grants | Keep its rows in the table of grants | Rejected: they would fill the customer's limit, and be listed under a name that may be reused |
| | Copy them in the gateway | Rejected: the copy would enter the change log that stations store |
| | Copy them into the tombstone when the command is applied | Chosen |
| A replaced session | Reuse an address only once its traffic has ended | Rejected: the control group does not know the shards' traffic |
| | Keep a record of each session | Rejected: CI jobs add thousands a day, and traffic may wait for a year |
| | Add a tombstone at the revocation, for the caller's customer | Chosen. The registry cannot tell whose session an ID was, so another customer's revocation succeeds without an effect |
| Connections | Let an edge adopt a retired device | Rejected: it adds a state to ownership, and does not cover a stream that has no connection yet |
| | Let the leader detach them | Chosen. It costs a scan at each retirement or expiry |

The control log of 0.4 must replay unchanged, so each new behaviour has a new field. The leader refuses those commands while a gateway runs 0.4.
