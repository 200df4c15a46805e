# files-32: an earlier directory replaced a later image's index

Found by a model tester of file transfers.

**Symptom.** An earlier directory push arrived after an image push below it, and replaced `index.json`.

**Cause.** The agent ignored the records of a file's ancestors.

**Fix.** A later file or image at an ancestor supersedes a file, and a later change of one of an image's files supersedes the image.

**Test.** `TestImageReplacesEarlierContent`.

**Cost.** One more record read for each directory level.
