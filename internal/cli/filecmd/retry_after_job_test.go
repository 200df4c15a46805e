package filecmd_test

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestCommandAfterAResumedPushCanBeRetried(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("firmware", 7<<20, 1)
	job, engineer := runForJob(t, "push firmware sat-001:", "queued"), f.NewClient(apitest.Engineer)
	request := api.OpenStreamRequest{Target: "sat-001", Port: apitest.EchoPort, After: job.StreamID}
	command := clitest.RequireResult(engineer.Send(t.Context(), request, strings.NewReader("reboot")))
	f.bytesUntilReset.Store(1000)
	f.SetContact(true)
	runForJob(t, "job show --wait "+job.ID, "installed")
	if _, err := engineer.RetryStream(t.Context(), command.ID); err != nil {
		t.Errorf("the retry of the command gave %v", err)
	}
}
