# console-9: a drained two-way station keeps the uplink beside an active uplink-only one

Closed by [the assignment of the uplink](../uplink-assignment.md). The rest of this page predates that.

Status: open.

- **Found by:** a model tester of the operator's tools.
- **Symptom:** For an upload of 2 MB, the drained station sends 2.37 MB on its network interface, and the active one 0.25 MB.
- **Cause:** The spacecraft selects the two-way station. The ground makes that one yield only to a faster uplink-only station, and ignores drains.
- **Failed attempt:** In that comparison, the rate of a drained station counted only against another drained one. The stations then sent 0.35 and 2.60 MB.
  But admission and estimates still used the drained station's rate, so an admitted upload expired beside a slow station ([unlock-1](unlock-1.md)). That is worse, and the change was reverted.
  A fix needs contact volumes that account for drains, and a rule for what was admitted before the drain.
- **Test:** `test/knownbugs/drained_station_keeps_uplink.py`, an expected failure.
