# Routing from a schedule

## Problem

Links last minutes, a dozen can end in the same minute, and the schedule is only a prediction. A route that outlives its pass
discards traffic, and a withdrawal that overtakes an announcement removes a working route.

## What prior work showed

These come from reading documents and source code. None of the products was run for this comparison.

- Contact Graph Routing (ION, A-SABR) searches a graph of future contacts, and ION discards every computed route when the plan
  changes. With no crosslinks there is nothing to search. Only its volume arithmetic is useful here, for admission.
- HDTN counts a link as up only if the schedule and the physical link agree. That is necessary: in an experiment with published element
  sets of small satellites, the along-track error exceeded 2 s for 9 % of three-day-old elements and 64 % of week-old ones. The CCSDS
  reference scenario also loses 1 % of passes and starts 2 % late.
- The IETF's time-variant routing work treats a planned loss of a link as routine, not as a failure. BGP's graceful shutdown lowers a
  path's preference while it still works. Together they gave the draining state.
- Spacetime refuses commands meant for an agent's earlier process. That gave the incarnation in a lease's key.
- Users of mesh VPNs report routes that outlive their router by hours, and no failover when a router is up but its destination is
  not. So a route here expires by itself, and means carrier lock, not a live station.

## Options

| Option | Result |
|---|---|
| Routes computed from the plan alone | Not built: it cannot see a late AOS, an early LOS or a dead station |
| BGP-style changes keyed by prefix | Not built: correctness would depend on the arrival and order of withdrawals |
| One lease for each contact, whole state repeated | Chosen. 2,000 random orders of 14 updates, with repeats and a restart, give the same table. The test fails without the sequence check |

The hold time counts from when an update was sent, in cluster time. Counted from arrival, an update that waited in a queue would revive a
route, and records of withdrawn leases could never be deleted.

## What each state gains

Virtual time: two overlapping passes, 12 s in all, 2 Mbit/s, a backhaul round trip of 100 ms, and a test sender that keeps 30 ms queued. 2,000 frames fit.

| Variant | Frames delivered |
|---|---|
| As built | 1,999 |
| Without prepared routes | 1,982 |
| Without draining | 1,991 |

## Left for later

Every station updates every gateway four times a second: 288 messages a second for 24 stations and 3 gateways, and 11,520 for 240 and 12, each with a reply.
