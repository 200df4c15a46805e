# imagery-13: leftover parts created a stored file again

Found by a model tester.

**Symptom.** The store failed the deletion of a joined file's parts. After a consumer had removed the object, it reappeared.

**Cause.** Only the exporter's memory knew that the parts were finished, and the error was dropped.

**Fix.** A replicated record says that a transfer is stored, and its parts are then only removed. A failed removal is logged and repeated, and keeps the exporter running.

**Test.** `TestLeftoverPartsCreateNoSecondObject`.

**Cost.** One commit for each large file, and up to 512 KiB of records for each customer and spacecraft.
