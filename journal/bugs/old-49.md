# old-49: the API over UDP could be filled by eight hosts, or cut by an ICMP error

**Found by** a model reviewer, by reading.

**Cause.** Streams without a token counted toward the limit. A client closed its stream at any ICMP error, which nothing authenticates.

**Fix.** A new stream already evicts one that has not authenticated. After an ICMP error, the client now asks the server for a cookie, and closes only if no datagram arrives.

**Test.** `TestUDPStreamOutlivesAnICMPErrorIfTheServerAnswers`.

**Cost.** A client notices a killed gateway two round trips and 50 ms later.
