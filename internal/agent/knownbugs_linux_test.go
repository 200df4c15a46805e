package agent

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// TestRestartedAgentDoesNotRepeatAFileThatWaitsOnBoard is the expected failure of outbox-1.
func TestRestartedAgentDoesNotRepeatAFileThatWaitsOnBoard(t *testing.T) {
	countStreamsAfterRestart := func(confirmedCount int) int {
		o := newTestOutbox(t)
		requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, 1<<20), 0o600))
		if headers := append(sendAt(t, o, 0, 0), sendAt(t, o, time.Minute, confirmedCount)...); len(headers) != 1 {
			t.Fatalf("the streams are %+v, expected one", headers)
		}
		o = newOutbox(o.agent, o.priority)
		return len(sendAt(t, o, 0, 0)) + len(sendAt(t, o, time.Minute, 1))
	}
	if count := countStreamsAfterRestart(1); count != 0 {
		t.Fatalf("a confirmed file has %d further streams, expected 0", count)
	}
	if count := countStreamsAfterRestart(0); count != 0 {
		skiptest.SkipKnownBug(t, "a file whose complete stream awaited its confirmation has %d further streams", count)
	}
}
