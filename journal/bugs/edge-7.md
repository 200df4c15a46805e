# A stopped connect ignored unsaved HTTP uploads

Found by a model tester of the edge. Plain requests were no relays, so the drain missed them. Since clients-1 they are. Test: TestCloseReportsUnsavedHTTPUpload.

**Cost.** That of [clients-1](clients-1.md).
