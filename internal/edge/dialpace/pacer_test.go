package dialpace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// serverModel is a Linux listener whose program serves one connection at a time.
type serverModel struct {
	t       *testing.T
	random  *rand.Rand
	backlog int
	// queue starts with the connection in service.
	queue, dials []*Ticket
	isAnswered   map[*Ticket]bool
}

func (m *serverModel) isFull() bool { return len(m.queue)-1 > m.backlog }

func (m *serverModel) advanceDial(index int) {
	switch ticket := m.dials[index]; {
	case !m.isAnswered[ticket]:
		ticket.RecordSYN()
		m.isAnswered[ticket] = !m.isFull()
	case ticket.sequence != 0:
		if m.isFull() {
			m.t.Fatalf("with backlog %d, the last ACK of connection %d found the accept queue full", m.backlog, ticket.sequence)
		}
		ticket.FreeSlot()
		m.queue, m.dials = append(m.queue, ticket), slices.Delete(m.dials, index, index+1)
	case !ticket.AcquireSlot():
	case ticket.MustRedial():
		m.isAnswered[ticket] = false
	case ticket.StartCompletion():
		m.advanceDial(index)
	case m.random.IntN(10) == 0:
		ticket.RecordStall()
	}
}

func TestAcceptQueueNeverOverflowsAtAnyServiceRate(t *testing.T) {
	for seed := range uint64(30) {
		m := &serverModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), backlog: []int{1, 5, 128}[seed%3], isAnswered: map[*Ticket]bool{}}
		pacer := Pacer{Loop: loop.NewScheduler(1).NewLoop()}
		for range 200 {
			m.dials = append(m.dials, pacer.NewTicket(80, func() {}))
		}
		for step, replyProbability := 0, 0.0; len(m.dials)+len(m.queue) > 0; step++ {
			switch {
			case step == 1e8:
				t.Fatalf("seed %d: %d dials never completed", seed, len(m.dials))
			case step%5000 == 0:
				// A fast server is assumed to have a backlog of 5, so one with less gets only the slow rates.
				replyProbability = []float64{0, 0.0001, 0.001, 0.9}[m.random.IntN(min(4, m.backlog+1))]
			case len(m.queue) > 0 && m.random.Float64() < replyProbability:
				m.queue[0].RecordReply(1)
				m.queue = m.queue[1:]
			case len(m.dials) > 0:
				m.advanceDial(m.random.IntN(len(m.dials)))
			}
		}
		if len(pacer.listeners) > 0 {
			t.Fatalf("seed %d: the port's state outlives its tickets", seed)
		}
	}
}

func TestWindowOfADistantHostStaysSmall(t *testing.T) {
	for isDistant, expected := range map[bool]int{false: maxWindow, true: fastWindow} {
		pacer := Pacer{Loop: loop.NewScheduler(1).NewLoop(), IsDistant: isDistant}
		waiting := pacer.NewTicket(80, func() {})
		for range maxWindow {
			ticket := pacer.NewTicket(80, func() {})
			ticket.AcquireSlot()
			ticket.StartCompletion()
			ticket.RecordReply(1)
		}
		if actual := waiting.listener.window; actual != expected {
			t.Errorf("with IsDistant %t, window is %d, expected %d", isDistant, actual, expected)
		}
	}
}
