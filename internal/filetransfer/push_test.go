package filetransfer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestPlannedTargetIsRefusedUnlessItCanArriveBeforeItsDeadline(t *testing.T) {
	now := time.Now()
	list := api.PassList{Time: now, Passes: []api.Pass{{Start: now.Add(time.Hour), End: now.Add(2 * time.Hour), UplinkBytes: 1000, FreeUplinkBytes: 1000}}}
	for _, test := range []struct {
		lifetime    time.Duration
		uplinkBytes int64
		expected    api.JobState
	}{
		{10 * time.Minute, 10, api.JobFailed},
		{3 * time.Hour, 10, api.JobPlanned},
		{90 * time.Minute, 2000, api.JobFailed},
		{3 * time.Hour, 2000, api.JobPlanned}, // The plan ends before the deadline.
	} {
		target := api.JobTarget{State: api.JobPlanned, UplinkBytes: test.uplinkBytes, Deadline: now.Add(test.lifetime)}
		if estimateArrival(&target, list); target.State != test.expected || (target.Refusal != nil) != (test.expected == api.JobFailed) {
			t.Errorf("%+v gave %+v", test, target)
		}
	}
}

func TestOnlyARejectionProvesThatNoJobExists(t *testing.T) {
	for err, isUnknown := range map[error]bool{
		errors.New("no gateway is reachable"): true, &api.Error{Code: api.CodeOutcomeUnknown}: true, &api.Error{Code: api.CodeUnauthenticated}: true, &api.Error{Code: api.CodeRefused}: false,
	} {
		if actual := ExplainUnknownOutcome(err, "job show a"); strings.HasSuffix(actual.Error(), "passvpn job show a") != isUnknown {
			t.Errorf("the error is %q, expected an unknown outcome: %t", actual, isUnknown)
		}
	}
}
