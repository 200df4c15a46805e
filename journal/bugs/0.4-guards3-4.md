# guards3-4: `connect` hung after a revocation during a gateway fault

- **Found by:** a model tester.
- **Symptom:** If a gateway was killed, paused or cut off at about the time of `device revoke` or `retire`, or a restore followed, the local connections of `connect` got no reset. They accepted bytes for over 120 s.
- **Cause:** Only the gateway that has the device's session can send the reset. Afterwards every gateway ignores the key. A profile from a sign-in ends with its token, but another one's device may outlive that, so `connect` went on.
- **Fix:** With a rejected token, `connect` exits once a WireGuard handshake goes unanswered. Exiting at the token's rejection alone was rejected, because replacing a token would then cut every connection.
- **Test:** `TestSessionWithARejectedTokenEndsOnceNoGatewayAnswersItsKey`.
- **Cost:** A `connect` whose token alone is invalid no longer outlasts an outage. It could not have been started again either. A stock WireGuard client still has only its TCP timeouts.
