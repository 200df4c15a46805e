package cli

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestJobsAfterAClockCorrectionSupersedeEarlierOnes(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("firmware", 1000, 1)
	transfers := requireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), t.TempDir()))
	t.Cleanup(func() { _ = transfers.Close() })
	options := filetransfer.PushOptions{SourcePaths: []string{"firmware"}, RemotePath: "firmware", Operation: protocol.OperationPush, Targets: []string{"demo-payload"}}
	previous := requireResult(transfers.PrepareJob(t.Context(), options))
	request := requireResult(protocol.ReadMessage[protocol.Request](bytes.NewReader(previous.Targets[0].Upload.Request)))
	request.Version += time.Hour.Microseconds()
	previous.Targets[0].Upload.Request = protocol.EncodeMessage(request)
	previous = requireResult(transfers.CreateJob(t.Context(), previous))
	writeRandomFile("firmware", 1000, 2)
	for _, line := range []string{"push firmware sat-001:", "file delete sat-001:firmware"} {
		job := runForJob(t, line, "queued")
		if !job.CreatedAt.After(previous.CreatedAt) {
			t.Errorf("%q has the version %s, expected one after %s", line, job.CreatedAt, previous.CreatedAt)
		}
		previous = job
	}
}
