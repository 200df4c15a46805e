package job

import (
	"context"
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file gets the receipt of a transfer that may no longer start: after its deadline, by which that receipt may have expired on board, or without its dependency.

// receiptQueryLifetime is how long after the deadline the gateways ask for a receipt.
const receiptQueryLifetime = fleet.DefaultStreamLifetime

// absentJob, as Request.After, makes a request a query: no job has this key, so the agent returns a stored receipt, and otherwise does nothing.
var absentJob = protocol.JobKey{Operation: protocol.OperationRun, Version: 1}

func (t *Transfer) isQueryingReceipt() bool { return t.Request.After == absentJob }

// mayQueryReceipt reports whether the agent may have a receipt that a query can get. A spacecraft ignores Request.After, but starts no update after its deadline.
func (t *Transfer) mayQueryReceipt() bool {
	return t.IsInDoubt && !t.IsWaiting && t.Request.Operation != protocol.OperationList
}

// isQueryingDeletion reports whether the attempt needs protocol.OperationDeletionQuery, because an agent would ignore Request.After and delete.
func (t *Transfer) isQueryingDeletion() bool {
	return t.isQueryingReceipt() && t.Request.Operation == protocol.OperationDelete
}

// encodeRequest returns the start of the attempt's stream.
func (t *Transfer) encodeRequest() []byte {
	request := t.Request
	if t.isQueryingDeletion() {
		request.Operation = protocol.OperationDeletionQuery
	}
	return protocol.EncodeMessage(request)
}

// isQueryNegative reports whether status answers a query without the receipt of t.
func (t *Transfer) isQueryNegative(status protocol.Status) bool {
	return t.isQueryingReceipt() && status != 0 && (!isOutcomeStatus(status) || t.isQueryingDeletion() && status != protocol.StatusOK)
}

// getAttemptDeadline returns when the stream of the current attempt expires.
func (t *Transfer) getAttemptDeadline() fleet.Time {
	if t.isQueryingReceipt() {
		return t.Deadline.Add(receiptQueryLifetime)
	}
	return t.Deadline
}

// startReceiptQuery makes all further attempts of t queries. cause says why t may no longer start.
func (s *Service) startReceiptQuery(ctx context.Context, t *Transfer, cause string) error {
	t.endAttempt(t.DeliveredBytes)
	t.Request.After, t.Request.Offset = absentJob, t.Request.BodyBytes
	t.IsAutomatic, t.IsAwaitingDependency, t.Message = true, false, cause+"; asking the payload for its outcome"
	return s.saveTransfer(ctx, t)
}

// finishReceiptQuery follows the answer of an agent that has no receipt. Before the deadline, only the dependency has caused the query.
// A deletion stays in doubt, because an agent of release 0.4 rejects its query, and a later deletion of the path replaces its receipt.
func (s *Service) finishReceiptQuery(ctx context.Context, t *Transfer) error {
	if t.After == 0 || t.isQueryingDeletion() || s.Clock.Now() >= t.Deadline {
		return s.stopTransfer(ctx, t, api.JobExpired, "")
	}
	message := fmt.Sprintf("%s: stream %s has failed or is unknown; the payload has no receipt, so the job has not finished, unless the agent has lost its state",
		protocol.ReasonDependencyFailed, t.GetStreamID(t.After))
	return s.finishTransfer(ctx, t, Outcome{State: api.JobFailed, Message: message, ResumeOffset: t.ResumeOffset})
}
