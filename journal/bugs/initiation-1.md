# initiation-1: each gateway answers a recorded WireGuard initiation once

This page describes release 0.3. [A later decision](../overload.md) closes what it leaves open.

Status: open. It was part of [old-50](old-50.md).

- **Found by:** a model reviewer, by reading.
- **Symptom:** A second gateway answers an initiation that the first has answered. Only the device can read the answer.
- **Cause:** The gateways do not share the initiations that they have seen.
- **Fix:** None was attempted.
- **Test:** The expected failure `TestNoGatewayAnswersARepeatedInitiation`, in one process.
- **Cost:** A fix needs a commit before each handshake, so a gateway without a quorum could no longer send refusals.
