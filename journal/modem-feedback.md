# Measure the modem's queue over the downlink

## Problem

The adapter modelled the modem's queue from the configured rate, and UDP and plain KISS report nothing. A modem at half that rate was still transmitting
9.9 s after a pass of 20 s (modem-1). The invariant is P2: nothing is transmitted more than 2 s after LOS.

## Options

| Option | Result |
|---|---|
| Require a setting that switches the transmitter off, or declares that the station does | The only one that holds without a downlink. Not built: every existing configuration would be refused, and a declaration checks nothing |
| Ask the modem (KISS `ACKMODE`, Dire Wolf's `TXBUF`) | Not built: each works with some modems only, and none with UDP |
| Echo a header, and pause once for the measured delay | Rejected on paper. While an echo travels through a queue of Q, the adapter writes Q more at the configured rate, so the queue grows at half speed or less |
| Echo a header, and stall while an echo is overdue | Rejected on paper. A fade or a lost header stalls the uplink, so it needs a timeout and a keepalive rate |
| Echo a header, and correct the model at each echo | Chosen. It has no timer, and without echoes it is the old model |

The rate header already existed for slow contacts. It is now always sent, with a number. Each echo says that the modem had reached that frame at that time, so
everything written since still takes at least its configured airtime. The smallest round trip of the contact is the baseline, with 0.3 s of tolerance.
The adapter also ends the pass early by the latest queue delay.

## Results

`TestP2ModemThatIsSlowerThanConfiguredStopsWithThePass` runs a saturated pass of 60 s in virtual time, at 9.6 kbit/s, 256 kbit/s and 2 Mbit/s, with latencies of 0 and 0.3 s.

| The modem's share of its configured rate | Latest transmission after LOS | Airtime used, at least |
|---|---|---|
| 1 | none | 0.98 |
| 0.8 | 0.4 s | 0.99 |
| 0.5 | 0.9 s | 0.99 |
| 0.25 | 1.8 s | 0.99 |
| 0.1 | 20 to 58 s | |

At a tenth, echoes arrive 5 s apart, and the adapter writes 50 s of real airtime between two. Estimating the modem's rate would cover that, but such a
configuration is wrong by an order of magnitude, and the adapter's warning names it. With real processes, the original script measured 0.9 s.

The headers cost 8 bytes a second in each direction: 0.7 % at 9,600 bit/s.

## What remains a limit

In a pass without a downlink nothing can show the queue, and a pass that is cut short gives no time to drain it.

## Second reading

A model that wrote none of this agrees with the limit. With real processes, modems at 50 % and 26 % of the configured rate stopped 0.6 s after LOS.
