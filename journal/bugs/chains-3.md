# chains-3: a staged command waited for the deadline of a delivered stream

Status: fixed. A regression of the fix of [witness-5](witness-5.md).

Found by a model tester of dependencies.

**Symptom.** In a pass without a backhaul, a command behind an expired one also waited for the deadline of an earlier stream that an uplink-only pass had delivered.

**Cause.** A report has one fallback. The link extended custody's past the delivered stream, which raised its deadline.

**Fix.** The link extends a fallback of custody only past predecessors that do not raise its deadline.

**Test.** `TestStagedOpeningNeverPostponesTheFallbackOfCustody` fails without the fix. On real processes the command arrives 1 s after its predecessor expires.

**Cost.** If the earlier stream was lost instead, the command waits for the next pass, as it did before the fix of witness-5. The ground cannot distinguish the two cases.
