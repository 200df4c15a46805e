package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file has the streams that the gateways open and fill for a transfer.

const (
	// The delay before an automatic attempt doubles with each stalled one.
	minResumeDelay = 50 * time.Millisecond
	maxResumeDelay = 5 * time.Minute
	copyChunkBytes = 64 << 10
)

var errBodyMissing = errors.New("the body is not in custody")

func (s *Service) openAutomaticStream(ctx context.Context, t *Transfer) error {
	if err := sleep.For(ctx, min(minResumeDelay<<t.StalledCount-minResumeDelay, maxResumeDelay)); err != nil {
		return err
	}
	if t.IsAwaitingDependency {
		if failure, err := s.waitForDependency(ctx, t); err != nil {
			return err
		} else if failure != "" {
			return s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: api.JobFailed, Message: failure, ResumeOffset: t.ResumeOffset}))
		}
		t.IsAwaitingDependency, t.Message, t.Request.After = false, "", protocol.JobKey{}
	}
	open := t.buildOpenRequest(fmt.Sprintf("%s%s%d", custody.JobKeyPrefix, t.getKey(), t.Attempt))
	if t.Attempt > 0 {
		open.Key = shard.ResumptionKeyPrefix + open.Key
	}
	if open.Lifetime, open.IsUnattended = t.Deadline.Sub(s.Clock.Now()), true; open.Lifetime <= 0 {
		return s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: api.JobExpired, Message: t.Message, ResumeOffset: t.ResumeOffset}))
	}
	if t.Request.Offset < t.Request.BodyBytes {
		// The sender may not have finished its upload.
		if body, err := s.Shards.GetStream(ctx, t.GetStreamID(t.Body.Stream)); err != nil {
			return err
		} else if body.End != custody.EndFIN {
			return s.finishTransfer(ctx, t, t.buildInterruption())
		}
	}
	attachment, err := s.Shards.OpenStream(ctx, open)
	if errors.Is(err, shard.ErrForbidden) || errors.Is(err, shard.ErrRevoked) {
		return s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: api.JobFailed, Message: err.Error(), ResumeOffset: t.ResumeOffset}))
	} else if err != nil {
		return err
	}
	attachment.Close()
	return s.saveStream(ctx, t, attachment.GetInfo().ID)
}

// markDoubt fails a transfer that stops although the agent may have finished it.
func (t *Transfer) markDoubt(outcome Outcome) Outcome {
	if t.IsInDoubt {
		outcome.State, outcome.Message = api.JobFailed, "the payload may have finished, but its receipt was lost; a retry gets the receipt"
	}
	return outcome
}

// fillAutomaticStream saves what the stream lacks of the request and the body, as fast as its credit allows.
func (s *Service) fillAutomaticStream(ctx context.Context, t *Transfer) error {
	attachment, err := s.Shards.Attach(ctx, t.GetStreamID(t.Stream), 0)
	if err != nil {
		return err
	}
	defer attachment.Close()
	offset, length := attachment.GetInfo().SavedBytes, uint64(t.Request.CountStreamBytes())
	source := s.openAttemptContent(ctx, t, offset)
	for isFINQueued := false; ; {
		status, changed := attachment.GetStatus()
		switch {
		case status.Err != nil || status.IsFINSaved || status.IsWriteCut:
			return status.Err
		case offset < min(length, status.Credit):
			chunk := make([]byte, min(length, status.Credit, offset+copyChunkBytes)-offset)
			if _, err := io.ReadFull(source, chunk); protocol.IsTruncated(err) || errors.Is(err, shard.ErrFreed) {
				return errBodyMissing
			} else if err != nil {
				return err
			}
			attachment.Write(offset, chunk)
			offset += uint64(len(chunk))
			continue
		case offset == length && !isFINQueued:
			attachment.CloseWrite(length)
			isFINQueued = true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// openAttemptContent returns the bytes of the current attempt's stream from offset on.
func (s *Service) openAttemptContent(ctx context.Context, t *Transfer, offset uint64) io.Reader {
	header := protocol.EncodeMessage(t.Request)
	headerOffset := min(offset, uint64(len(header)))
	return io.MultiReader(bytes.NewReader(header[headerOffset:]), shard.NewStreamReader(ctx, s.Shards.ReadUndelivered, t.GetStreamID(t.Body.Stream),
		uint64(t.Body.StreamOffset+t.Request.Offset-t.Body.BodyOffset)+offset-headerOffset))
}
