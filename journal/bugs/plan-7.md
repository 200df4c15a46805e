# plan-7: the readers drop or misread rows silently

**Found by** a model tester of the plan and estimates. Seven inputs gave exit 0 and a wrong plan or fleet.

**Cause.** Any line above the header was a title and any line with `#` a comment; a cancellation applied only to existing contacts; `-420` was read as hours and minutes; GMAT observers were counted by their rows; `encoding/json` merges repeated keys; the fleet file's TLE was not parsed.

**Fix.** Each ambiguous input is refused with its line. A title or comment counts as a row if it has every required column and a number or date. A commented row is accepted where its first cell cannot begin with `#`. Every JSON configuration file is checked for repeated keys.

**Test.** `TestAmbiguousRowsAreRefused`, `TestTitlesCommentsAndRebookingsAreAccepted`, `TestObserverWithoutEventsGetsNoOtherObserversWindows`, `TestLoadConfigNamesTheCause`, `TestInvalidFleetFileWritesNothing`.

**Cost.** A node whose configuration repeats a key does not start until it is corrected.
