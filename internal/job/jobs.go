package job

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file has the changes that clients ask for.

// recordTimeout is how long the open of a stream and its record may continue after the client has disconnected.
const recordTimeout = 5 * time.Second

// extendForRecord returns a context that ends recordTimeout after ctx. A stream that no record names stays empty until it expires.
func extendForRecord(ctx context.Context) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(recordTimeout, cancel) })
	return extended, func() {
		stop()
		cancel()
	}
}

// CreateTransfer stores a result of NewTransfer, unless its job has that target already.
func (s *Service) CreateTransfer(ctx context.Context, t *Transfer) error {
	if !t.IsAutomatic {
		return shard.IgnoreConflict(s.saveTransfer(ctx, t))
	}
	t.Deadline = s.Clock.Now().Add(fleet.DefaultStreamLifetime)
	if t.Request.Operation == protocol.OperationDelete {
		return s.createDeletion(ctx, t)
	}
	if err := shard.IgnoreConflict(s.saveTransfer(ctx, t)); err != nil {
		return err
	}
	// The stream is opened before the response, so that it precedes the caller's next one.
	stored, err := s.reloadTransfer(ctx, t)
	if err != nil || !stored.isRunning() || stored.Stream != 0 {
		return err
	}
	if err := shard.IgnoreConflict(s.advanceTransfer(ctx, stored)); err != nil {
		return nil // The job is stored, and the leader repeats the step.
	}
	_, err = s.reloadTransfer(ctx, t)
	return err
}

// createDeletion stores t only once it has a stream. A refused deletion must not run later, behind the caller's next streams.
func (s *Service) createDeletion(ctx context.Context, t *Transfer) error {
	if _, err := s.reloadTransfer(ctx, t); !errors.Is(err, ErrJobNotFound) {
		return err
	}
	ctx, cancel := extendForRecord(ctx)
	defer cancel()
	if err := shard.IgnoreConflict(s.openAutomaticStream(ctx, t)); err != nil {
		return err
	}
	_, err := s.reloadTransfer(ctx, t)
	return err
}

// reloadTransfer also follows the transfer's stream, until the leader does.
func (s *Service) reloadTransfer(ctx context.Context, t *Transfer) (*Transfer, error) {
	record, err := shard.GetRecord(ctx, s.Shards, kindTransfer, t.scope, t.getKey())
	if err != nil || record.Version == 0 {
		return nil, cmp.Or(err, ErrJobNotFound)
	}
	stored, err := decodeTransfer(record)
	if record.IsPending && stored.Stream != 0 {
		s.tasks.StartTask(s.buildTask(record))
	}
	return stored, err
}

// ErrJobNotFound reports that a job lacks a target or a signature.
var ErrJobNotFound = errors.New("the job has no such record")

// SaveSignature stores a job's signature beside one of its transfers.
func (s *Service) SaveSignature(ctx context.Context, t *Transfer, signature []byte) error {
	if len(signature) >= minLargeSignatureBytes {
		if err := s.freeReplacedSignature(ctx, t); err != nil {
			s.Logger.Debug("cannot free the signature of a replaced version", "job_id", t.JobID, "error", err)
		}
	}
	record := custody.Record{RecordScope: t.scope, Key: t.JobID + "/", Value: signature}
	record.Kind = kindSignature
	return shard.IgnoreConflict(s.putRecord(ctx, record))
}

// GetSignature returns what SaveSignature stored.
func (s *Service) GetSignature(ctx context.Context, customer fleet.CustomerID, jobID string) ([]byte, error) {
	record, err := shard.GetRecord(ctx, s.Shards, kindSignature, custody.RecordScope{Customer: customer}, jobID+"/")
	if len(record.Value) == 0 {
		return nil, cmp.Or(err, ErrJobNotFound)
	}
	return record.Value, nil
}

// ErrOtherSender reports an attempt that would replace another engineer's upload or content.
var ErrOtherSender = errors.New("only its sender or an administrator can replace a job's upload or content")

// AttemptOptions describes the caller of StartAttempt.
type AttemptOptions struct {
	IsUnattended, IsAdministrator bool
	// KeepsDeadline is api.StartAttemptRequest.KeepsDeadline.
	KeepsDeadline bool
	// BuildKey returns an attempt's idempotency key.
	BuildKey func(attempt int) string
}

