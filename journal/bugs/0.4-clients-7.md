# clients-7: a listener's late RST abandons a stream

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With SYN cookies and reordering, about one stream in 500 to a healthy device was `abandoned` at its handshake.
- **Cause:** A listener resets the probes that overtake the handshake's ACK. That RST was ignored only until the new socket had answered, which could come first.
- **Fix:** For 5 s after such a probe, a RST that a listener could have sent (no ACK, offset 0) ends nothing. A probe at the end of that time decides. A socket's own RST has an ACK, and counts at once.
- **Test:** `TestListenersResetThatItsSocketHasOvertakenEndsNothing`.
- **Cost:** After such a handshake, a socket that vanishes silently is noticed up to 5 s later.
