package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// barrierQueue holds the reads that arrived after the barrier in flight was proposed. They share the next one.
type barrierQueue struct{ reads []func() }

// runAfterBarrier makes read linearizable: it runs once an entry proposed after this call is applied under this leadership.
func (r *replica) runAfterBarrier(read func()) {
	if r.barriers == nil {
		r.proposeBarrier([]func(){read})
	} else {
		r.barriers.reads = append(r.barriers.reads, read)
	}
}

// withBarrier makes a handler that replies at once linearizable.
func withBarrier[Request, Response any](handler func(*replica, *rpc.Incoming[Request, Response])) func(*replica, *rpc.Incoming[Request, Response]) {
	return func(r *replica, call *rpc.Incoming[Request, Response]) {
		r.runAfterBarrier(func() { handler(r, call) })
	}
}

func (r *replica) proposeBarrier(reads []func()) {
	next := &barrierQueue{}
	r.barriers = next
	r.SubmitProposal(custody.Command{}, nil, func(result *custody.Result) {
		if r.barriers != next {
			return
		}
		if r.barriers = nil; len(next.reads) > 0 {
			r.proposeBarrier(next.reads)
		}
		if result != nil {
			for _, read := range reads {
				read()
			}
		}
	})
}
