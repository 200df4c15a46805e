package filecmd

import (
	"errors"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func TestErrorOfAHaltedRolloutHasATrueCodeAndAdvice(t *testing.T) {
	for _, test := range []struct {
		states    []api.JobState
		isExpired bool
		ending    string
	}{
		{[]api.JobState{api.JobInstalled, api.JobExpired, api.JobHalted}, true, "job retry a"},
		{[]api.JobState{api.JobExpired, api.JobFailed}, false, "job retry a"},
		{[]api.JobState{api.JobCommandFailed, api.JobHalted}, false, "job retry a --max-failures 1"},
		{[]api.JobState{api.JobCompleted, api.JobCommandFailed}, false, "rollout halted"},
	} {
		job := api.Job{ID: "a", Rollout: &api.Rollout{State: api.RolloutHalted}}
		for _, state := range test.states {
			job.Targets = append(job.Targets, api.JobTarget{State: state})
		}
		if err := getJobError(job); (session.GetExitCode(err) == session.ExitExpired) != test.isExpired || !strings.HasSuffix(err.Error(), test.ending) {
			t.Errorf("%v gave %q with exit code %d, expected an expiry (%t) and the ending %q", test.states, err, session.GetExitCode(err), test.isExpired, test.ending)
		}
	}
}

func TestEndedWaitSaysThatTheJobContinues(t *testing.T) {
	cause := &api.Error{Code: api.CodeUnauthenticated}
	if err := explainEndedWait(cause, api.Job{ID: "a"}); !errors.Is(err, cause) || !strings.Contains(err.Error(), "continue the job") {
		t.Errorf("the error is %q, expected its cause and that the job continues", err)
	}
}
