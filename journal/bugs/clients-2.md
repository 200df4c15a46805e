# clients-2: a stopped connect discarded the rest of a reply, and exited 0

Found by a model tester of the clients.

**Cause.** Bytes were acknowledged on arrival (see edge-3), and the drain looked only at the uplink.

**Fix.** The drain also waits, within its 30 s, while a tool lacks bytes that have arrived or is still receiving. If that time does not suffice, `connect` exits 1 and names the connection. The rest is then that of any client that has gone: kept up to 1 MiB, and otherwise discarded with a `reply_discarded` event.

**Test.** `TestLinuxCloseWaitsForASlowReader`, `TestLinuxUnreadReplyIsReportedAndNotAcknowledged`.

**Cost.** A stop during a long download takes 30 s, unless a second signal ends it.
