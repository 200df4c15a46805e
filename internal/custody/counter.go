package custody

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has the rules of the rollback counter. A spacecraft keeps its boot ID across a
// restart if its log provably has every counted command. A stream that is waiting or absent on board was then never
// connected or reported cut by any process of that boot. The rest of the log may still be old. See journal/rollback-counter.md.

// unknownInDoubtBytes exceeds any stream's length. The ground reduces it to what it has released.
const unknownInDoubtBytes = 1 << 48

// maxRollbackCount distinguishes the consecutive boot IDs of one counter from unrelated, random ones.
const maxRollbackCount = 1000

// IsCounted reports, on board, whether a command may connect or stop a stream that waits for its connection, or unlocks the datagrams.
// The stream may be created by a command that is not yet applied.
func (m *Machine) IsCounted(command *Command) bool {
	queue := m.GetQueue(command.Stream.Spacecraft)
	mayBeWaiting := func(number uint64) bool {
		stream := queue.GetStream(number)
		return stream == nil || (!stream.IsEstablished || stream.AwaitsAcceptance) && stream.In.Stop == StopNone
	}
	switch operation := command.Operation.(type) {
	case *SaveReports:
		// Any other report can stop a stream only with all of its bytes in doubt.
		return slices.ContainsFunc(operation.Reports, func(report PeerReport) bool { return report.IsCut && mayBeWaiting(report.Number) })
	case *Expire, *UnlockDatagrams:
		return true
	case *Receive, *Release, *Merge, *SaveDeadlines:
		return false
	case *Attach:
		return operation.IsEstablished && mayBeWaiting(command.Stream.Number)
	default:
		return command.Stream.Number != 0 && mayBeWaiting(command.Stream.Number)
	}
}

// FindHighestGroundNumber returns the highest number of a ground-opened stream that the command names, or 0.
func (c *Command) FindHighestGroundNumber() uint64 {
	highest := getGroundNumber(c.Stream.Number)
	if save := GetOperation[SaveReports](c); save != nil {
		for index := range save.Reports {
			highest = max(highest, getGroundNumber(save.Reports[index].Number))
		}
	}
	return highest
}

// FindHighestGroundNumber returns the highest number of an unfinished ground-opened stream, or 0.
func (q *Queue) FindHighestGroundNumber() (highest uint64) {
	for number := range q.streams {
		highest = max(highest, getGroundNumber(number))
	}
	return highest
}

func getGroundNumber(number uint64) uint64 {
	if (fleet.StreamID{Number: number}).IsFromSpace() {
		return 0
	}
	return number
}

// isUnusedByEarlierBoots reports whether the boots since the stream's release shared one counter, and counted nothing for the stream.
func (p PeerBoot) isUnusedByEarlierBoots(stream *Stream) bool {
	return p.ID-stream.ReleaseBoot <= maxRollbackCount && getGroundNumber(stream.ID.Number) > p.HighestLostNumber
}

// MarkRestart notes, on board, that the streams so far come from an earlier process. It is not part of the replicated state.
func (q *Queue) MarkRestart() { q.restartSequence = q.lastSequence }

// countReportedInDoubt allows for an old disk, which lacks bytes that an earlier process gave to the payload.
func (m *Machine) countReportedInDoubt(stream *Stream) uint64 {
	isInterrupted := stream.IsEstablished && stream.In.Stop != StopNone && stream.In.Stop != StopComplete
	if isInterrupted && stream.Sequence <= m.GetQueue(stream.ID.Spacecraft).restartSequence {
		return unknownInDoubtBytes
	}
	return stream.In.InDoubtBytes
}
