# A reply behind a zero window never continued after a rebuild

- **Found by:** a model tester of dialling. The fix of known-1 caused it.
- **Symptom:** 4.06 of 9 MB arrived after a restart, and the server stayed in its persist state.
- **Cause:** ACKs that avoid a SYN cookie start beyond SND.NXT, and raise the peer's SND.WL1. A rebuilt connection did not know that, so Linux ignored its windows. A reply in small segments also moved that offset without a bound.
- **Fix:** The offset is at most 15 bytes beyond SND.NXT, and a rebuilt connection assumes the highest that an earlier owner can have used.
- **Test:** `TestLinuxServerTakesTheWindowOfARebuiltConnection`, `TestACKStaysNearTheNextOffsetWhileAReplyArrivesInSmallSegments`.
- **Cost:** None measured.
