package shard

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// inboxAnswerer confirms the complete inbox streams of a restored cluster with its generation.
type inboxAnswerer struct{ due *loop.WorkQueue[uint64] }

func newInboxAnswerer(context *queueContext) inboxAnswerer {
	return inboxAnswerer{loop.NewWorkQueue(context.loop, 0, func(number uint64) {
		if stream := context.queue.GetStream(number); stream != nil && stream.AwaitsInboxAnswer() {
			command := custody.Command{OwnerEpoch: stream.OwnerEpoch, Append: &custody.Append{IsFIN: true}}
			context.proposeCommand(number, command, fleet.EncodeInboxAnswer(stream.RegistryVersion), nil)
		}
	})}
}

func (a inboxAnswerer) observeStream(stream *custody.Stream) {
	if stream.AwaitsInboxAnswer() {
		a.due.Add(stream.ID.Number)
	}
}
