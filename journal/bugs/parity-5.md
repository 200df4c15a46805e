# parity-5: an upload that fits a short, slow uplink-only pass was refused

Status: fixed. A regression of the fix of [orbit-7](orbit-7.md).

**Found by** a model tester of uplink-only passes.

**Symptom.** 20,000 bytes were refused with `contact_volume` for 35 s at 9.6 kbit/s, although they arrive in 18 s. Of ten commands for a pass of 22 s, six were estimated for the next pass, and all arrived within 10 s.

**Cause.** The plan reserved 15 s of the raw rate, 18,000 bytes, where the station reserves one segment and four parity rows. It also spread that reserve over the pass, which lowered the rate of every estimate.

**Fix.** The reserve is that of the station, about 10,000 bytes at that rate. The pass has its full rate until its volume is used up.

**Test.** `TestShortSlowUplinkOnlyPassIsEstimatedToCarryWhatItDoes`. In virtual time, an upload of the planned volume arrived in all of 1,034 passes, of 10 to 500 s at 2.4 to 128 kbit/s.
On the executables, the 20,000 bytes are admitted, and arrive 17.9 s after AOS.

**Cost.** The reserve is still the worst case, and the plan does not know the sizes of streams. So it also counts against commands beyond the first 4 KiB, which the station would transmit.
