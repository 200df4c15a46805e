// Package tcpsplice terminates TCP so that an ACK is a custody acknowledgement,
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
//
// # Structure
//
// The sending half of a connection is a gVisor netstack endpoint, which supplies
// congestion control, loss recovery and zero-window probes. It is created by a
// synthetic handshake when there is something to send, and freed when idle. It
// sees only private addresses and ACKs that this package builds (sender.go).
// The receiving half (receiver.go) does not use netstack, because commits and
// credit determine every field of its ACKs. See journal/tcp-termination.md.
//
// # Concurrency
//
// All exported methods are safe for concurrent use, except that a Conn has one
// writer. The lock order is netstack endpoint, Conn.mutex, Stack.mutex, so no
// endpoint method is called with Conn.mutex held. A Conn has one timer and no
// goroutine.
package tcpsplice
