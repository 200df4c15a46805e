# tools-4: `device revoke` omits an `unconfirmed` stream that the device wrote to

**Found by** a model tester of the clients. The command said that all was cancelled, and the stream then ran.

**Cause.** The fix of operator-20 cancels such streams, but the filter by device compared only the device that opened one.

**Fix.** The filter also matches the devices that wrote to or retried a stream. Archived streams, which are no longer pending, are indexed only by the first.

**Test.** `TestDeviceFilterSelectsStreamsThatTheDeviceWroteTo`.

**Cost.** `stream cancel --device` also selects those streams.
