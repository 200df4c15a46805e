# Sharing a link between customers

Written after the fact. The rejected options were reasoned about, and not built.

## Problem

Several customers queue more for a spacecraft than its pass carries. A command must overtake files, but each customer sets its own
priorities and opens as many streams as it likes, so neither may let it take the link from another.

## Options

| Option | Assessment |
|---|---|
| First in, first out | A command behind 100 MB waits 400 s at 2 Mbit/s, a whole pass |
| Equal shares for each stream | Rewards opening streams, and leaves every file partly sent at LOS |
| Strict priority | A customer that marks everything expedited gets the whole link |
| Earliest deadline first | The sender chooses the lifetime, with the same result |
| Priority, then equal bytes for each customer, with two limits on priority (chosen) | Expedited bytes above an allowance count as normal, and each waiting customer has a minimum share |

Within a customer the oldest stream goes first, so that files complete. That made a 100 kB upload wait for a whole older file, until streams of up to 1 MiB
[got half of the customer's bytes](pass-yield.md) (`85d48f6`). The scheduler has no clock or I/O, so [delivery estimates](delivery-estimates.md) run the same code.

## Measurements

The scheduler alone, over 100,000 frames of 1,500 bytes. The shares are deterministic.

| One stream | Against | Its share |
|---|---|---|
| Normal | A customer with 100 normal streams | 0.500 |
| Expedited, without end | A customer with a normal stream | 0.563 |
| Normal | 1, 4, 10 and 19 customers with bulk | 0.950, 0.800, 0.501, 0.051 |
| Normal or expedited, before the fix below | 30 customers with bulk | 0.001 |

A decision among 10,000 streams of 5 customers takes 0.26 to 0.34 µs (`BenchmarkTenThousandItems`, three runs).

## What failed

The last row was a bug. Minimum shares of 5 % exceed the link above 20 customers, and the first 20 in the list took all of it: of 31 customers,
ten got no frame. The minimum is now an equal share when more than 20 wait.

Minimum shares still precede priority. From 20 waiting customers on one spacecraft, priority therefore only orders a customer's own traffic.
Capping their sum at half of the link would change that, but would lower the documented 5 % for 11 to 20 customers. It was not built.
