# A stopped connect did not wait

Found by a model tester of the clients. The drain ignored FINs, and ended after 2 s without progress. It now waits 30 s for both. Tests: TestCloseReportsUnsavedFIN, TestCloseOutlastsAnOutageWithUnsavedBytes. Cost: a stop in an outage takes 30 s.
