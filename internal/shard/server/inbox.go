package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// inboxAnswerer confirms the complete inbox streams of a restored or overridden shard with fleet.EncodeInboxAnswer.
type inboxAnswerer struct {
	machine *custody.Machine
	due     *loop.WorkQueue[uint64]
}

func newInboxAnswerer(context *queueContext) inboxAnswerer {
	machine := context.shard.machine
	return inboxAnswerer{machine, loop.NewWorkQueue(context.loop, 0, func(number uint64) {
		if stream := context.queue.GetStream(number); stream != nil && machine.GetInboxAnswer(stream) != nil {
			command := custody.Command{OwnerEpoch: stream.OwnerEpoch, Append: &custody.Append{IsFIN: true}}
			context.proposeCommand(number, command, machine.GetInboxAnswer(stream), nil)
		}
	})}
}

func (a inboxAnswerer) observeStream(stream *custody.Stream) {
	if a.machine.GetInboxAnswer(stream) != nil {
		a.due.Add(stream.ID.Number)
	}
}
