package job

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestRetryKeepsThePause(t *testing.T) {
	for name, endRollout := range map[string]func(*rolloutFixture){
		"failure":      func(f *rolloutFixture) { f.endTargets(api.JobRolledBack, 0) },
		"cancellation": func(f *rolloutFixture) { requireSuccess(f.CancelJob(f.t.Context(), f.targets[0], false)) },
		"restore":      func(f *rolloutFixture) { f.Shards = f.restoreJobs() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startRolloutFixture(t, 0)
			requireSuccess(f.SetPaused(t.Context(), f.targets[0], true))
			endRollout(f)
			requireResult(f.finishSteps(t.Context(), 1, rolloutID))
			requireSuccess(f.retry(nil))
			f.expectStates("paused: waiting waiting waiting waiting waiting waiting")
			requireSuccess(f.SetPaused(t.Context(), f.targets[0], false))
			f.expectStates("running: queued waiting waiting waiting waiting waiting")
		})
	}
}

func TestRetryKeepsTheOwnerAndTheConfinement(t *testing.T) {
	f := startPayloadFixture(t)
	transfer := f.newSmallPush("job")
	transfer.Sender = restrictedSender
	f.createJob(transfer)
	for _, sender := range []Sender{testSender, secondDeviceSender, restrictedSender} {
		requireSuccess(f.CancelJob(t.Context(), transfer, false))
		requireSuccess(f.RetryJob(t.Context(), requireResult(f.LoadJob(t.Context(), 1, "job")), Retry{Sender: sender}))
		transfer = f.takeSteps(transfer)
		if transfer.GetOwner() != restrictedSender.Engineer || transfer.buildEvent().Engineer != restrictedSender.Engineer || transfer.Sender != sender || !f.readRequest(transfer).IsConfined {
			t.Errorf("after a retry by %+v, the transfer is %+v, expected the first owner and confinement", sender, transfer)
		}
	}
}

// fillScope stores unfinished jobs up to the limit.
func (f *payloadFixture) fillScope() {
	for index := 0; ; index++ {
		filler := f.newRun(fmt.Sprint("filler-", index), "", f.payloads[0])
		filler.IsAutomatic, filler.Message = true, strings.Repeat("x", 1<<20)
		if err := f.putRecord(f.t.Context(), filler.buildRecord()); errors.Is(err, shard.ErrRecordLimit) {
			return
		} else if err != nil {
			f.t.Fatal(err)
		}
	}
}

func TestFullSpacecraftRefusesARequestBeforeItsCommit(t *testing.T) {
	f := startPayloadFixture(t)
	cancelled := f.createJob(f.newSmallPush("cancelled"))
	requireSuccess(f.CancelJob(t.Context(), cancelled, false))
	f.takeSteps(f.endStream(requireResult(f.loadTransfer(t.Context(), cancelled)), "cancelled", "", protocol.Receipt{}))
	f.fillScope()
	createErr := f.CreateJob(t.Context(), f.newPush("refused", []byte("content"), f.payloads...))
	retryErr := f.RetryJob(t.Context(), requireResult(f.LoadJob(t.Context(), 1, "cancelled")), Retry{Sender: testSender})
	if !errors.Is(createErr, shard.ErrRecordLimit) || !errors.Is(retryErr, shard.ErrRecordLimit) {
		t.Errorf("the creation gave %v, and the retry %v, expected ErrRecordLimit", createErr, retryErr)
	}
	for _, record := range requireResult(f.Shards.ListRecords(t.Context(), recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: kindJob}})) {
		if record.IsPending || record.Key == "refused/" {
			t.Errorf("the job record %s has IsPending %t, expected no change to be committed", record.Key, record.IsPending)
		}
	}
}

func TestCommittedJobReachesASpacecraftThatHasFilledSince(t *testing.T) {
	f := startPayloadFixture(t)
	transfers := f.newPush("job", []byte("content"), f.payloads...)
	for _, transfer := range transfers {
		requireSuccess(f.startLifetime(transfer))
	}
	f.fillScope()
	requireSuccess(errors.Join(f.StoreTransfers(t.Context(), transfers), f.CancelJob(t.Context(), transfers[0], false)))
	for _, transfer := range transfers {
		if stored := requireResult(f.loadTransfer(t.Context(), transfer)); stored.State != api.JobCancelled {
			t.Errorf("%s is %q, expected cancelled", stored.PayloadAddress, stored.State)
		}
	}
}
