package filecmd_test

import (
	"crypto/rand"
	"encoding/json"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// addDevice returns the token of a new device of engineer.
func (f *transferFixture) addDevice(t *testing.T, engineer string) string {
	var key fleet.Key
	_, _ = rand.Read(key[:])
	administrator := f.NewClient(apitest.Administrator)
	device := clitest.RequireResult(administrator.AddDevice(t.Context(), api.Device{Name: "second", Engineer: engineer, PublicKey: key.String()}))
	return clitest.RequireResult(administrator.AddToken(t.Context(), api.Token{Name: "second", Engineer: engineer, DeviceID: device.ID})).Secret
}

// runAsColleague runs line with token, and then selects the engineer again.
func (f *transferFixture) runAsColleague(t *testing.T, token, line, expectedState string) api.Job {
	t.Helper()
	clitest.SelectProfile(t, f.Cluster, token)
	defer clitest.SelectProfile(t, f.Cluster, apitest.Engineer)
	return runForJob(t, line, expectedState)
}

func TestRestrictedRepeatFollowsAColleaguesChange(t *testing.T) {
	f := startTransferFixture(t)
	colleague := f.addDevice(t, apitest.Colleague)
	f.addGrant(t, api.Grant{WritePaths: []string{"apps"}})
	writeRandomFile("main", 10, 1)
	writeRandomFile("other", 10, 2)
	for change, isSameJob := range map[string]bool{
		"push other sat-001:apps/main": false, "file delete -r sat-001:apps": false, "run sat-001 -- true": false, "push other sat-001:apps/": true,
	} {
		first := runForJob(t, "push main sat-001:apps/", "queued")
		clitest.SelectProfile(t, f.Cluster, colleague)
		clitest.RunCases(t, clitest.Case{Line: change})
		clitest.SelectProfile(t, f.Cluster, apitest.Engineer)
		if repeat := runForJob(t, "push main sat-001:apps/", "queued"); (repeat.ID == first.ID) != isSameJob {
			t.Errorf("after %q, the jobs are %s and %s, expected the same one: %t", change, first.ID, repeat.ID, isSameJob)
		}
	}
}

func TestEqualPushOfAnotherDeviceIsAJobOfItsOwn(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("main", 10, 1)
	for _, engineer := range []string{apitest.Colleague, apitest.Engineer} {
		first := runForJob(t, "push main sat-001:", "queued")
		if second := f.runAsColleague(t, f.addDevice(t, engineer), "push main sat-001:", "queued"); second.ID == first.ID || second.Engineer != engineer {
			t.Errorf("the push of %s is job %s of %s, expected its own after %s", engineer, second.ID, second.Engineer, first.ID)
		}
	}
}

func TestJobStaysItsSendersAfterAColleaguesRetry(t *testing.T) {
	f := startTransferFixture(t)
	colleague := f.addDevice(t, apitest.Colleague)
	f.addGrant(t, api.Grant{WritePaths: []string{"main"}})
	writeRandomFile("main", 10, 1)
	id := queueCancelledJob(t, "push main sat-001:")
	if retried := f.runAsColleague(t, colleague, "job retry "+id, "queued"); retried.Engineer != apitest.Engineer {
		t.Errorf("the job belongs to %s, expected %s", retried.Engineer, apitest.Engineer)
	}
	clitest.SelectProfile(t, f.Cluster, colleague)
	clitest.RunCases(t, clitest.Case{Line: "job cancel " + id, Code: session.ExitFailure, Stderr: "belongs to"})
	clitest.SelectProfile(t, f.Cluster, apitest.Engineer)
	runForJob(t, "job cancel "+id, "cancelled")
}

func TestListingCountsAColleaguesJobsWithoutNamingThem(t *testing.T) {
	f := startTransferFixture(t)
	colleague := f.addDevice(t, apitest.Colleague)
	f.addGrant(t, api.Grant{ReadPaths: []string{"apps/intern"}})
	for _, remotePath := range []string{"apps", "apps/intern/tool", "apps/secret"} {
		f.runAsColleague(t, colleague, "file delete -r sat-001:"+remotePath, "queued")
	}
	var manifest api.Manifest
	clitest.RequireSuccess(json.Unmarshal([]byte(clitest.RunCases(t, clitest.Case{Line: "file list sat-001 --cached --json"})), &manifest))
	if len(manifest.LaterJobs) != 0 || manifest.HiddenJobCount != 2 || manifest.Message == "" {
		t.Errorf("the manifest is %+v, expected a warning, and two jobs that are only counted", manifest)
	}
}

func TestRestrictedRetrySkipsARemovedPayload(t *testing.T) {
	f := startTransferFixture(t)
	operator := f.NewClient(apitest.Operator)
	clitest.RequireResult(operator.AddPayload(t.Context(), api.Payload{Name: "second", Spacecraft: "sat-001", Customer: "demo"}))
	f.addGrant(t, api.Grant{WritePaths: []string{"main"}})
	writeRandomFile("main", 10, 1)
	id := queueCancelledJob(t, "push main demo-payload,second:")
	clitest.RequireResult(operator.RemoveRecord(t.Context(), "payloads", "second"))
	if job := clitest.RequireResult(f.NewClient(apitest.Engineer).RetryJob(t.Context(), id, api.RetryJobRequest{})); job.Targets[1].State != api.JobQueued {
		t.Errorf("the targets are %+v, expected demo-payload to be queued", job.Targets)
	}
}
