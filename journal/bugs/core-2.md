# core-2: a live-only port accepts a command during a receive-only pass

Found by a model tester of the core. The command ran at the next AOS.

**Cause.** `Backhaul.IsInContact` counted routes without an uplink.

**Fix.** It requires an uplink.

**Test.** `TestReceiveOnlyPassIsNoContactForCommands`.

**Cost.** None.
