# tools-11: no deletion freed a push to the agent's directory

- **Found by:** a model tester.
- **Symptom:** Its blob stayed after all of its files were deleted.
- **Cause:** A deletion clears the versions at and below its path, and no deletion can name the root.
- **Fix:** A deletion of one of those files is recorded, and the last clears the root's version. Clearing it at the first would cost the base of every later delta.
- **Test:** `TestDeletionOfAllItsFilesFreesAPushToTheRoot`.
- **Cost:** A deletion reads up to 256 MiB of that content. Larger content is freed by the first deletion.
