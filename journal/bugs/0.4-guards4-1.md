# guards4-1: `connect` of a valid device exited after its token was replaced

- **Found by:** a model tester, in the fix of [guards3-4](0.4-guards3-4.md). Release 0.4 does not have it.
- **Symptom:** After the token's replacement, 5 s without a network, or one gateway's blocked UDP port, made `connect` exit and reset every connection.
- **Cause:** With a rejected token, one handshake that went unanswered for 0.8 s counted as a revocation. Silence is missing information.
- **Fix:** `connect` then asks a gateway, with its public key in the header `Passvpn-Device-Key`, and exits only on the reason `device_revoked`. A gateway of 0.4 ignores the header, and `connect` keeps waiting.
  Requiring healthy gateways or a longer silence was rejected: a network that blocks UDP looks the same.
- **Test:** `TestSessionOfAValidDeviceWithARejectedTokenOutlastsAnOutage`. The test of guards3-4 had expected the exit for a valid device, and now revokes it.
- **Cost:** Whoever has a device's public key can learn whether it is valid.
