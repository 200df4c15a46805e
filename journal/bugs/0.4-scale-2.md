# scale-2: gateways refused customers beside idle cores

- **Found by:** a model tester, with four fleets on three gateways of 8 cores.
- **Symptom:** 488,000 refusals as `overloaded`, of which the checker called 5,604 wrongful, while 2 to 3.4 cores of each machine were idle.
- **Cause:** A burst of about 0.3 s on any loop of any gateway counted as saturation on all of them, for over a second. The limit of work in flight then shrank toward a commit delay that bursts and write ticks had put out of reach. Slow listings counted in that delay. The main loop is nearly always busy at that scale, whatever is admitted.
- **Fix:** A gateway is saturated only if it has not caught up for a second, and the main loop is judged by its lateness. The limit grows whenever it leaves time idle. Admission, downloads and checkpoints share that one signal. Listings hold no part of the limit. See [the options](../overload.md#a-burst-was-taken-for-a-lack-of-cpu-time).
  After a fault, [active devices move](../device-balance.md) to the gateway that has returned, and the heaviest customers [get room as soon as the saturation ends](../overload.md#after-a-burst).
- **Test:** `TestDeviceIsOfferedBetweenItsWritesButNotDuringADownload`, `TestHeavyCustomersGetRoomSoonAfterABurst`, `TestOnlyALoadThatLastsIsAnOverload`, `TestLoopIsSaturatedOnlyIfItDoesNotCatchUp`, `TestBusyMainLoopIsSaturatedOnlyIfItStaysLate`, `TestWindowGrowsOnceItLeavesCPUTimeIdleAlthoughCommitsAreSlow`, `TestSlowListingsDoNotShrinkTheWindow`. The third replaces two tests that expected a burst of 0.5 s beside a fast disk to be an overload.
- **Cost:** A real overload is noticed up to 0.7 s later, and its commits take 0.1 s longer. The slowest commands of light customers then take up to twice as long.
- **Result:** Two drained runs at that size had 35,000 and 50,000 refusals, none within a share, and all within 10 s of a fault's start. The survivors of a fault are then saturated for a second or two.
