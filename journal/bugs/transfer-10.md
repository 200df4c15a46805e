# transfer-10: a file named like an earlier key's directory was never exported to SeaweedFS

Found by a model tester of file transfers.

**Cause.** That store answers HEAD with 404 and the conditional write with 412, so each attempt selected the same name.

**Fix.** A name that conflicts twice, although it was found absent both times, is skipped for the next candidate.

**Test.** `TestNameOfAnInvisibleDirectoryIsSkipped`.

**Cost.** Such a file is uploaded three times.
