package statemachine

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file has the rules of the rollback counter. A spacecraft keeps its boot ID across a
// restart if its log provably has every counted command. A stream that is waiting or absent on board was then never
// connected or reported cut by any process of that boot. The rest of the log may still be old. See journal/rollback-counter.md.

// maxRollbackCount distinguishes the consecutive boot IDs of one counter from unrelated, random ones.
const maxRollbackCount = 1000

// IsCounted reports, on board, whether a command may connect or stop a stream that waits for its connection, or unlocks the datagrams.
// The stream may be created by a command that is not yet applied.
func (m *Machine) IsCounted(command *custody.Command) bool {
	queue := m.GetQueue(command.Stream.Spacecraft)
	mayBeWaiting := func(number uint64) bool {
		stream := queue.GetStream(number)
		return stream == nil || (!stream.IsEstablished || stream.AwaitsAcceptance) && stream.In.Stop == custody.StopNone
	}
	switch operation := command.Operation.(type) {
	case *custody.SaveReports:
		// Any other report can stop a stream only with all of its bytes in doubt.
		return slices.ContainsFunc(operation.Reports, func(report custody.PeerReport) bool { return report.IsCut && mayBeWaiting(report.Number) })
	case *custody.Expire, *custody.UnlockDatagrams:
		return true
	case *custody.Receive, *custody.Release, *custody.Merge, *custody.SaveDeadlines:
		return false
	case *custody.Attach:
		return operation.IsEstablished && mayBeWaiting(command.Stream.Number)
	default:
		return command.Stream.Number != 0 && mayBeWaiting(command.Stream.Number)
	}
}

// FindHighestGroundNumber returns the highest number of an unfinished ground-opened stream, or 0.
func (q *Queue) FindHighestGroundNumber() (highest uint64) {
	for number := range q.streams.Iterate {
		highest = max(highest, custody.GetGroundNumber(number))
	}
	return highest
}

// isUnusedByEarlierBoots reports whether the boots since the stream's release shared one counter, and counted nothing for the stream.
func isUnusedByEarlierBoots(p custody.PeerBoot, stream *custody.Stream) bool {
	return p.ID-stream.ReleaseBoot <= maxRollbackCount && custody.GetGroundNumber(stream.ID.Number) > p.HighestLostNumber
}

// MarkRestart notes, on board, that the streams so far come from an earlier process. It is not part of the replicated state.
func (q *Queue) MarkRestart() { q.restartSequence = q.lastSequence }

// countReportedInDoubt allows for an old disk, which lacks bytes that an earlier process gave to the payload.
func (m *Machine) countReportedInDoubt(stream *custody.Stream) uint64 {
	isInterrupted := stream.IsEstablished && stream.In.Stop != custody.StopNone && stream.In.Stop != custody.StopComplete
	if isInterrupted && stream.Sequence <= m.GetQueue(stream.ID.Spacecraft).restartSequence {
		return custody.UnknownInDoubtBytes
	}
	return stream.In.InDoubtBytes
}
