# review-6: every command fails while the first name server is down

**Found by** a model reviewer of the clients on real networks. Commands exited 1 after 5 s.

**Cause.** The 5 s connect timeout included the lookup, whose own timeout for one server is 5 s.

**Fix.** The timeout stops during a lookup and restarts after it. Calls dial the address that the probe reached, so there is one lookup for each gateway.

**Test.** `TestSlowNameServerOnlyDelaysACall`.

**Cost.** With no name server at all, a command fails after the resolver's timeouts, and not after 5 s.
