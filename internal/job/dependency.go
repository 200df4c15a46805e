package job

import (
	"context"
	"errors"
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file makes a dependency on the stream of a job wait for the outcome of that job.

// findDependencyTransfer returns the transfer of the stream t.After, or nil if that stream belongs to no job.
func (s *Service) findDependencyTransfer(ctx context.Context, t *Transfer) (*Transfer, error) {
	if t.After == 0 {
		return nil, nil
	}
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.After))
	if err != nil && !errors.Is(err, shard.ErrNotFound) {
		return nil, err
	}
	if info.Spec.PayloadAddress.Port() != protocol.Port || info.Label == t.JobID {
		return nil, nil
	}
	key := (&Transfer{JobID: info.Label, PayloadAddress: info.Spec.PayloadAddress.Addr()}).getKey()
	record, err := shard.GetRecord(ctx, s.Shards, kindTransfer, t.scope, key)
	if err != nil || record.Version == 0 {
		return nil, err
	}
	return decodeTransfer(record)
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
	return dependency != nil && dependency.hasReachedAgent(), err
}

// resolveDependency returns the stream for which a new stream of t must wait, or 0. It sets t.Request.After, because a delivered job may still need another stream.
func (s *Service) resolveDependency(ctx context.Context, t *Transfer) (uint64, error) {
	t.Request.After = protocol.JobKey{}
	dependency, err := s.findDependencyTransfer(ctx, t)
	if err != nil || dependency == nil {
		return t.After, err
	} else if dependency.hasSucceeded() {
		return 0, nil
	}
	request := dependency.Request
	t.Request.After = protocol.JobKey{File: request.File, Operation: request.Operation, Version: request.Version, IsRecursive: request.IsRecursive}
	if dependency.Stream != 0 && request.Offset < request.BodyBytes { // A stream without a body only asks for the agent's offset.
		return dependency.Stream, nil
	}
	return t.After, nil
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
