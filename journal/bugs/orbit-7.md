# orbit-7: an upload that was admitted for an uplink-only pass expired without a fault

Status: fixed.

**Found by** a model tester of passes. 13.39 MB were admitted, and 12.75 MB arrived.

**Cause.** The plan counted 97 % of rate × time for every contact, although a one-way hop adds parity. It also counted an uplink-only station that is too slow to replace an overlapping two-way one.

**Fix.** An uplink-only contact counts 80 %, and only if it transmits; the plan and the link share that rule. Staging still uses 97 %, so that a spool outlasts a pass without a backhaul.

**Test.** `TestUplinkOnlyPassCarriesItsPlannedVolume`, `TestUplinkOnlyPassWithoutBackhaulIsStagedWhole`.

**Cost.** In virtual time, passes of 120 s from 64 kbit/s up carry 83 to 85 %, so an upload that would just fit is refused.

## Slow and short passes

**Symptom.** 57,240 bytes were admitted for 60 s at 9.6 kbit/s, and 51,584 arrived. The share of rate × time that a backlog gets, in virtual time:

| bit/s | 10 s | 60 s | 120 s | 600 s |
|---|---|---|---|---|
| 1,200 | 0 | 0.46 | 0.51 | 0.52 |
| 4,800 | 0 | 0.61 | 0.64 | 0.73 |
| 9,600 | 0.34 | 0.72 | 0.74 | 0.78 |
| 64,000 | 0.67 | 0.81 | 0.83 | 0.84 |

**Cause.** Two costs do not shrink with the rate: hellos and four parity rows a minute, and the two segments and parity that the station reserves before LOS.

**Fix.** The plan subtracts both from 83 %, and keeps 80 % as the maximum. The reserve leaves 4 KiB, because commands may use it.
A first fit, with 45 bytes a second, missed 2 of 364 combinations of rate and duration, both at 4,800 bit/s. It is now 60.

**Test.** `TestSlowOrShortUplinkOnlyPassCarriesAnUploadOfItsPlannedVolume`. On the executables, the 57,240 bytes are refused with `contact_volume`, and 38,000 are admitted and delivered.

**Cost.** That pass admits about 38,000 bytes, although it carried 51,584: the loss before LOS depends on where the last segment ends.
