# connect acknowledged replies that no tool got (also edge-4)

Found by a model tester of the edge, with departed and slow tools. Bytes were acknowledged on arrival; now only once the tool's socket has acknowledged them. On macOS and Windows that is still when they are written to the socket. Tests: TestLinuxReplyToClosedSocketIsNotAcknowledged, and for a slow reader TestLinuxUnreadReplyIsReportedAndNotAcknowledged. Cost: polling of the send queue; throughput was not measured.
