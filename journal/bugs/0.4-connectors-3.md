# connectors-3: the repeat of a fleet's pull fetched finished targets again

Found by a model tester.

**Symptom.** After an interruption, each target that had finished sent all of its files again, in another pass.

**Cause.** A target's record was removed when that target succeeded, although the command had not.

**Fix.** Records stay until every target has succeeded. After an interruption the repeat takes the stored reply once, and otherwise asks only for changes.

**Test.** `TestFinishedTargetSendsNothingAgainAfterAnotherHasNotFinished`.
