package filecmd_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func waitForJobTarget(t *testing.T, f *transferFixture, isExpected func(api.JobTarget) bool) api.Job {
	t.Helper()
	engineer := f.NewClient(apitest.Engineer)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		jobs := clitest.RequireResult(engineer.ListJobs(t.Context(), client.JobFilter{Limit: 1})).Jobs
		if len(jobs) > 0 && isExpected(jobs[0].Targets[0]) {
			return jobs[0]
		} else if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for the latest of the jobs %+v", jobs)
		}
	}
}

func TestLateRetryDoesNotReviveACancelledTarget(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("firmware", 1000, 1)
	transfers := clitest.RequireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), t.TempDir()))
	t.Cleanup(func() { _ = transfers.Close() })
	job := runForJob(t, "job cancel "+runForJob(t, "push firmware sat-001:", "queued").ID, "cancelled")
	for range 2 { // The retry has read the job before this cancellation.
		runForJob(t, "job cancel "+job.ID, "cancelled")
		if job = clitest.RequireResult(transfers.RetryJob(t.Context(), job, api.RetryJobRequest{})); job.Targets[0].State != api.JobCancelled {
			t.Fatalf("the target is %s, expected it to stay cancelled", job.Targets[0].State)
		}
	}
	clitest.RequireResult(transfers.RetryJob(t.Context(), job, api.RetryJobRequest{}))
	runForJob(t, "job show "+job.ID, "queued")
}

func TestRepeatedPushContinuesItsJobUnlessItsFilesChanged(t *testing.T) {
	startTransferFixture(t)
	for index, name := range []string{"good/main", "bad/main", "other/notes", "settings"} {
		writeRandomFile(name, 10, byte(index))
	}
	for _, sequence := range []struct {
		push, between string
		isSameJob     bool
	}{
		{"push good/main sat-001:a/", "push bad sat-001:a", false},
		{"push good sat-001:b", "push bad/main sat-001:b/", false},
		{"push good/main sat-001:c/", "file delete -r sat-001:c", false},
		{"push good/main sat-001:d/", "push other sat-001:d", true},
		{"push good settings sat-001:", "file list sat-001", true},
	} {
		first := runForJob(t, sequence.push, "queued")
		clitest.RunCases(t, clitest.Case{Line: sequence.between})
		if repeat := runForJob(t, sequence.push, "queued"); (repeat.ID == first.ID) != sequence.isSameJob {
			t.Errorf("%+v gave the jobs %s and %s", sequence, first.ID, repeat.ID)
		}
	}
}

// interruptPushWithCommand returns the queued job of a push that was stopped before its result.
func interruptPushWithCommand(t *testing.T, f *transferFixture) api.Job {
	writeRandomFile("table", 10, 1)
	resetCommands(f)
	ctx, cancel := context.WithCancel(t.Context())
	exitCode := make(chan int)
	go func() {
		exitCode <- cli.Run(ctx, []string{"push", "table", "sat-001:", "--then", "9001=run", "--wait"}, nil, io.Discard, io.Discard)
	}()
	job := waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State == api.JobQueued })
	cancel()
	<-exitCode
	return job
}

func TestInterruptedPushWithACommandIsRefusedUntilItsResultIsShown(t *testing.T) {
	f := startTransferFixture(t)
	job := interruptPushWithCommand(t, f)
	f.SetContact(true)
	waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State.IsInstalled() })
	const push = "push table sat-001: --then 9001=run --wait"
	refusal := clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job show " + job.ID}
	clitest.RunCases(t, refusal, refusal)
	if latest := waitForJobTarget(t, f, func(api.JobTarget) bool { return true }); latest.ID != job.ID {
		t.Fatalf("a refused push created job %s", latest.ID)
	}
	runForJob(t, "job show "+job.ID, "command_failed")
	if output := clitest.RunCases(t, clitest.Case{Line: push, Code: session.ExitFailure, Stdout: "command_failed"}); strings.Contains(output, job.ID) {
		t.Errorf("the push printed %q, expected a new job", output)
	}
}

