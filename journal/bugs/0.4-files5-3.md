# files5-3: a payload that loses its state at every boot installs no push (open)

- **Found by:** a model tester. It is the cost that [files4-2](0.4-files4-2.md) names. Release 0.4 installs the push after one pass.
- **Symptom:** The payload was off during passes, and `.passvpn` was removed before each boot. After four passes, a push of 3 bytes was still `active`.
- **Cause:** Since [limit-5](0.4-limit-5.md), a state that is newer than a job holds it until the gateways release it for that state. The release takes a pass, and the next boot has another state.
- **Test:** `TestLinuxPushIsInstalledAlthoughEachBootLosesTheState`, an expected failure.
- **What to try:** No fix has been tried. The spacecraft outlasts the boot, so it could tell the agent that it has delivered no later job. The gateways could also release a job for any state, and hold later jobs for its path until it has ended.
