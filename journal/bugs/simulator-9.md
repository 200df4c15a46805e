# simulator-9: commands were released while a pass had no uplink

**Found by** the simulator, with seed 1000009300375.

**Symptom.** A spacecraft without a counter crashed in a gap. Its next pass began without an uplink, and it was restarted with SIGTERM before the uplink came. A waiting command, which nothing had transmitted, ended `failed` with `spacecraft_state_lost`.

**Cause.** A contact that has an uplink at any time has a stager, which released live streams whenever the modem was locked, also at an uplink rate of 0. They were released to the crashed boot, without waiting for an answer, and the later shutdown proves nothing about that boot.

**Fix.** `mayGoLive` requires an uplink. The seed passes. With separate processes, 733a6d77 fails the command. Now it stays `queued`, and is delivered 0.5 s after the uplink begins.

**Test.** `TestLiveStreamIsNotReleasedWhileAPassHasNoUplink`.

**Cost.** None measured.
