# awaits-3: a NAT rebinding on a long path stalls an unstaged uplink

Status: [fixed](0.4-awaits-3.md).

- **Found by:** a model tester of node connections. It is a cost of [migration-1](migration-1.md).
- **Symptom:** At a round trip of 1.4 s, each new source port of a station stops the uplink for 2.7 s. With five, 6.35 MB arrive in 40 s (2 runs), against 9.9 MB with none, or before that fix. Staged traffic is not affected.
- **Cause (from reading):** The gateway sends to the old address until the new one is validated, which takes a second round trip.
