# review-10: commands never leave a UDP stream that has opened (also leads-31)

**Found by** a model reviewer of the clients on real networks. Behind a firewall that cuts a flow after 2,000 bytes, `send` exited 1 after 39 s. When a path began to drop UDP, it stalled for 30 s.

**Cause.** Probes use TCP, so they saw nothing, and each retry chose UDP again.

**Fix.** A UDP stream whose data gets no answer for 2.5 s and two round trips is closed. After that, or after a timeout of its TLS handshake, the client uses TCP for 5 minutes.

**Test.** `TestUDPStreamIsClosedOnlyIfItsDataIsUnanswered`.

**Cost.** A paused gateway or a network outage also moves the client to TCP, which is slower on a lossy path. A call that only receives notices after its HTTP/2 ping, 15 s later.
