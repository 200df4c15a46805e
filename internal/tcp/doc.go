// Package tcp terminates TCP so that an ACK is a custody acknowledgement,
// and so that any process can take a connection over from committed state.
// It exchanges batches of IPv4 packets, and knows nothing of custody or tunnels.
//
// # Invariants
//
//   - No segment's ACK field covers a byte or a FIN before Conn.Commit does.
//   - The advertised window ends at or below the credit, and Conn.Read returns
//     no byte beyond it.
//   - A connection's state follows from its Record and its Progress. Accepted,
//     dialled and recovered connections all start from those two.
//   - An unknown flow is reset only by Request.Reset.
//   - In no state can a peer take a probe for data, or start the stream at another offset than 0 (probe.go).
//   - No segment with a byte can open a connection, even if it is delayed or duplicated (cookie.go).
//
// # Structure
//
// A machine is the protocol of one connection, without I/O, locks or a clock: it takes the time, segments and
// calls, and returns packets, events and its next deadline. Its sender paces by package congestion,
// detects loss by RACK-TLP (RFC 8985), and finds the path MTU (RFC 1191 and 4821).
// A Conn drives a machine with one timer. A Stack routes packets to Conns.
// See journal/tcp-termination.md and journal/tcp-sender.md.
//
// # Concurrency
//
// A Stack and its connections belong to one event loop, and have no lock or goroutine.
// BlockingStack serves goroutines instead.
package tcp
