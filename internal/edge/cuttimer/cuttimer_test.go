package cuttimer

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

var timing = timeouts.NewTiming()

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
		timer, status := Timer{timing: timing}, shard.Status{IsReadCut: true, Readable: 10, ReadEnd: test.end}
		if deadline, _ := timer.ComputeDeadline(now, &status, test.state); !deadline.Equal(test.expected) {
			t.Errorf("%s: the RST is due after %s, expected %s", name, deadline.Sub(now), test.expected.Sub(now))
		}
	}
}

func TestPausedReaderIsResetOnlyIfItsWriteIsBlocked(t *testing.T) {
	now, status := time.Now(), shard.Status{Saved: 20, Credit: 16_000, IsWriteCut: true, Readable: 1000}
	for receivedEnd, expected := range map[uint64]time.Time{20: {}, 21: now.Add(timing.BlockedWriterTimeout)} {
		timer := Timer{timing: timing, ReceivedEnd: receivedEnd}
		if deadline, _ := timer.ComputeDeadline(now, &status, tcp.State{Acked: 10}); !deadline.Equal(expected) {
			t.Errorf("with receivedEnd %d, the deadline is %s, expected %s", receivedEnd, deadline, expected)
		}
	}
}

func TestLiveOnlyConnectionIsResetWhileOutputWaitsOnBoard(t *testing.T) {
	timer, status := Timer{timing: timing}, shard.Status{IsWriteCut: true, IsWriteRefused: true, HasMore: true, Readable: 10}
	if deadline, _ := timer.ComputeDeadline(time.Now(), &status, tcp.State{Acked: 10}); deadline.IsZero() {
		t.Error("no RST is due")
	}
}
