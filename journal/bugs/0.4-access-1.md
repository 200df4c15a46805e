# access-1: A digest alone gave a restricted account any blob of its customer

Found by a model tester.

**How it showed.** Two overlapping empty uploads for a known digest let the account push, and then pull, the blob.

**Cause.** The blob table accepts the commit of a missing upload if the blob exists, so that a commit can be repeated. `UploadBlob` took that success for proof of possession.

**Fix.** `blob.Upload.Commit` compares the digest of its own bytes, for every caller. The logged command is unchanged.

**Test.** `TestDigestAloneProvesNoPossessionOfABlob`.
