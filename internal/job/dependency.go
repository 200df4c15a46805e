package job

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file makes a dependency on the stream of a job wait for the outcome of that job.

// succeededJob, as Request.After, records that the dependency has succeeded, so that later attempts do not need its record. The agent ignores a key without a version.
var succeededJob = protocol.JobKey{Operation: protocol.OperationRun}

var errDependencyEvicted = errors.New(protocol.ReasonDependencyFailed + ": the gateways no longer keep the outcome of the job")

// findDependencyTransfer returns the transfer of the stream t.After, or nil if that stream belongs to no job.
// It fails with errDependencyEvicted if the record of that transfer is gone.
func (s *Service) findDependencyTransfer(ctx context.Context, t *Transfer) (*Transfer, error) {
	if t.After == 0 {
		return nil, nil
	}
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.After))
	if errors.Is(err, shard.ErrNotFound) {
		return s.findTransferOfStream(ctx, t.scope, t.After)
	} else if err != nil {
		return nil, err
	}
	if info.Spec.PayloadAddress.Port() != protocol.Port || info.Label == t.JobID {
		return nil, nil
	}
	key := (&Transfer{JobID: info.Label, PayloadAddress: info.Spec.PayloadAddress.Addr()}).getKey()
	record, err := shard.GetRecord(ctx, s.Shards, kindTransfer, t.scope, key)
	switch {
	case err != nil:
		return nil, err
	case record.Version != 0:
		return decodeTransfer(record)
	case info.Label == "" || info.ExpectedBytes == 0: // It is the stream of a pull, whose length is not announced, or it is empty.
		return nil, nil
	default:
		return nil, fmt.Errorf("%w %s", errDependencyEvicted, info.Label)
	}
}

// findTransferOfStream returns the transfer whose last stream has number, or nil. A transfer can outlast the history of that stream.
func (s *Service) findTransferOfStream(ctx context.Context, scope recordtable.RecordScope, number uint64) (*Transfer, error) {
	scope.Kind = kindTransfer
	transfers, err := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: scope})
	if index := slices.IndexFunc(transfers, func(t *Transfer) bool { return t.Stream == number }); index >= 0 {
		return transfers[index], nil
	}
	return nil, err
}

// hasSatisfiedDependency reports whether t may have a further attempt, and the stream t.After is known to be delivered, or its job to have succeeded.
func (s *Service) hasSatisfiedDependency(ctx context.Context, t *Transfer) (bool, error) {
	if t.After == 0 || t.hasReachedAgent() {
		return false, nil
	} else if t.Request.After == succeededJob {
		return true, nil
	}
	if dependency, err := s.findDependencyTransfer(ctx, t); errors.Is(err, errDependencyEvicted) {
		return false, nil
	} else if err != nil || dependency != nil {
		return err == nil && dependency.hasSucceeded(), err
	}
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.After))
	if errors.Is(err, shard.ErrNotFound) {
		return false, nil
	}
	return err == nil && info.State == custody.StateDelivered, err
}

// failForDependency ends t, whose dependency has failed or is unknown. If the agent may have finished t before that was lost, it asks for the receipt instead.
func (s *Service) failForDependency(ctx context.Context, t *Transfer, message string) error {
	if t.mayQueryReceipt() && !t.isQueryingReceipt() {
		return s.startReceiptQuery(ctx, t, message)
	}
	return s.stopTransfer(ctx, t, api.JobFailed, message)
}

func (t *Transfer) hasReachedAgent() bool { return t.State.IsFinal() && !t.State.IsRetryable() }

// hasSucceeded reports whether a job that depends on t may be installed.
func (t *Transfer) hasSucceeded() bool {
	return t.State == api.JobInstalled || t.State == api.JobCompleted
}

// HasDependencyReachedAgent reports whether info follows an undelivered stream of a job, whose later streams have reached the agent.
func (s *Service) HasDependencyReachedAgent(ctx context.Context, info *custody.StreamInfo) (bool, error) {
	scope := recordtable.RecordScope{Customer: info.Spec.Customer, Spacecraft: info.ID.Spacecraft}
	dependent := &Transfer{scope: scope}
	dependent.After = info.Dependency
	dependency, err := s.findDependencyTransfer(ctx, dependent)
	if errors.Is(err, errDependencyEvicted) {
		return false, nil
	}
	return dependency != nil && dependency.hasReachedAgent(), err
}

// resolveDependency precedes every attempt, and returns the stream for which the attempt's stream must wait, or 0.
// It sets t.Request.After, because a delivered job may still need another stream.
func (s *Service) resolveDependency(ctx context.Context, t *Transfer) (uint64, error) {
	if t.Request.After == succeededJob || t.isQueryingReceipt() {
		return 0, nil
	}
	t.Request.After = protocol.JobKey{}
	dependency, err := s.findDependencyTransfer(ctx, t)
	if err != nil || dependency == nil {
		return t.After, err
	} else if dependency.hasSucceeded() {
		t.Request.After = succeededJob
		return 0, nil
	} else if !t.isHeldByAgent() {
		return 0, dependencyPendingError{dependency}
	}
	request := dependency.Request
	t.Request.After = protocol.JobKey{File: request.File, Operation: request.Operation, Version: request.Version, IsRecursive: request.IsRecursive}
	if dependency.Stream != 0 && request.Offset < request.BodyBytes { // A stream without a body only asks for the agent's offset.
		return dependency.Stream, nil
	}
	return t.After, nil
}

// isHeldByAgent reports whether the agent obeys Request.After for the operation of t. Otherwise the gateways must wait for that job.
func (t *Transfer) isHeldByAgent() bool {
	return t.Request.Operation.IsPush() && !t.isUpdate() || t.Request.Operation == protocol.OperationRun
}

// dependencyPendingError reports an attempt that must not start before the job of dependency has succeeded.
type dependencyPendingError struct{ dependency *Transfer }

const dependencyPendingPrefix = "waiting for job "

func (e dependencyPendingError) Error() string { return dependencyPendingPrefix + e.dependency.JobID }

// holdForDependency follows the end of an attempt, and makes the next one wait for the outcome of dependency.
func (s *Service) holdForDependency(ctx context.Context, t, dependency *Transfer) error {
	t.IsAutomatic, t.IsAwaitingDependency, t.Message = true, true, dependencyPendingError{dependency}.Error()
	return s.saveTransfer(ctx, t)
}

// waitForDependency returns once the job of the stream t.After has an outcome. An interrupted job waits for its sender.
// failure is empty unless that job has ended without success.
func (s *Service) waitForDependency(ctx context.Context, t *Transfer) (failure string, err error) {
	for {
		switch dependency, err := s.findDependencyTransfer(ctx, t); {
		case err != nil:
			return "", err
		case dependency == nil:
			return protocol.ReasonDependencyFailed, nil
		case dependency.hasSucceeded():
			return "", nil
		case dependency.State != "" && dependency.State != api.JobInterrupted:
			return fmt.Sprintf("%s: %s ended %s", protocol.ReasonDependencyFailed, dependency.JobID, dependency.State), nil
		}
		if err := sleep.For(ctx, leadertask.PollInterval); err != nil {
			return "", err
		}
	}
}
