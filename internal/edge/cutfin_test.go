package edge

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

func TestCutWaitsForTheACKOfAFINThatMayHaveBeenSent(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		end      custody.End
		state    tcp.State
		expected time.Time
	}{
		"unacknowledged FIN": {custody.EndFIN, tcp.State{Acked: 10, Sent: 10}, now.Add(timing.CutACKTimeout)},
		"acknowledged FIN":   {custody.EndFIN, tcp.State{Acked: 10, Sent: 10, IsFINAcked: true}, now},
		"unsent bytes":       {custody.EndFIN, tcp.State{Acked: 5, Sent: 5}, now},
		"no FIN":             {custody.EndNone, tcp.State{Acked: 10, Sent: 10}, now},
	} {
		timer, status := cutTimer{timing: timing}, shard.Status{IsReadCut: true, Readable: 10, ReadEnd: test.end}
		if deadline, _ := timer.computeDeadline(now, &status, test.state); !deadline.Equal(test.expected) {
			t.Errorf("%s: the RST is due after %s, expected %s", name, deadline.Sub(now), test.expected.Sub(now))
		}
	}
}
