package filecmd_test

import (
	"bytes"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestDeletionAtAFullQueueIsRefusedWithoutAJob(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("payload/log", 10, 1)
	engineer := f.NewClient(apitest.Engineer)
	var streamIDs []string
	for byteCount := uint64(apitest.QueueLimitBytes / 2); byteCount > 0; {
		stream, err := engineer.Send(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: 9, ExpectedBytes: byteCount}, bytes.NewReader(make([]byte, byteCount)))
		if client.HasCode(err, api.CodeRefused) {
			byteCount /= 2
		} else {
			streamIDs = append(streamIDs, clitest.RequireResult(stream, err).ID)
		}
	}
	clitest.RunCases(t, clitest.Case{Line: "file delete sat-001:log", Code: session.ExitRefused, Stderr: "queue_full"})
	if jobs := clitest.RequireResult(engineer.ListJobs(t.Context(), client.JobFilter{})).Jobs; len(jobs) > 0 {
		t.Errorf("the refusal left the jobs %+v, expected none", jobs)
	}
	for _, streamID := range streamIDs {
		clitest.RequireResult(engineer.CancelStream(t.Context(), streamID))
	}
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "file delete sat-001:log --wait", Stdout: "completed"})
}
