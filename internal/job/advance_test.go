package job

import (
	"context"
	"io"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestJobIsSupersededOnlyIfItsCommandCannotHaveRun(t *testing.T) {
	for _, test := range []struct {
		commandPort                uint16
		isInDoubt, isCommandUnsent bool
		expected                   api.JobState
	}{
		{9001, true, false, api.JobCommandFailed},
		{9001, true, true, api.JobSuperseded},
		{9001, false, false, api.JobSuperseded},
		{0, true, false, api.JobSuperseded},
	} {
		transfer := &Transfer{IsInDoubt: test.isInDoubt, Request: protocol.Request{Command: protocol.Command{Port: test.commandPort}}}
		if outcome := transfer.interpretReceipt(protocol.Receipt{Status: protocol.StatusSuperseded, IsCommandUnsent: test.isCommandUnsent}); outcome.State != test.expected {
			t.Errorf("%+v gave %+v", test, outcome)
		}
	}
}

// answeringShards delivers every stream whole, and gives it reply.
type answeringShards struct {
	recordingShards
	reply []byte
}

func (*answeringShards) WaitForOutcome(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: custody.StateDelivered, SavedBytes: 1 << 20, DeliveredBytes: 1 << 20}, nil
}

func (s *answeringShards) ReadReply(_ context.Context, _ fleet.StreamID, offset uint64) ([]byte, error) {
	if offset == uint64(len(s.reply)) {
		return nil, io.EOF
	}
	return s.reply[offset:], nil
}

// An agent that has lost its state answers a repeat as it does a first attempt, although it has installed the file.
func TestPushStaysInDoubtUntilTheAgentGivesItsOutcome(t *testing.T) {
	const lostReceipt protocol.Status = 0
	for _, status := range []protocol.Status{
		protocol.StatusIncomplete, protocol.StatusBaseMissing, protocol.StatusCorrupt, protocol.StatusArchiveRejected, protocol.StatusExpired,
	} {
		for _, statuses := range [][]protocol.Status{{status}, {lostReceipt, status}} {
			shards := &answeringShards{}
			service := &Service{Config: Config{Shards: shards, Clock: shards}}
			transfer := NewTransfer("job", &fleet.Payload{}, Sender{}, protocol.Request{Operation: protocol.OperationPush, BodyBytes: 5000})
			transfer.IsCancelled = true
			for _, status := range statuses {
				if shards.reply = nil; status != lostReceipt {
					shards.reply = protocol.EncodeMessage(protocol.Receipt{Status: status})
				}
				if err := service.settleAttempt(t.Context(), transfer); err != nil {
					t.Fatal(err)
				}
			}
			if isLost := statuses[0] == lostReceipt; !transfer.State.IsFinal() || transfer.IsInDoubt != isLost || (transfer.State == api.JobFailed) != isLost {
				t.Errorf("receipts %v gave state %q and IsInDoubt %t, expected a failure in doubt exactly after a lost receipt", statuses, transfer.State, transfer.IsInDoubt)
			}
		}
	}
}
