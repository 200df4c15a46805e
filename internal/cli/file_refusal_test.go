package cli

import (
	"bytes"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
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
			streamIDs = append(streamIDs, requireResult(stream, err).ID)
		}
	}
	runCommandCases(t, commandCase{line: "file delete sat-001:log", code: exitRefused, stderr: "queue_full"})
	if jobs := requireResult(engineer.ListJobs(t.Context(), client.JobFilter{})).Jobs; len(jobs) > 0 {
		t.Errorf("the refusal left the jobs %+v, expected none", jobs)
	}
	for _, streamID := range streamIDs {
		requireResult(engineer.CancelStream(t.Context(), streamID))
	}
	f.SetContact(true)
	runCommandCases(t, commandCase{line: "file delete sat-001:log --wait", stdout: "completed"})
}
