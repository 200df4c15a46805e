# leads-34: join wrote a revoked gateway key

**Found by** a model tester who followed earlier testers' leads. The key was rotated after the invitation.

**Cause.** The profile was a copy of the invitation.

**Fix.** `join` refreshes the profile.

**Test.** `TestWireGuardKeyRotationKeepsConnectionsOpen`.

**Cost.** One more request.
