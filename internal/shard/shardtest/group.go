package shardtest

import (
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// memoryGroup is a replication.Group with one replica that always leads.
type memoryGroup struct {
	loop      loop.Loop
	machine   replication.StateMachine
	lastIndex uint64
	bodies    map[uint64][]byte
}

func (g *memoryGroup) Propose(command, body []byte, done func(any, error)) {
	g.loop.Post(func() {
		if g.lastIndex++; len(body) > 0 {
			g.bodies[g.lastIndex] = body
		}
		result := g.machine.Apply(replication.Entry{Index: g.lastIndex, Command: command, BodyBytes: len(body)})
		if done != nil {
			done(result, nil)
		}
	})
}

func (*memoryGroup) IsThrottled(bool) bool { return false }

func (*memoryGroup) SetRebuilding(bool) {}

func (g *memoryGroup) ReadBody(index uint64, done func([]byte, error)) {
	g.loop.Post(func() {
		if body := g.bodies[index]; body != nil {
			done(body, nil)
		} else {
			done(nil, replication.ErrBodyUnavailable)
		}
	})
}

func (g *memoryGroup) FreeBody(index uint64) {
	if g.bodies[index] == nil {
		panic(fmt.Sprintf("body %d was freed twice", index))
	}
	delete(g.bodies, index)
}

func (*memoryGroup) Halt(err error) { panic(err) }
