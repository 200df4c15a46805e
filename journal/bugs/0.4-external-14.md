# external-14: One poll that timed out ended the device flow

Found by a model tester.

**How it showed.** The person had to start again with a new code.

**Cause.** `DeviceAccessToken` of `x/oauth2` returns at the first transport error.

**Fix.** The flow polls again at twice the interval, as RFC 8628 says, and ends at the fifth failure.

**Test.** `TestDeviceFlowPollsAgainAfterATimeout`.
