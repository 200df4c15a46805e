package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file serves protocol.OperationRun. As for the command of a push, a durable receipt precedes the start, and
// says that the agent has restarted. The result replaces it. Every repeat of the request gets the stored receipt.

const (
	// maxConcurrentRunCount limits the programs that run at once. Others wait, until their deadline.
	maxConcurrentRunCount = 16
)

type runState struct {
	// executions joins a repeated request to the one in progress.
	executions singleflight.Group
	slots      chan struct{}
	// mutex guards runDirectory and evictedRunDirectory.
	mutex sync.Mutex
}

func buildInterruptedReceipt(reason string) protocol.Receipt {
	return protocol.ExecutionResult{Ending: protocol.EndingInterrupted, Reason: reason}.BuildReceipt()
}

// serveRun continues if its connection ends.
func (a *agent) serveRun(ctx context.Context, request protocol.Request) (protocol.Receipt, error) {
	receipt, err, _ := a.runs.executions.Do(request.Digest.String(), func() (any, error) { return a.runOnce(ctx, request) })
	return receipt.(protocol.Receipt), err
}

func (a *agent) runOnce(ctx context.Context, request protocol.Request) (protocol.Receipt, error) {
	name, receipt, err := a.findRunReceipt(request)
	switch {
	case err != nil || receipt.Status != 0:
		return receipt, err
	case !a.IsExecutionAllowed:
		return receipt, errExecutionNotAllowed
	case !a.hasFinishedJob(request.After):
		return protocol.Receipt{Status: protocol.StatusIncomplete}, nil
	}
	select {
	case a.runs.slots <- struct{}{}:
		defer func() { <-a.runs.slots }()
	case <-ctx.Done():
		return receipt, ctx.Err()
	}
	deadline, err := a.waitForLocalDeadline(ctx, request)
	if (err == nil || errors.Is(err, errDeadlinePassed)) && a.checkStateAge(request) != nil {
		return buildInterruptedReceipt("the command is not repeated, because " + errStateIsNewer.Error()), nil
	}
	if err == nil {
		a.pruneEvictedRuns(request.Deadline.Add(-time.Until(deadline)))
		err = a.saveRunReceipt(name, buildInterruptedReceipt("the agent restarted before the command's end was recorded; it may have run in part or completely"))
	}
	if err == nil && !time.Now().Before(deadline) { // The disk was slow.
		err = errDeadlinePassed
		_ = a.saveRunReceipt(name, protocol.Receipt{}) // Otherwise a retry reports an interruption.
	}
	if errors.Is(err, errDeadlinePassed) {
		return protocol.Receipt{Status: protocol.StatusExpired, Message: "not started: " + err.Error()}, nil
	} else if err != nil {
		return receipt, fmt.Errorf("not started: %w", err)
	}
	result := a.executeProgram(ctx, request.Program.ListArguments(), request.Program.Timeout)
	if result.Ending != protocol.EndingNotStarted {
		receipt = result.BuildReceipt()
	}
	if err := a.saveRunReceipt(name, receipt); err != nil {
		a.Logger.Warn("cannot record the result of a command", "error", err)
	}
	a.fillReserve()
	return result.BuildReceipt(), nil
}

// waitForLocalDeadline converts request.Deadline to this process's monotonic clock, once the spacecraft has a clock.
func (a *agent) waitForLocalDeadline(ctx context.Context, request protocol.Request) (time.Time, error) {
	for answeredAt := time.Now(); ; {
		queriedAt := time.Now()
		remaining, err := a.getRemainingTime(request.Deadline)
		if errors.Is(err, errNoClock) {
			answeredAt = queriedAt
		} else if !errors.Is(err, errTimeQuery) || time.Since(answeredAt) > commandTimeout {
			return queriedAt.Add(remaining), err
		}
		if err := sleep.For(ctx, redialInterval); err != nil {
			return time.Time{}, err
		}
	}
}
