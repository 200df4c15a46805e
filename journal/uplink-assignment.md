# Which station transmits

**Problem.** Five places decided or predicted it: the route table, the spacecraft, the leader's choice of a carrier, the leader's preference for a faster uplink-only station, and the plan's volume.
They disagreed about drains, ties and missing backhauls. The leader's flags counted only while a station had a gateway, and nothing decided between two uplink-only stations.
A faster uplink-only station cannot repair a loss, so it needed a stall detector, a rewind, and a share of airtime for the two-way station's commands.

## Options

| Option | Result |
|---|---|
| Keep the leader's flags, and add cases | Three more flags, and still nothing without a backhaul |
| Standby windows from the plan, with a faster uplink-only station first | The same mechanism as the next. But a lost range waits until that station is idle, which with a backlog is never |
| **Standby windows from the plan, with two-way stations first** | Chosen. It deletes the stall detector, yielding and the repeat windows |

The windows say when a station must *not* transmit. A contact without an overlap has none, so the usual pass does not depend on them.

The plan alone would waste an overlap whose two-way pass fails. So the leader replaces a contact's planned rates by its station's reports, for the next 1.5 s only, and calls the same function.
A station that is cut off with such windows therefore returns to the plan.

## Numbers

Uplink utilization in `linkdriver`'s `standby_test.go`, at 2 Mbit/s.

| Overlap | Utilization |
|---|---|
| Two-way beside uplink-only; either or neither cut off | 0.974 to 0.981 |
| Two uplink-only stations | The whole planned volume |
| The two-way station has no lock, or is faded | 0.88 from the uplink-only one, and 0.98 after it recovers |
| The two-way station is drained | 0.86, all from the active one |

The first version reached 0.957: one second before LOS, the spacecraft named the uplink-only station, which was on standby. It now prefers a downlink to a later LOS.

**A lossy station with the only gateway** kept the uplink from a healthy, staged one, because one choice served both directions. The spacecraft now makes a second choice in that case alone.
At 60 % loss the uplink carries 0.95, and the lossy station keeps the downlink. It still transmits commands, which the other cannot get. A new large stream waits for the other's backlog.

**Cost.** 64 kbit/s two-way beside 2 Mbit/s uplink-only now carries 64 kbit/s, and admission says so. The plan can state the slow contact as receive-only instead.
