# links-6: a spacecraft of 0.4 keeps passes-10

Status: open.

- **Found by:** a model, as the remainder of passes-10.
- **Cause:** Its answer to a handshake does not name the key that it has resumed, so the ground replaces that key. See [passes-10](0.4-passes-10.md).
- **Considered, not built:** The ground could fetch under both keys, which would be code only for an earlier release. Keeping the earlier key until the spacecraft's first segment only moves the interval: LOS can also fall between the arrival of the new key and that segment. An update of the spacecraft ends the bug.
- **Test:** `TestBroadcastOfRelease04WorksAfterAHandshakeThatLOSInterrupts` is expected to fail.