func TestInterruptedPushWithACommandNeverGetsASecondJob(t *testing.T) {
	job := interruptPushWithCommand(t, startTransferFixture(t))
	const push = "push table sat-001: --then 9001=run"
	clitest.RunCases(t, clitest.Case{Line: push + " --priority expedited", Code: session.ExitFailure, Stderr: "job retry " + job.ID})
	writeRandomFile("other", 10, 2)
	runForJob(t, "push other sat-001:table", "queued")
	clitest.RunCases(t, clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job retry " + job.ID})
}

func TestRepeatedPushIgnoresACancelledPushToItsPath(t *testing.T) {
	startTransferFixture(t)
	writeRandomFile("table", 10, 1)
	writeRandomFile("other", 10, 2)
	const push = "push table sat-001: --then 9001=run"
	first := runForJob(t, push, "queued")
	queueCancelledJob(t, "push other sat-001:table")
	if repeat := runForJob(t, push, "queued"); repeat.ID != first.ID {
		t.Fatalf("the repeat is job %s, expected %s", repeat.ID, first.ID)
	}
	runForJob(t, "push other sat-001:table", "queued")
	if rollback := runForJob(t, push, "queued"); rollback.ID == first.ID {
		t.Error("the push after another version continued the first job, expected a new one")
	}
}

func TestPushAfterAnUnconfirmedCancellationIsInstalled(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("firmware", 6<<20, 1)
	job := runForJob(t, "push firmware sat-001:", "queued")
	f.agentPause.Lock()
	f.SetContact(true)
	waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.DeliveredBytes > 0 })
	f.SetContact(false)
	f.agentPause.Unlock()
	runForJob(t, "job cancel "+job.ID, "unconfirmed")
	if repeat := runForJob(t, "push firmware sat-001:", "queued"); repeat.ID != job.ID {
		t.Errorf("the repeat is job %s, expected %s, whose command runs once", repeat.ID, job.ID)
	}
	f.SetContact(true)
	runForJob(t, "job show --wait "+job.ID, "installed")
	expectFileContent(t, "payload/firmware", content)
}

func TestDependentPushFollowsAResumedJob(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("firmware", 7<<20, 1)
	writeRandomFile("settings", 10, 2)
	first := runForJob(t, "push firmware sat-001:", "queued")
	runForJob(t, "push settings sat-001: --after "+first.StreamID, "queued")
	f.bytesUntilReset.Store(1000)
	f.SetContact(true)
	if target := waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State.IsFinal() }).Targets[0]; target.State != api.JobInstalled {
		t.Fatalf("the dependent push is %s (%s), expected it to be installed", target.State, target.Message)
	}
	runForJob(t, "job show --wait "+first.ID, "installed")
}

func TestPushOfARetiredDeviceResumes(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("firmware", 7<<20, 1)
	job := runForJob(t, "push firmware sat-001:", "queued")
	records := f.Registry.Load().Records
	records.Devices = slices.Clone(records.Devices)
	records.Devices[0].IsRevoked = true
	f.Registry.Store(fleet.NewRegistry(records))
	f.bytesUntilReset.Store(1000)
	f.SetContact(true)
	clitest.SelectProfile(t, f.Cluster, apitest.Colleague)
	runForJob(t, "job show --wait "+job.ID, "installed")
}

