package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file decides which boot of a spacecraft may connect a stream: the one to which it was released, or a
// successor whose rollback counter proves that it was never connected (counter.go). No decision compares times.

// mayOpen reports whether the peer may still be asked to create the stream. If
// an earlier boot of the spacecraft could have received bytes, sending them
// again could run a command twice.
func (m *Machine) mayOpen(stream *custody.Stream, peer custody.PeerBoot) bool {
	return !stream.IsPeerKnown && !stream.IsOverridden && !m.mayHaveReachedOtherBoot(stream, peer)
}

// mayHaveReachedOtherBoot reports, on the ground, whether the peer's record of the stream, if it has one, may lack a connection.
func (m *Machine) mayHaveReachedOtherBoot(stream *custody.Stream, peer custody.PeerBoot) bool {
	return !m.isOnBoard && stream.Out.SendLimit > 0 && stream.ReleaseBoot != peer.ID && !isUnusedByEarlierBoots(peer, stream)
}

// needsNewRelease reports whether a leader must commit a release before it asks a restarted process to create the stream.
// A deposed leader cannot commit, and so cannot reopen a stream that was delivered and deleted without its knowledge.
func (m *Machine) needsNewRelease(stream *custody.Stream, peer custody.PeerBoot) bool {
	return !m.isOnBoard && m.mayOpen(stream, peer) && stream.Out.IsSending() && stream.Out.SendLimit > 0 && stream.ReleaseProcess != peer.Process
}

// applyBootReport applies the part of a report that decides which boot may connect the stream. It returns false if none may.
func (t *transaction) applyBootReport(stream *custody.Stream, report *custody.Report, peer custody.PeerBoot) bool {
	if t.isOnBoard {
		return applyConnectPermission(stream, report, peer.ID)
	}
	if !t.mayHaveReachedOtherBoot(stream, peer) || isProvenUnconnected(stream, report) {
		moveToBoot(stream, peer.ID)
		return true
	}
	// A spacecraft without a proof fails a waiting stream itself, when it gets IsConnected.
	return report.ShutdownProof == 0 || report.Stop != custody.StopNone
}

// applyConnectPermission is applyBootReport on board. A stream with a ShutdownProof waits for the ground's answer to it.
func applyConnectPermission(s *custody.Stream, report *custody.Report, bootID uint64) bool {
	switch {
	case s.IsEstablished:
		return true
	case report.IsConnected:
		s.ConnectBoot = 0
		return s.ShutdownProof != 0
	default:
		s.ConnectBoot, s.ShutdownProof = bootID, 0
		return true
	}
}

// isProvenUnconnected reports, on the ground, whether ReleaseBoot has shut down without connecting the stream.
func isProvenUnconnected(s *custody.Stream, report *custody.Report) bool {
	return s.ShutdownProof != 0 && s.ShutdownProof == report.ShutdownProof && s.Out.Delivered == 0 && s.In.PeerSaved == 0
}

// moveToBoot voids the ShutdownProof, which a copy of the disk could present again.
func moveToBoot(s *custody.Stream, bootID uint64) { s.ReleaseBoot, s.ShutdownProof = bootID, 0 }

// BuildUnknownReport returns a spacecraft's report on a stream that it does not have.
func (q *Queue) BuildUnknownReport(number uint64) custody.Report {
	return custody.Report{Number: number, IsUnknown: true, ShutdownProof: q.stoppedBoot}
}
