package job

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file gets the receipt of a transfer after its deadline, by which that receipt may have expired on board.

// receiptQueryLifetime is how long after the deadline the gateways ask for a receipt.
const receiptQueryLifetime = fleet.DefaultStreamLifetime

// absentJob, as Request.After, makes a request a query: no job has this key, so the agent returns a stored receipt, and otherwise does nothing.
var absentJob = protocol.JobKey{Operation: protocol.OperationRun, Version: 1}

func (t *Transfer) isQueryingReceipt() bool { return t.Request.After == absentJob }

// mayQueryReceipt reports whether the agent may have a receipt that a query can get.
func (t *Transfer) mayQueryReceipt() bool { return t.IsInDoubt && !t.IsWaiting && t.isHeldByAgent() }

// getAttemptDeadline returns when the stream of the current attempt expires.
func (t *Transfer) getAttemptDeadline() fleet.Time {
	if t.isQueryingReceipt() {
		return t.Deadline.Add(receiptQueryLifetime)
	}
	return t.Deadline
}

// startReceiptQuery makes all further attempts of t queries. t must have no stream, and need no body.
func (s *Service) startReceiptQuery(ctx context.Context, t *Transfer) error {
	t.endAttempt(0)
	t.Request.After, t.IsAwaitingDependency, t.Message = absentJob, false, "its lifetime has ended; asking the payload for its outcome"
	return s.saveTransfer(ctx, t)
}
