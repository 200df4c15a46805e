package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// abandonCheckInterval exceeds the time that an attachment takes to renew its watch.
const abandonCheckInterval = 250 * time.Millisecond

// hasAttachment ignores those that the client left for the sender of command, whose RequestID is a HandleID.
// A gateway notices such a departure only at a timeout, if the client's path to it has failed.
func (r *replica) hasAttachment(command *custody.Command) bool {
	q := r.queues[command.Stream.Spacecraft]
	abandon := custody.GetOperation[custody.Abandon](command)
	if q == nil || abandon == nil {
		return false
	}
	w := q.writers.byStream.Get(command.Stream.Number)
	return w != nil && (w.lastAppenderID == 0 || w.lastAppenderID != abandon.RequestID)
}

func (w *writer) recordAppend(handleID uint64, hasAppended bool) {
	if hasAppended {
		w.lastAppenderID = handleID
	} else if handleID != w.lastAppenderID {
		w.lastAppenderID = 0
	}
}

func (r *replica) handleAbandon(call *rpc.Incoming[custody.Command, protocol.StreamReply]) {
	command := call.Request
	timer := r.host.config.Loop.NewTimer(func() {
		if r.hasAttachment(&command) {
			r.handleAbandon(call)
			return
		}
		r.ProposeCommand(command, nil, func(*custody.Result) {
			if !r.hasAttachment(&command) {
				call.Reply(protocol.StreamReply{}, nil)
				return
			}
			// An Attach was in the log ahead of the command.
			r.ProposeCommand(custody.Command{Stream: command.Stream, Operation: &custody.Resume{}}, nil, func(*custody.Result) { r.handleAbandon(call) })
		})
	})
	if call.IsPending() {
		timer.Reset(abandonCheckInterval)
		call.OnCancel(timer.Stop)
	}
}
