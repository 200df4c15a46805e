# old-47: a removed gateway's link key works until the spacecraft's next two-way pass

Status: open. No fix is possible for that interval. A report of the spacecraft that have revoked the key was not attempted.

**Found by** a model tester, by reading.

**Why.** Until a message reaches it, a spacecraft is in the same state whether or not the key was revoked, and it must accept the key in the second case. A key that expires by itself would strand a spacecraft after a long outage. The revocation has three copies on board, and each handshake restores a lost one.

**Test.** The expected failure `TestRemovedGatewayIsRefusedBeforeTheNextHandshake` runs both ends in one process. The old key gets a session and a frame accepted, unless a handshake has carried the revocation.
