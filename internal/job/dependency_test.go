package job

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestEveryAttemptWaitsForAPlainStream(t *testing.T) {
	f := startPayloadFixture(t)
	transfer := f.newSmallPush("job")
	transfer.After = f.uploadAsRelease03([]byte("enter safe mode"), true)
	transfer = f.createJob(transfer)
	for attempt := range 3 {
		if actual, _ := f.script.dependencies.Load(transfer.GetStreamID(transfer.Stream)); actual != transfer.After {
			t.Fatalf("attempt %d follows stream %v, expected %d", attempt, actual, transfer.After)
		}
		transfer = f.takeSteps(f.endStream(transfer, custody.StateFailed, "spacecraft_state_lost", protocol.Receipt{}))
	}
}

func TestDeletionHasNoStreamUntilItsDependencyHasSucceeded(t *testing.T) {
	for status, expected := range map[protocol.Status]api.JobState{protocol.StatusOK: "", protocol.StatusRolledBack: api.JobFailed} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := startPayloadFixture(t)
			push := f.createJob(f.newSmallPush("push"))
			deletion := NewTransfer("deletion", f.payloads[0], testSender, protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "old"}})
			deletion.After = push.Stream
			if deletion = f.createJob(deletion); deletion.Stream != 0 || requireResult(f.GetProgress(t.Context(), deletion)).State != api.JobQueued {
				t.Fatalf("the deletion is %+v, expected it to be queued without a stream", deletion)
			}
			f.deliverStream(push, status)
			if deletion = f.takeSteps(deletion); deletion.State != expected || (deletion.Stream != 0) != (expected == "") {
				t.Errorf("the deletion has state %q and stream %d, expected state %q", deletion.State, deletion.Stream, expected)
			}
		})
	}
}

// evictRecords writes a record with a limit that leaves no other ended transfer.
func (f *payloadFixture) evictRecords() {
	last := f.newSmallPush(fmt.Sprint("last-", time.Now().UnixNano()))
	last.State = api.JobInstalled
	requireSuccess(f.Shards.PutRecord(f.t.Context(), custody.PutRecord{Record: last.buildRecord()}))
}

func TestEvictedDependencyIsNoSuccessUnlessAnAttemptHasSeenThat(t *testing.T) {
	f := startPayloadFixture(t)
	dependency := f.takeSteps(f.deliverStream(f.createJob(f.newSmallPush("dependency")), protocol.StatusOK))
	early, late := f.newSmallPush("early"), f.newSmallPush("late")
	early.After, late.After = dependency.Stream, dependency.Stream
	early = f.createJob(early)
	f.evictRecords()
	if late = f.createJob(late); late.State != api.JobFailed || !strings.Contains(late.Message, "no longer keep") {
		t.Errorf("the later push is %+v, expected a failure that names the eviction", late.Outcome)
	}
	if early = f.takeSteps(f.deliverStream(early, 0)); !early.isRunning() || early.Stream == 0 {
		t.Errorf("the next attempt of the earlier push is %+v, expected it to be queued", early.Outcome)
	}
}

func TestHaltStopsAQueuedAttemptAfterTheFirst(t *testing.T) {
	f := startRolloutFixture(t, 0)
	requireSuccess(f.replaceBody(t.Context(), f.loadTargets()[0], protocol.Receipt{Status: protocol.StatusBaseMissing}))
	f.takeSteps(f.targets[0])
	requireSuccess(f.HaltJob(t.Context(), f.targets[0], "test"))
	f.expectStates("halted: halted halted halted halted halted halted")
}

func TestReceiptIsQueriedAfterTheDeadline(t *testing.T) {
	for status, expected := range map[protocol.Status]api.JobState{protocol.StatusOK: api.JobCompleted, protocol.StatusIncomplete: api.JobFailed, protocol.StatusBaseMissing: api.JobFailed} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := startPayloadFixture(t)
			run := f.createJob(f.newRun("run", "", f.payloads[0]))
			run.setDeadline(f.Clock.Now())
			if run = f.takeSteps(f.deliverStream(run, 0)); !run.isRunning() {
				t.Fatalf("after a lost receipt, the run is %+v, expected a query", run.Outcome)
			}
			if request := f.readRequest(run); request.After != absentJob || request.Deadline > f.Clock.Now() {
				t.Fatalf("the query is %+v, expected a dependency that no agent has, and the first deadline", request)
			}
			if run = f.deliverStream(run, status); run.State != expected || run.IsInDoubt != (expected == api.JobFailed) {
				t.Fatalf("the run is %+v with IsInDoubt %t, expected %s", run.Outcome, run.IsInDoubt, expected)
			}
			requireSuccess(f.RetryJob(t.Context(), []*Transfer{run}, Retry{Sender: testSender}))
			if run = f.takeSteps(run); run.isRunning() && f.readRequest(run).After == absentJob {
				t.Error("the retry is a query, expected a request that can start")
			}
		})
	}
}

func TestWaitingTargetOfARemovedSpacecraftReportsNoOverride(t *testing.T) {
	f := startRolloutFixture(t, 6)
	waiting := f.loadTargets()[5]
	f.removeSpacecraft()
	requireResult(f.finishSteps(t.Context(), 1, rolloutID))
	if err := f.haltOrphanedRollout(t.Context(), waiting); requireResult(f.loadTransfer(t.Context(), waiting)).State != api.JobFailed {
		t.Errorf("the target has not failed, and the error is %v", err)
	}
	if rollout := requireResult(f.DescribeRollout(t.Context(), f.loadTargets())); rollout.State != api.RolloutCompleted {
		t.Errorf("the rollout is %+v, expected it to complete within its limit", rollout)
	}
}

// removeSpacecraft changes only the service's registry.
func (f *gapFixture) removeSpacecraft() {
	records := f.cluster.Registry.Load().Records
	records.Spacecraft, records.Payloads, records.Tombstones = nil, nil, []fleet.Tombstone{{Key: fleet.TombstoneKey{Spacecraft: 1}, Name: "sat-001", Shard: 1}}
	registry := fleet.NewRegistry(records)
	f.GetRegistry = func() *fleet.Registry { return registry }
}
