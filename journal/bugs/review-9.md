# review-9 = leads-21: a recreated TUN device is never used again

Found by a model tester of the code, and one of earlier leads. Commands to that payload waited through the pass.

**Cause.** A read error ended only the reading goroutine.

**Fix.** The device is opened again: once it exists, if someone else created it, and otherwise at once, with its address and routes.

**Test.** `TestLinuxDeletedTUNIsOpenedAgain`.

**Cost.** None.
