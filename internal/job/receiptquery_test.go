package job

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// An agent of release 0.4 answers protocol.StatusFailed.
func TestReceiptOfADeletionIsQueriedAfterTheDeadline(t *testing.T) {
	for status, expected := range map[protocol.Status]api.JobState{protocol.StatusOK: api.JobCompleted, protocol.StatusIncomplete: api.JobFailed, protocol.StatusFailed: api.JobFailed} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := startPayloadFixture(t)
			deletion := f.createJob(NewTransfer("deletion", f.payloads[0], testSender, protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "main"}}))
			deletion.setDeadline(f.Clock.Now())
			if deletion = f.takeSteps(f.deliverStream(deletion, 0)); !deletion.isRunning() || f.readRequest(deletion).Operation != protocol.OperationDeletionQuery {
				t.Fatalf("after a lost receipt, the deletion is %+v, expected a query", deletion.Outcome)
			}
			if deletion = f.deliverStream(deletion, status); deletion.State != expected || deletion.IsInDoubt != (expected == api.JobFailed) {
				t.Errorf("the deletion is %+v with IsInDoubt %t, expected %s", deletion.Outcome, deletion.IsInDoubt, expected)
			}
		})
	}
}

func TestDeletionWithoutItsDependencyIsNotReportedUnfinishedOnARejectedQuery(t *testing.T) {
	f := startPayloadFixture(t)
	deletion := f.createJob(NewTransfer("deletion", f.payloads[0], testSender, protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "main"}}))
	deletion = f.deliverStream(deletion, 0)
	deletion.After = 2
	requireSuccess(f.failForDependency(t.Context(), deletion, "its dependency is unknown"))
	if deletion = f.deliverStream(f.takeSteps(deletion), protocol.StatusFailed); !deletion.IsInDoubt || !strings.Contains(deletion.Message, "may have finished") {
		t.Errorf("the deletion is %+v with IsInDoubt %t, expected an outcome in doubt", deletion.Outcome, deletion.IsInDoubt)
	}
}

func TestReceiptOfAnUpdateIsQueriedAfterTheDeadline(t *testing.T) {
	f := startPayloadFixture(t)
	transfer := f.createJob(f.newUpdate(1))
	transfer.setDeadline(f.Clock.Now())
	if transfer = f.takeSteps(f.deliverStream(transfer, 0)); !transfer.isRunning() || f.readRequest(transfer).Deadline != transfer.Deadline {
		t.Fatalf("after a lost receipt, the update is %+v, expected a request with the first deadline", transfer.Outcome)
	}
	if transfer = f.deliverStream(transfer, protocol.StatusOK); transfer.State != api.JobInstalled {
		t.Errorf("the update is %+v, expected installed", transfer.Outcome)
	}
}

func TestUpdateThatExpiredOnBoardIsNotInDoubt(t *testing.T) {
	f := startPayloadFixture(t)
	transfer := f.createJob(f.newUpdate(1))
	transfer.setDeadline(f.Clock.Now())
	if transfer = f.deliverStream(f.takeSteps(f.deliverStream(transfer, 0)), protocol.StatusExpired); transfer.State != api.JobExpired || transfer.IsInDoubt {
		t.Errorf("the update is %+v with IsInDoubt %t, expected expired", transfer.Outcome, transfer.IsInDoubt)
	}
}
