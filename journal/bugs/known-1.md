# A SYN cookie ran a command twice

A model tester of the known bugs found it. After a pause of 0.25 s or 0.1 s of loss, up to 53 of 1,000 commands ran twice.

**Cause.** The edge retransmitted the first segment after the server had reset its socket, and the cookie validated it as a new connection.

**Fix.** No byte is sent before the peer has shown a socket. A segment whose offsets a cookie could validate then starts up to 15 bytes early, with bytes that a socket discards and a listener resets.
That depends on no timing, so it also covers a socket that closed without a RST. A probe before each retransmission was rejected, since the socket can close between the two.
A FIN without bytes is not padded, because Linux would count the padding as unread. It can still open an empty second connection.

**Test.** `TestLinuxListenerDoesNotAcceptARetransmissionAsANewConnection`, `TestLinuxListenerGetsNoByteBeforeItHasASocket`. Four bursts of 1,000 commands with pauses or loss had no duplicate.

**Cost.** One round trip to the receiver before the first byte. Its TCP must trim overlapping segments, as RFC 9293 requires.

**Adapted script.** No byte now precedes the receiver's first ACK, so the loss starts when the command arrives, and must include the RST. Both directions were run. It shows the bug on 73b1aa6, and holds on cfc28778.
