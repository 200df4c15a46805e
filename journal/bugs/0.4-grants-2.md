# grants-2: During the upgrade from 0.4, a keyed repeat ran twice

Found by a model tester. The fix of [access-11](0.4-access-11.md) caused it.

**How it showed.** Repeated through a gateway of the other release, `plan rollback` was applied again, and `engineer add` gave 409.

**Cause.** A request ID of 0.5 has a digest of the content. A leader of 0.4 compares whole IDs, and one of 0.5 matched no bare key with a record that had a digest.

**Fix.** A gateway omits the digest while another runs 0.4, and the leader matches a bare key with any record of that key.

**Test.** `TestRequestIDHasTheFormatOfAGatewayOfAnEarlierRelease` and `TestKeyOfOtherContentIsRefused`.

**Cost.** A key that is first used during the upgrade is not checked against other content, as in 0.4.
