package job

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRequestWithACheckHasTheDeadline(t *testing.T) {
	transfer := &Transfer{Request: protocol.Request{Operation: protocol.OperationPush, Check: protocol.Check{Command: "true"}}}
	if transfer.setDeadline(5); transfer.Request.Deadline != 5 {
		t.Errorf("the request has the deadline %d, expected 5", transfer.Request.Deadline)
	}
}

func TestRequestWithACommandHasTheJobID(t *testing.T) {
	service := &Service{Config: Config{Clock: &recordingShards{}, GetRegistry: func() *fleet.Registry { return &fleet.Registry{} }}}
	transfer := NewTransfer("job", &fleet.Payload{}, Sender{}, protocol.Request{Operation: protocol.OperationUpdate, Command: protocol.Command{Port: 9001}}) // An update needs no customer.
	if err := service.startLifetime(transfer); err != nil || transfer.Request.JobID != "job" {
		t.Errorf("the request has the job ID %q and error %v, expected \"job\"", transfer.Request.JobID, err)
	}
}

// A failure on the payload ends the doubt about the installation, but not that about the command or the check.
func TestEachAttemptAfterOneInDoubtIsARepeat(t *testing.T) {
	shards := &recordingShards{}
	service := &Service{Config: Config{Shards: shards, Clock: shards}}
	withCommand, withCheck := protocol.Request{Operation: protocol.OperationPush}, protocol.Request{Operation: protocol.OperationPush}
	withCommand.Command.Port, withCheck.Check.Command = 9001, "false"
	for _, request := range []protocol.Request{withCommand, withCheck} {
		transfer := NewTransfer("job", &fleet.Payload{}, Sender{}, request)
		for attempt, isInDoubt := range []bool{false, true, false} {
			transfer.IsInDoubt = isInDoubt
			if err := service.saveStream(t.Context(), transfer, fleet.StreamID{Number: 7}); err != nil || transfer.Request.IsRepeat != (attempt > 0) {
				t.Errorf("attempt %d with check %q has IsRepeat %t and error %v, expected a repeat from attempt 1", attempt, request.Check.Command, transfer.Request.IsRepeat, err)
			}
		}
	}
}
