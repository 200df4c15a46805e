package job

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// restoreJobs returns new shards that have only the exported jobs.
func (f *gapFixture) restoreJobs() Shards {
	exported, records := requireResult(f.ExportJobs(f.t.Context(), 0)), f.cluster.Registry.Load().Records
	records.Recovery.RestoredAt = f.Clock.Now()
	restored := shardtest.Start(f.t, records).Ground
	for _, record := range exported {
		requireSuccess(restored.PutRecord(f.t.Context(), *record.Job))
	}
	return restored
}

func (f *payloadFixture) restoreScriptedJobs() {
	f.script = &scriptedShards{Shards: f.restoreJobs()}
	f.Shards = f.script
}

func (f *payloadFixture) retryTransfer(transfer *Transfer) *Transfer {
	requireSuccess(f.RetryJob(f.t.Context(), []*Transfer{requireResult(f.loadTransfer(f.t.Context(), transfer))}, Retry{Sender: testSender}))
	return f.takeSteps(transfer)
}

func (f *payloadFixture) openPlainStream() uint64 {
	open := shard.OpenRequest{Device: testSender.Device}
	open.DeviceAddress, open.PayloadAddress = f.newSmallPush("plain").getAddresses()
	attachment := requireResult(f.Shards.OpenStream(f.t.Context(), open))
	defer attachment.Close()
	return attachment.GetInfo().ID.Number
}

func TestPushContinuesNoJobFromBeforeARestore(t *testing.T) {
	f := startPayloadFixture(t)
	newPush := func() []*Transfer { return f.newPush("first", []byte("version 1"), f.payloads[:2]...) }
	stored := f.deliverStream(f.createJob(newPush()...), protocol.StatusOK)
	if match := requireResult(f.FindMatch(t.Context(), newPush())); !match.IsContinuable {
		t.Fatalf("before the restore, the match is %+v, expected a continuable one", match)
	}
	f.restoreScriptedJobs()
	withOtherOption := newPush()
	withOtherOption[0].After = 1
	for _, push := range [][]*Transfer{newPush(), withOtherOption} {
		if match := requireResult(f.FindMatch(t.Context(), push)); match.IsContinuable || match.Transfers == nil {
			t.Errorf("with After %d, the match is %+v, expected the job in doubt, which is not continuable", push[0].After, match)
		}
	}
	requireSuccess(f.CancelJob(t.Context(), stored, false))
	if match := requireResult(f.FindMatch(t.Context(), newPush())); match.Transfers != nil {
		t.Errorf("after the cancellation, the match is %+v, expected none", match)
	}
}

func TestRestoreLeavesEveryRetryableTransferInDoubt(t *testing.T) {
	f := startPayloadFixture(t)
	run := f.endStream(f.createJob(f.newRun("run", "", f.payloads[0])), custody.StateExpired, "", protocol.Receipt{})
	if run.State != api.JobExpired || run.IsInDoubt {
		t.Fatalf("the run is %+v with IsInDoubt %t, expected expired without doubt", run.Outcome, run.IsInDoubt)
	}
	f.restoreScriptedJobs()
	if run = requireResult(f.loadTransfer(t.Context(), run)); !run.IsInDoubt || !strings.Contains(run.Message, "may have finished") {
		t.Errorf("the restored run is %+v with IsInDoubt %t, expected a doubt", run.Outcome, run.IsInDoubt)
	}
	if run = f.retryTransfer(run); !f.readRequest(run).IsRepeat {
		t.Error("the retry lacks IsRepeat")
	}
	if later := f.endStream(f.createJob(f.newRun("later", "", f.payloads[0])), custody.StateExpired, "", protocol.Receipt{}); later.IsInDoubt {
		t.Errorf("a run after the restore is %+v, expected no doubt", later.Outcome)
	}
}

func TestRestoreKeepsThePresentLimitOfARollout(t *testing.T) {
	f := startRolloutFixture(t, 1)
	requireSuccess(f.HaltJob(t.Context(), f.targets[0], "test"))
	f.expectStates("halted: halted halted halted halted halted halted")
	requireSuccess(f.retry(new(0)))
	f.Shards = f.restoreJobs()
	requireSuccess(f.retry(nil))
	f.endTargets(api.JobRolledBack, 0)
	f.expectStates("halted: rolled_back failed failed failed failed failed") // A halted target is still in doubt.
}

func TestRestoreKeepsAHaltWithinTheLimit(t *testing.T) {
	f := startRolloutFixture(t, 6)
	requireSuccess(f.HaltJob(t.Context(), f.targets[0], "test"))
	f.expectStates("halted: halted halted halted halted halted halted")
	f.Shards = f.restoreJobs()
	f.expectStates("halted: halted halted halted halted halted halted")
}

func TestRetryWithoutItsDependencyOnlyAsksForTheReceipt(t *testing.T) {
	for status, expected := range map[protocol.Status]api.JobState{protocol.StatusOK: api.JobCompleted, protocol.StatusIncomplete: api.JobFailed} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := startPayloadFixture(t)
			run := f.newRun("run", "", f.payloads[0])
			run.After = f.openPlainStream()
			f.createJob(run)
			f.restoreScriptedJobs()
			if run = f.retryTransfer(run); !run.isRunning() || f.readRequest(run).After != absentJob {
				t.Fatalf("the retry is %+v with After %+v, expected a query", run.Outcome, run.Request.After)
			}
			if run = f.deliverStream(run, status); run.State != expected || strings.Contains(run.Message, protocol.ReasonDependencyFailed) != (expected == api.JobFailed) {
				t.Errorf("the run is %+v, expected %s, and the dependency as the cause of a failure", run.Outcome, expected)
			}
		})
	}
}
