# api-22: `content_crc64` revealed short commands

**Found by** a model tester of the API. An operator or colleague recovered eight unknown bytes of a keyed command from its CRC.

**Cause.** Every viewer of a stream got the CRC.

**Fix.** Only the accounts that may read the stream get it.

**Test.** `TestContentHashIsOnlyForThoseWhoMayRead` (httpapi).

**Cost.** None.
