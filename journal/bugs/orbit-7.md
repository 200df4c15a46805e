# orbit-7: an upload that was admitted for an uplink-only pass expired without a fault

Status: open at low rates. In the expected failure `orbit-7`, 57,240 bytes were admitted for 60 s at 9.6 kbit/s, and 51,584 arrived. A lower share for low rates was not attempted.

**Found by** a model tester of passes. 13.39 MB were admitted, and 12.75 MB arrived.

**Cause.** The plan counted 97 % of rate × time for every contact, although a one-way hop adds parity. It also counted an uplink-only station that is too slow to replace an overlapping two-way one.

**Fix.** An uplink-only contact counts 80 %, and only if it transmits; the plan and the link share that rule. Staging still uses 97 %, so that a spool outlasts a pass without a backhaul.

**Test.** `TestUplinkOnlyPassCarriesItsPlannedVolume`, `TestUplinkOnlyPassWithoutBackhaulIsStagedWhole`.

**Cost.** In virtual time, passes of 120 s from 64 kbit/s up carry 83 to 85 %, so an upload that would just fit is refused. At 9.6 kbit/s one carries 74 %, so the plan is still too high there.
