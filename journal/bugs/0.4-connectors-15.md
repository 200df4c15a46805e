# connectors-15: `receive --follow` wrote into a renamed directory

Found by a model tester.

**Symptom.** After `mv imagery yesterday`, files went to `yesterday`, and their printed paths did not exist.

**Cause.** The directory was opened once.

**Fix.** Each poll opens the path again if it names another directory. The parts of incomplete files are still joined from the old one.

**Test.** `TestReceiverFollowsThePathOfItsDestination`.
