# api-18: six small faults of the stream API

**Found by** a model tester of the API. `stream read --release` refused a tunnel stream whose client had gone; `stream list PAYLOAD` listed the spacecraft's other payloads; a token without a device could write and retry; an empty `--after` was ignored; a keyed upload could not be resumed on a new device; a retired device of a removed engineer could not be revoked.

**Cause.** Each of the first four lacked one check.

**Fix.** Those checks are added. An empty `--after`, `--idempotency-key` or filter of `cancel` and `retry` is a usage error. An append checks its writer's device (operator-20), and a removed account has a tombstone (operator-6).

**Test.** `TestTokenWithoutADeviceCannotSend`, `TestListingOfAPayloadOmitsItsNeighbor` (httpapi), `TestEmptyConditionIsAUsageError` (cli). The first has only its script.

**Cost.** Scripts that passed such empty values now exit 2.
