# preload-1: the first handshake discards a preload, and a backhaul failure then wastes the pass

Status: closed by [the deletion of preloading](../station-staging.md#preloading-is-deleted). The rest describes release 0.3.

**Found by** `passvpn demo`, which failed in 4 of 40 runs on a busy machine (733a6d77: 3 of 40).

**Symptom.** A station holds a preload of 4 MB for a spacecraft that was never heard. Its backhaul is cut just after the first handshake. It then carried 4 to 54 kB in the demo, and 210 kB in the script.

**Cause.** The first handshake changes the grant's key tag, so `Relay.applyGrant` replaces the spool. The leader seals the bytes again, and during a pass sends them at four times the uplink rate: 4 s for 4 MB at 2 Mbit/s.

**Why it is open.** These options were judged from the code, and none was built:

- Keeping the old spool gains nothing. A spacecraft accepts a permit without its boot's secret only before its first session, and uses preloaded bytes only up to a limit that the leader sends through that session.
- The leader could release the whole preload at the handshake, and the spacecraft accept it afterwards. That is a negotiated change of all three roles, in the rule that keeps a recorded segment from running in another boot.
- A faster refill shortens the window without closing it, and a burst on the backhaul delays live traffic.

**Test.** `test/knownbugs/passes/handshake_discards_preload.py`. Its control, with a spacecraft that was heard before, delivers all 4 MB.

**The demo** took the preload for a staged upload. Since ed7358c2 it also waits for the first delivery before it checks the spool and cuts the backhaul, and 0 of 60 runs failed. That avoids the trigger, and does not fix this bug.
