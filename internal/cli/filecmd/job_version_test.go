package filecmd_test

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestJobsAfterAClockCorrectionSupersedeEarlierOnes(t *testing.T) {
	f := startTransferFixture(t)
	request := protocol.Request{Operation: protocol.OperationPush, File: protocol.File{Path: "firmware"}, Version: time.Now().Add(time.Hour).UnixMicro()}
	target := api.ImportedTarget{Stream: api.OpenStreamRequest{Target: "sat-001"}, Request: protocol.EncodeMessage(request), State: api.JobInstalled}
	previous := clitest.RequireResult(f.NewClient(apitest.Engineer).ImportJob(t.Context(), api.ImportJobRequest{ID: "job-1", Targets: []api.ImportedTarget{target}}))
	writeRandomFile("firmware", 1000, 2)
	for _, line := range []string{"push firmware sat-001:", "file delete sat-001:firmware"} {
		job := runForJob(t, line, "queued")
		if !job.CreatedAt.After(previous.CreatedAt) {
			t.Errorf("%q has the version %s, expected one after %s", line, job.CreatedAt, previous.CreatedAt)
		}
		previous = job
	}
}
