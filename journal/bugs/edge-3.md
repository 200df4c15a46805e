# connect acknowledged replies that no tool got (also edge-4)

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

Found by a model tester of the edge, with departed and slow tools. Bytes were acknowledged on arrival; now only once the tool's socket has acknowledged them. On macOS and Windows that is still when they are written to the socket. Tests: TestLinuxReplyToClosedSocketIsNotAcknowledged, and for a slow reader TestLinuxUnreadReplyIsReportedAndNotAcknowledged. Cost: polling of the send queue; throughput was not measured.

**What remains.** The expected failure `packages/connect_acknowledges_early.py` builds the package with the socket code of macOS and Windows, and runs the first test on Linux: all 5 bytes for a closed tool are acknowledged. It has not run on those systems.
