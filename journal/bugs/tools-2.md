# tools-2: a stopped connect exited 0 although a dial was refused during its drain

Found by a model tester of the tools.

**Cause.** A dial that failed was removed from the list that the drain polls. The longer wait of the fix of clients-3 exposed that.

**Fix.** During the drain, it stays there as unsaved.

**Test.** `TestCloseReportsADialThatIsRefusedMeanwhile`.

**Cost.** None.
