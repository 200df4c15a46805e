# A cut HTTP upload ended with a FIN

Found by a model tester of the edge. http.Transport closed cancelled requests cleanly. The relay of clients-1 resets an incomplete body. Test: TestHTTPProxyResetsIncompleteUpload.

**Cost.** That of [clients-1](clients-1.md).
