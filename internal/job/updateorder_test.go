package job

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// newUpdate returns an update of the configuration, for the address of the first payload.
func (f *payloadFixture) newUpdate(serial int) *Transfer {
	manifest := fmt.Sprintf(`{"serial": %d, "config": {}, "trial_timeout_ns": 60000000000}`, serial)
	request := protocol.Request{Operation: protocol.OperationUpdate, File: protocol.File{Path: "config"}, Update: protocol.Update{Manifest: manifest}}
	return NewTransfer(fmt.Sprint("update-", serial), f.payloads[0], testSender, request)
}

func TestUpdateWaitsForTheOutcomeOfEachLowerSerial(t *testing.T) {
	f := startPayloadFixture(t)
	first, third, second := f.createJob(f.newUpdate(1)), f.createJob(f.newUpdate(3)), f.createJob(f.newUpdate(2))
	expectHold := func(held, earlier *Transfer) {
		t.Helper()
		held = requireResult(f.loadTransfer(t.Context(), held))
		if progress := requireResult(f.GetProgress(t.Context(), held)); held.Stream != 0 || progress.State != api.JobQueued || held.Message != "waiting for job "+earlier.JobID {
			t.Fatalf("%s is %+v with stream %d, expected it to wait for %s without one", held.JobID, progress.Outcome, held.Stream, earlier.JobID)
		}
	}
	expectHold(second, first)
	expectHold(third, first)
	f.deliverStream(f.takeSteps(f.deliverStream(first, 0)), protocol.StatusOK)
	requireResult(f.queueTransfer(t.Context(), third))
	expectHold(third, second)
	f.deliverStream(f.takeSteps(second), protocol.StatusRolledBack)
	if third = f.takeSteps(third); third.Stream == 0 || third.Message != "" {
		t.Fatalf("the last update is %+v with stream %d, expected a stream and no message", third.Outcome, third.Stream)
	}
	if third = f.deliverStream(third, protocol.StatusSuperseded); third.Message != supersededUpdateMessage {
		t.Errorf("the superseded update is %+v, expected the message for updates", third.Outcome)
	}
}
