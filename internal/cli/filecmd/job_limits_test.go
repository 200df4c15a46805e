package filecmd

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestJobTargetsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	engineer := apitest.Start(t).NewClient(apitest.Engineer)
	_, err := engineer.CreateJob(t.Context(), api.CreateJobRequest{ID: "job", Targets: make([]string, 30_001)})
	if err == nil || !strings.Contains(err.Error(), "30001 targets") {
		t.Errorf("the error is %v, expected one for the number of targets", err)
	}
}
