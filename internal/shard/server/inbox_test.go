package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestInboxAnswerChangesWithEachOverride(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	leader, answers := f.hosts["leader"].replicas[1], map[string]bool{}
	for epoch := range uint64(3) {
		number := 2*epoch + 1
		leader.StopLeading()
		leader.StartLeading(fleet.Fence{Epoch: epoch, Term: 1})
		f.RunFor(time.Second)
		f.receiveInboxFile(number)
		q := leader.queues[1]
		q.store.SaveReports([]custody.Report{{Number: number, Saved: 700, End: custody.EndFIN}})
		f.RunFor(time.Second)
		out, answer := q.queue.GetStream(number).Out, ""
		if out.Saved > 0 {
			q.store.ReadStream(number, 0, int(out.Saved)) // It starts the load.
			f.RunFor(time.Second)
			answer = string(q.store.ReadStream(number, 0, int(out.Saved)))
		}
		if out.End != custody.EndFIN || answers[answer] {
			t.Errorf("in epoch %d the inbox answered %q with the end %v, expected a FIN and none of %v", epoch, answer, out.End, answers)
		}
		answers[answer] = true
	}
}
