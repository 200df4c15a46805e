package custody

import (
	"slices"

	"passvpn/internal/custody/admission"
)

// Position is the number of bytes that the link must carry until a stream's saved bytes are delivered.
type Position struct {
	Stream *Stream
	Bytes  uint64
}

// ListPositions models the link's scheduler for each stream with pending bytes:
// within a customer and priority, small streams go first, then the oldest.
func (q *Queue) ListPositions() []Position {
	isSmall := func(stream *Stream) bool { return stream.Out.CountPendingBytes() <= admission.SmallStreamBytes }
	streams := slices.Concat(
		q.ListStreams(func(stream *Stream) bool { return stream.Out.CountPendingBytes() > 0 && isSmall(stream) }),
		q.ListStreams(func(stream *Stream) bool { return !isSmall(stream) }))
	positions := make([]Position, len(streams))
	classBytes := map[Class]int64{}
	for index, stream := range streams {
		class := Class{Customer: stream.Spec.Customer, Priority: stream.Spec.Priority}
		classBytes[class] += int64(stream.Out.CountPendingBytes())
		positions[index] = Position{stream, uint64(admission.CountLinkBytes(q.usage, class.Customer, class.Priority, classBytes[class]))}
	}
	return positions
}

func (t *transaction) setEstimates(estimates []Estimate) {
	for _, estimate := range estimates {
		stream := t.queue.streams[estimate.Number]
		if stream == nil || stream.Out.CountPendingBytes() == 0 {
			continue
		}
		if stream.EstimatedPassEnd != 0 && (estimate.Arrival == 0 || estimate.Arrival > stream.EstimatedPassEnd) {
			event := stream.BuildEvent(EventDelayed)
			event.EstimatedDelivery = estimate.Arrival
			t.addEvent(event)
		}
		stream.EstimatedPassEnd = estimate.PassEnd
	}
}
