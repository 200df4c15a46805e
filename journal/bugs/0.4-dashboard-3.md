# dashboard-3: an outage showed after up to 12 s

Found by a model tester.

**Symptom.** With all gateways killed, the badge said "healthy" for 10.5 to 12 s, and a reload gave an empty page.

**Cause.** The poll interval of 2 s and the request timeouts of 8 and 10 s added up to the promise or more.

**Fix.** The timeouts are 6 and 7 s, and the page says that it waits for a gateway.

**Test.** `TestOutageShowsWithinItsDocumentedTime`, in Chromium.