// StartAttempt opens a stream for the sender, options and request of next, and returns the stored transfer. It changes nothing if
// the stored attempt is not next.Attempt, needs no more bytes, or is the same upload.
func (s *Service) StartAttempt(ctx context.Context, next *Transfer, options AttemptOptions) (*Transfer, error) {
	recordCtx, cancel := extendForRecord(ctx)
	defer cancel()
	for {
		t, err := s.reloadTransfer(ctx, next)
		if err != nil {
			return nil, err
		}
		progress, err := s.GetProgress(ctx, t)
		isSameUpload := t.Stream != 0 && !t.IsCancelled && t.Sender == next.Sender && t.Request.HasSameUpload(next.Request)
		// The agent installs one version once, so an attempt may follow an unconfirmed one.
		isUnconfirmed := progress.State == api.JobUnconfirmed
		needsStream := progress.State.IsRetryable() || isUnconfirmed || progress.IsUploadIncomplete || progress.State == api.JobSaving && !isSameUpload
		if err != nil || t.Attempt != next.Attempt || !needsStream {
			return t, err
		}
		isReplacement := progress.State == api.JobSaving && t.Stream != 0 || !t.Request.HasSameEffect(next.Request)
		if isReplacement && t.Engineer != next.Engineer && !options.IsAdministrator {
			return t, ErrOtherSender
		}
		keepsDeadline := options.KeepsDeadline && t.Deadline != 0
		if keepsDeadline && t.Deadline.Sub(s.Clock.Now()) <= 0 {
			if t.State == api.JobInterrupted {
				err = shard.IgnoreConflict(s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: api.JobExpired, Message: t.Message, ResumeOffset: t.ResumeOffset})))
			}
			stored, reloadErr := s.reloadTransfer(ctx, t)
			return stored, cmp.Or(err, reloadErr)
		}
		t.IsInDoubt = t.IsInDoubt || isUnconfirmed
		if t.Stream != 0 || t.State != "" {
			t.freeBody()
			t.endAttempt(progress.DeliveredBytes)
		}
		t.Sender, t.StreamOptions, t.Request, t.IsAutomatic, t.StalledCount = next.Sender, next.StreamOptions, next.Request, false, 0
		t.Outcome, t.IsCancelled, t.IsAwaitingDependency = Outcome{ResumeOffset: next.Request.Offset}, false, false
		open := t.buildOpenRequest(options.BuildKey(t.Attempt))
		if open.After, err = s.resolveDependency(ctx, t); err != nil {
			return nil, err
		}
		if keepsDeadline {
			open.Lifetime = max(t.Deadline.Sub(s.Clock.Now()), 1) // 0 would select the default.
		}
		t.setCommandDeadline(math.MaxInt64) // The real one needs the stream's lifetime, and has the same encoded length.
		open.ExpectedBytes, open.IsUnattended, open.IsRetained = uint64(t.Request.CountStreamBytes()), options.IsUnattended, true
		attachment, err := s.Shards.OpenStream(recordCtx, open)
		if err != nil {
			return nil, err
		}
		info := attachment.GetInfo()
		attachment.Close()
		if !keepsDeadline {
			t.Deadline = s.Clock.Now().Add(info.Spec.Lifetime)
		}
		t.setCommandDeadline(t.Deadline)
		t.Body = retainedBody{info.ID.Number, t.Request.Offset, int64(len(protocol.EncodeMessage(t.Request)))}
		if err := s.saveStream(recordCtx, t, info.ID); err == nil {
			return s.reloadTransfer(ctx, t)
		} else if !errors.Is(err, shard.ErrConflict) {
			return nil, err
		}
	}
}

func (t *Transfer) setCommandDeadline(deadline fleet.Time) {
	if t.Request.Deadline = 0; t.Request.Command.Port != 0 {
		t.Request.Deadline = deadline
	}
}

func (t *Transfer) buildOpenRequest(key string) shard.OpenRequest {
	return shard.OpenRequest{
		DeviceAddress: netip.AddrPortFrom(t.DeviceAddress, 0), PayloadAddress: netip.AddrPortFrom(t.PayloadAddress, protocol.Port),
		Key: key, Label: t.JobID, Priority: t.Priority, Lifetime: t.Lifetime, IsUnstaged: t.IsUnstaged,
		IsKeyNew: true, // The transfer's record, which is not in the history, names every stream that has carried a byte.
	}
}

// saveStream makes a new stream the transfer's, or cancels it if the transfer can no longer use it.
func (s *Service) saveStream(ctx context.Context, t *Transfer, id fleet.StreamID) error {
	t.Stream = id.Number
	err := s.saveTransfer(ctx, t)
	if !errors.Is(err, shard.ErrConflict) {
		return err
	}
	stored, readErr := s.reloadTransfer(ctx, t)
	if readErr == nil && stored.Attempt >= t.Attempt && (stored.Stream != 0 || stored.State != "") && stored.Stream != id.Number && stored.Body.Stream != id.Number {
		_, _ = s.Shards.CancelStream(ctx, id) // Otherwise it expires.
	}
	return err
}

// cancelTransfer stops a transfer unless the payload has all of it. It raises the attempt,
// so that no sender can start one from what it saw before the cancellation.
func (s *Service) cancelTransfer(ctx context.Context, t *Transfer, cancelledAt fleet.Time) error {
	for {
		progress, err := s.GetProgress(ctx, t)
		isRepeat, hasStream := t.CancelledAt >= cancelledAt, t.isRunning() && t.Stream != 0
		if err != nil || progress.State.IsFinal() && !progress.State.IsRetryable() || isRepeat && (!hasStream || !t.IsCancelled) {
			return err
		}
		switch t.Attempt, t.CancelledAt = t.Attempt+1, cancelledAt; {
		case hasStream:
			if t.IsCancelled = true; !isRepeat {
				err = s.saveTransfer(ctx, t)
			}
			if err == nil && progress.State != api.JobDelivered && !progress.State.IsFinal() {
				_, err = s.Shards.CancelStream(ctx, t.GetStreamID(t.Stream))
			}
		case t.State != "" && t.State != api.JobInterrupted:
			err = s.saveTransfer(ctx, t)
		default:
			err = s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: api.JobCancelled, ResumeOffset: t.ResumeOffset}))
		}
		if !errors.Is(err, shard.ErrConflict) {
			return err
		}
		if t, err = s.reloadTransfer(ctx, t); err != nil {
			return err
		}
	}
}
