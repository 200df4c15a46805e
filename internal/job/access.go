package job

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file stops a transfer that its sender's grants no longer allow. What the payload has received whole cannot be stopped.

const grantPollInterval = 100 * time.Millisecond

// ListAccesses returns what the transfer needs of a restricted sender's grants. No grant allows an operation that is not named here.
func (t *Transfer) ListAccesses(registry *fleet.Registry) []grant.Access {
	payload, request := registry.GetPayloadByAddress(t.PayloadAddress), &t.Request
	accesses := []grant.Access{{}}
	switch request.Operation {
	case protocol.OperationPush, protocol.OperationPushImage, protocol.OperationPushDirectory, protocol.OperationDelete:
		accesses[0] = grant.Write(payload, request.Path)
	case protocol.OperationList:
		accesses[0] = grant.List(payload, protocol.RootPath)
	case protocol.OperationRun:
		accesses[0] = grant.Exec(payload)
	default:
	}
	if request.Command != (protocol.Command{}) {
		accesses = append(accesses, grant.Connect(payload, request.Command.Port))
	}
	if request.Check != (protocol.Check{}) {
		accesses = append(accesses, grant.Exec(payload))
	}
	if repository := t.Image.Name.Repository; repository != "" {
		accesses = append(accesses, grant.PullImage(repository))
	}
	return accesses
}

// mayUseAsBase reports whether t may be a delta from the version that sender has pushed to remotePath.
// The lengths of deltas reveal that version, one guess at a time, so the owner of t must have the right to read it, or have sent it and still have the right to write it.
func (t *Transfer) mayUseAsBase(registry *fleet.Registry, remotePath string, sender fleet.EngineerID) bool {
	payload, owner := registry.GetPayloadByAddress(t.PayloadAddress), t.GetOwner()
	return !grant.IsRestricted(registry, owner) || grant.Check(registry, owner, grant.Read(payload, remotePath)) == nil ||
		sender == owner && grant.Check(registry, owner, grant.Write(payload, remotePath)) == nil
}

// findDenial returns nil also while the registry may be out of date, or lacks changes that are being replayed.
func (s *Service) findDenial(t *Transfer) error {
	registry := s.GetRegistry()
	if registry == nil || registry.Recovery.Suspension == fleet.SuspensionReplaying || !grant.IsRestricted(registry, t.Engineer) {
		return nil
	}
	return grant.Check(registry, t.Engineer, t.ListAccesses(registry)...)
}

// grantWatcher has a channel that is closed at the next change that findDenial may see.
type grantWatcher struct {
	changed atomic.Pointer[chan struct{}]
}

func (w *grantWatcher) startWatching(ctx context.Context, getRegistry func() *fleet.Registry) {
	type state struct {
		isKnown  bool
		revision fleet.GrantRevision
	}
	w.changed.Store(new(make(chan struct{})))
	go func() {
		for previous := (state{}); sleep.For(ctx, grantPollInterval) == nil; {
			var latest state
			if registry := getRegistry(); registry != nil {
				latest = state{registry.Recovery.Suspension != fleet.SuspensionReplaying, registry.GetGrantRevision()}
			}
			if latest != previous {
				previous = latest
				close(*w.changed.Swap(new(make(chan struct{}))))
			}
		}
	}()
}

// advanceWhileWatching is advanceTransfer, but starts again if t is denied during the step, which may wait for days.
func (s *Service) advanceWhileWatching(ctx context.Context, t *Transfer) error {
	stepCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if changed, initial := *s.grants.changed.Load(), *t; s.findDenial(t) == nil {
		go func() {
			for stepCtx.Err() == nil {
				select {
				case <-stepCtx.Done():
				case <-changed:
					if changed = *s.grants.changed.Load(); s.findDenial(&initial) != nil {
						cancel(grant.ErrDenied)
					}
				}
			}
		}()
	}
	err := s.advanceTransfer(stepCtx, t)
	if err == nil || !errors.Is(context.Cause(stepCtx), grant.ErrDenied) {
		return err
	}
	if t, err = s.loadTransfer(ctx, t); err != nil || !t.isRunning() {
		return err
	}
	return s.advanceWhileWatching(ctx, t)
}

// stopDeniedTransfer is a step of queueTransfer. With a stream, the outcome follows from that stream's, or from the agent's receipt.
func (s *Service) stopDeniedTransfer(ctx context.Context, t *Transfer) (isQueued bool, _ error) {
	if t.Stream == 0 {
		return false, s.stopTransfer(ctx, t, api.JobCancelled, "")
	}
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.Stream))
	if err == nil && !info.State.IsOutcome() {
		_, err = s.Shards.CancelStream(ctx, info.ID)
	}
	return err == nil, err
}

// markDenial gives a cancellation its cause.
func (s *Service) markDenial(t *Transfer, outcome Outcome) Outcome {
	if outcome.State != api.JobCancelled || t.IsCancelled {
		return outcome
	}
	if denial := s.findDenial(t); denial != nil {
		outcome.Message = fmt.Sprintf("%s: %v", shard.ReasonForbidden, denial)
	}
	return outcome
}
