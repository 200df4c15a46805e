# tenth-1: an override of two of four control voters leaves cluster time unset

- **Found by:** a model tester of the fix of [keeper-2](keeper-2.md).
- **Symptom:** The control group elects a leader, but `clock_unset` stays, and sends and registry changes hang until the missing gateways return. It showed in 3 of 3 runs, and also before that fix.
- **Cause, from the code:** `forceRemoval` changes only Raft's voters. Setting the clock still needs a majority of `ListControlGateways`.
- **Still open.** No fix has been tried.
- **Script:** `split/override_of_four_leaves_clock_unset.py`.
