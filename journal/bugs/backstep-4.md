# backstep-4: no receipt confirms a step after a further backward correction

**Found by** a model tester of [link time](../link-time.md), with separate processes. b2624549 does not have it.

Status: fixed.

**Symptom.** After two backward steps and a two-way pass, a crash of a spacecraft without a counter failed a new, locked command.

**Cause.** The second, hidden correction left `UnconfirmedStepAt` in the future, so `IsStepConfirmedBy` rejected every receipt.

**Fix.** `forgetTimes` lowers it to the current time.

**Test.** `TestReceiptAfterAHiddenCorrectionConfirmsAnEarlierStep` fails without the fix. With separate processes, the command is delivered.

**Cost.** None.
