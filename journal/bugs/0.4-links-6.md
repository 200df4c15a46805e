# links-6: a spacecraft of 0.4 keeps passes-10

Status: open.

- **Found by:** a model, as the remainder of passes-10.
- **Cause:** Its answer to a handshake does not name the key that it has resumed, so the ground replaces that key. See [passes-10](0.4-passes-10.md).
- **Why no choice of key fixes it:** 0.4 derives a key from its new process's secret, so no salt gives the resumed one. It changes key when the salt arrives, and says nothing of a missing key, so the ground must send one.
  If LOS follows that, the ground has the same inputs whether the salt has arrived or not. Any one key is wrong in one of the cases, and postponing the salt only moves that interval.
- **Not built:** Accepting both keys. The log, the stations' check of frames and the holders' subscriptions each have one, so it changes a stored format and two protocols, only for an earlier release. An update of the spacecraft ends the bug, and needs a two-way pass, which also ends the stall.
- **Test:** `TestBroadcastOfRelease04WorksAfterAHandshakeThatLOSInterrupts` is expected to fail.