func TestRepeatedPushQueuesItsCommandOnce(t *testing.T) {
	f := startTransferFixture(t)
	for index, name := range []string{"main", "a", "b"} {
		writeRandomFile(name, 10, byte(index))
	}
	const push = "push main sat-001:firmware/ --then 9001=run"
	first := runForJob(t, push, "queued")
	queueCancelledJob(t, "file delete -r sat-001:firmware")
	if repeat := runForJob(t, push, "queued"); repeat.ID != first.ID {
		t.Fatalf("the repeat is job %s, expected %s", repeat.ID, first.ID)
	}
	runForJob(t, "push a b sat-001:", "queued")
	t.Setenv(session.StateVariable, t.TempDir())
	if repeat := runForJob(t, push, "queued"); repeat.ID != first.ID {
		t.Fatalf("the repeat from another machine is job %s, expected %s", repeat.ID, first.ID)
	}
	clitest.SelectProfile(t, f.Cluster, f.addDevice(t, apitest.Engineer))
	clitest.RunCases(t, clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job retry " + first.ID})
	runForJob(t, "job cancel "+first.ID, "cancelled")
	runForJob(t, push, "queued")
}

func TestInterruptedPushOfALostJobIsRefusedUntilThatIsShown(t *testing.T) {
	f, restored, unrelated := startTransferFixture(t), apitest.Start(t), apitest.Start(t)
	selectCluster := func(cluster *apitest.Cluster, token string) { // A restore keeps the certificate authority.
		profile := cluster.NewProfile(token)
		profile.CACertificate = f.NewProfile(token).CACertificate + restored.NewProfile(token).CACertificate
		clitest.RequireSuccess(deploy.WriteJSONFile("profile.json", profile))
		t.Setenv(session.ProfileVariable, "profile.json")
	}
	selectCluster(f.Cluster, apitest.Engineer)
	job := interruptPushWithCommand(t, f)
	const push = "push table sat-001: --then 9001=run"
	show := clitest.Case{Line: "job show " + job.ID, Code: session.ExitFailure, Stderr: "not found"}
	clitest.SelectProfile(t, unrelated, apitest.Engineer)
	clitest.RunCases(t, show, clitest.Case{Line: push})
	selectCluster(restored, apitest.OtherCustomer)
	clitest.RunCases(t, show, clitest.Case{Line: push})

	selectCluster(restored, apitest.Engineer)
	refusal := clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job show " + job.ID}
	clitest.RunCases(t, refusal, refusal, clitest.Case{Line: "job list --json", Stdout: `"jobs": []`}, show)
	runForJob(t, push, "queued")
}

func TestRejectedPushWithACommandCanBeCorrected(t *testing.T) {
	startTransferFixture(t)
	writeRandomFile("table", 10, 1)
	const push = "push table sat-001: --then 9001=run"
	if code := cli.Run(t.Context(), strings.Fields(push+" --after invalid"), nil, io.Discard, io.Discard); code == 0 {
		t.Fatal("the push with an invalid --after succeeded")
	}
	runForJob(t, push, "queued")
}

func TestInterruptedPushOfAJobInDoubtGetsNoSecondJob(t *testing.T) {
	f := startTransferFixture(t)
	id := interruptPushWithCommand(t, f).ID
	record := clitest.RequireResult(shard.GetRecord(t.Context(), f.Ground, "transfer", recordtable.RecordScope{Customer: 1, Spacecraft: 1}, id+"/10.128.1.2/"))
	var transfer job.Transfer
	clitest.RequireResult(wire.DecodeStored(record.Value, &transfer))
	transfer.State, transfer.IsInDoubt = api.JobFailed, true // As after a restore or an override.
	record.Value, record.IsPending = wire.Encode(transfer), false
	clitest.RequireSuccess(f.Ground.PutRecord(t.Context(), custody.PutRecord{Record: record, LimitBytes: 1 << 20}))
	const push = "push table sat-001: --then 9001=run --priority expedited"
	clitest.RunCases(t, clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job show " + id}, clitest.Case{Line: "job show --json " + id, Stdout: `"is_in_doubt": true`})
	runForJob(t, push, "queued")
}

func TestRepeatedPushRevokesTheCancellationOfADeliveredDelta(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("base", 10_000, 1)
	content := writeRandomFile("firmware", 10_001, 1)
	const push = "push firmware sat-001: --base base" // The payload lacks that base.
	id := runForJob(t, push, "queued").ID
	f.agentPause.Lock()
	f.SetContact(true)
	waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State == api.JobDelivered })
	runForJob(t, "job cancel "+id, "delivered")
	runForJob(t, push, "delivered")
	f.agentPause.Unlock()
	runForJob(t, "job show --wait "+id, "installed")
	expectFileContent(t, "payload/firmware", content)
}

func TestPushWithACommandIsRefusedWhileARestoredJobIsInDoubt(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("table", 10, 1)
	const push = "push table sat-001: --then 9001=run"
	id := runForJob(t, push, "queued").ID
	runForJob(t, "job cancel "+id, "cancelled")
	waitForJobTarget(t, f, func(api.JobTarget) bool {
		return !clitest.RequireResult(shard.GetRecord(t.Context(), f.Ground, "transfer", recordtable.RecordScope{Customer: 1, Spacecraft: 1}, id+"/")).IsPending
	})
	records := f.Registry.Load().Records
	records.Recovery.RestoredAt = f.Now()
	f.SetRecords(records)
	clitest.RunCases(t,
		clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job retry " + id},
		clitest.Case{Line: push + " --priority expedited", Code: session.ExitFailure, Stderr: "job cancel " + id})
	runForJob(t, "job cancel "+id, "cancelled")
	if later := runForJob(t, push, "queued"); later.ID == id {
		t.Errorf("the push continues %s, expected a new job", id)
	}
}
