# console-9: a drained two-way station kept the uplink beside an active uplink-only one

- **Found by:** a model tester of the operator's tools.
- **Symptom:** For an upload of 2 MB, the drained station sent 2.37 MB on its network interface, and the active one 0.25 MB.
- **Cause:** The spacecraft selects the two-way station. The ground made that one yield only to a faster uplink-only station, and ignored drains.
- **Fix:** In that comparison, the rate of a drained station counts only against another drained one. It still carries the downlink and repairs, and resumes if the other's bytes do not arrive.
- **Test:** `TestDrainedTwoWayStationYieldsToAnUplinkOnlyOneThatIsHeard`. With separate processes, they send 0.35 and 2.60 MB.
- **Cost:** The uplink has the active station's rate. The upload took 9 s instead of 8, and 37 s when the active station lost its frames.
