# lifecycle-9: a live-only port saved commands in rescue mode

Found by a model tester.

**Symptom.** `send` exited 0, `route explain` said "reachable", and the command ran in a later pass.

**Cause.** Contact meant only a route, although rescue mode takes no customer's traffic.

**Fix.** A spacecraft in rescue mode is out of contact for admission, and its link is unconfirmed for estimates and `route explain`.

**Test.** `TestSpacecraftWithoutUpdatesIsRepairedInRescueMode`.
