# Booking passes

## Problem

A spacecraft sees many more windows than the 10 to 14 it should get, while the fleet can need most of the antenna time:
300 spacecraft × 12 passes × 5.5 minutes is 57 % of 24 single antennas, before geometry. The result must change little
with new elements, continue an existing plan, and take under 2 s for a day.

## Design

1. Propagate once a minute for each spacecraft, shared by all sites. Find AOS and LOS to the second on a cubic
   interpolation. Tests check both ends of every contact against direct propagation.
2. A backward dynamic program gives each window the cost of the best later sequence, ignoring other spacecraft.
3. All spacecraft advance through time together, and reserve only the minimum duration.
4. Fill gaps, displace other spacecraft where that closes a gap, add handovers, and only then extend passes.

An integer program was not tried: it needs a solver. Independent UTC days were rejected on paper: no pass could cross
midnight, so the whole fleet would lose contact at once. A window takes the previous contacts as input instead.

## Measurements

Shortfalls in one day, on public elements of commercial small satellites and public KSAT sites with a 5° mask. The counts
are deterministic. Times are single runs of the whole command on a shared machine, for the middle column.

| Variant | 321 × 36 sites, 1 antenna | 300 × 24, 1 antenna | 300 × 24, 2 antennas | Time |
|---|---|---|---|---|
| No displacement | 153 | 826 | 68 | 0.49 s |
| Displacement | 40 | 466 | 16 | 0.56 s |
| Displacement, four rounds | 39 | 452 | 16 | 0.89 s |
| Displacement, slots adjacent to reservations (chosen) | 29 | 383 | 14 | 0.56 s |
| Adjacent slots and four rounds | 29 | 365 | 14 | 0.77 s |

More rounds were a wrong guess: they gain at most 5 %. Longer displacement chains are untried, and there is no lower
bound, so it is unknown how many remaining shortfalls are avoidable. Displacement rescans a spacecraft's whole schedule:
an oversubscribed week took 9.9 s with it and 2.9 s without. The generated 300 × 24 constellation has 4 antennas a site
and no shortfall.

## Pass IDs

The revolution number is optional in OMM, and ambiguous by one when the epoch lies at the ascending node, as it usually
does. The ID is instead a hash of the link plus the UTC hour of the window's midpoint. After a 3 s shift of all 300
orbits, 3,411 of 3,446 IDs survived (measured before adjacent slots). With the previous plan as input 3,444 did. The
expectation had been all: the other two windows had fallen below five minutes. Such a contact is now reported as dropped.
