# api-9: a rolling restart truncated an idle upload

**Found by** a model tester of the API. The second gateway restart, 35 s after the first, ended `slow_producer | passvpn send` with a RST.

**Cause.** Only saved bytes restarted the retry timeout, so a healthy idle attempt counted as failing.

**Fix.** An attempt that started with nothing to save, and outlasted a probe interval, restarts it too.

**Test.** `TestIdleUploadSurvivesRestartsThatAreFurtherApartThanTheRetryTimeout` (client).

**Cost.** None.
