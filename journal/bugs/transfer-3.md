# transfer-3: a repeated pull gave no file if the payload had lost it

Status: open. The repeat still waits if the plan has a contact and the spacecraft does not answer; if it is interrupted then, the copy stays in the hidden partial file.

Found by a model tester of file transfers.

**Cause.** The earlier reply was stored only if its revalidation succeeded.

**Fix.** It is stored, with the time of its request, if the payload reports an error or the request expires.

**Test.** `TestRepeatedPullStoresTheReplyOfARemovedFile`.

**Cost.** The content can predate a deletion.
