package job

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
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
