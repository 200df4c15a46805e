# edge-8: `proxy` withheld the payload's FIN on a socket

**Found by** a model tester of the edge. With stdin and stdout on one socket, the tool never saw the end of the reply.

**Cause.** Closing stdout left the socket open through stdin.

**Fix.** `proxy` shuts down a socket for writing before it closes it.

**Test.** `TestProxyPassesTheFINOnToASocketThatIsAlsoItsInput` (cli).

**Cost.** None.
