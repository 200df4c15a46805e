package filetransfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// maxStalledAttempts limits consecutive attempts that bring no new byte to the other side.
	maxStalledAttempts = 6
	// A wait polls at most once in minPollInterval for each running target.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = time.Second
)

// NeedsAttempt reports whether a target cannot be relied on to finish unless its sender starts another attempt.
func NeedsAttempt(target api.JobTarget) bool {
	return target.State == api.JobSaving || target.State == api.JobUnconfirmed || target.State.IsRetryable() || target.IsUploadIncomplete
}

// QueueJob saves the bytes for every target that needs them: a new one, one whose
// upload stopped, or one that ended without its effect. report gets each
// change. isWaiting says that WaitForJob follows.
func (c *Client) QueueJob(ctx context.Context, job *api.Job, isWaiting bool, report func(api.JobTarget)) error {
	err := visitTargets(job, func(target *api.JobTarget) error {
		if !NeedsAttempt(*target) {
			return nil
		}
		return c.sendAttempt(ctx, job.ID, target, attemptOptions{isWaiting: isWaiting}, report)
	})
	if isWaiting && err == nil {
		return c.refreshAfterOutage(ctx, job, report)
	}
	return cmp.Or(err, c.refreshJob(ctx, job, report))
}

// refreshJob keeps the message of an upload that failed here.
func (c *Client) refreshJob(ctx context.Context, job *api.Job, report func(api.JobTarget)) error {
	latest, err := c.api.GetJob(ctx, job.ID)
	if err != nil {
		return err
	}
	for index, target := range latest.Targets {
		if target.State == api.JobSaving && index < len(job.Targets) {
			latest.Targets[index].Message = job.Targets[index].Message
		}
		report(target)
	}
	*job = latest
	return nil
}

// buildNextRequest continues from the target's resume offset if this machine can produce the same body.
func (c *Client) buildNextRequest(ctx context.Context, target *api.JobTarget) (protocol.Request, error) {
	request, err := decodeRequest(target)
	if err != nil {
		return request, err
	}
	if target.State != api.JobSaving {
		request.Offset = target.Upload.ResumeOffset
	}
	if request.Offset == request.BodyBytes {
		return request, nil
	}
	previous := request
	if !request.Base.IsZero() && !c.hasBase(request.Base) {
		if request.Base, err = c.findBase(ctx, target.Target, request); err != nil {
			return request, err
		}
	}
	if request.BodyBytes, err = c.encodeBody(request.File, request.Base); request != previous {
		request.Offset = 0
	}
	return request, err
}

type attemptOptions struct{ isWaiting, keepsDeadline bool }

func (c *Client) sendAttempt(ctx context.Context, jobID string, target *api.JobTarget, options attemptOptions, report func(api.JobTarget)) (err error) {
	defer func() {
		if err != nil {
			target.Message = err.Error()
		}
	}()
	request, err := c.buildNextRequest(ctx, target)
	if err != nil {
		return err
	}
	upload := api.JobUpload{Stream: target.Upload.Stream, Request: protocol.EncodeMessage(request.StampVersion())}
	upload.Stream.IsUnattended = !options.isWaiting
	started, err := c.api.StartAttempt(ctx, jobID, api.StartAttemptRequest{Attempt: target.Attempt, Upload: upload, KeepsDeadline: options.keepsDeadline})
	if err != nil {
		return err
	}
	*target = started
	uploaded := request
	// Another process may have started an attempt of its own.
	if request, err = decodeRequest(target); err != nil || started.Upload.Stream.IdempotencyKey == "" || !request.HasSameUpload(uploaded) {
		return err
	}
	source := io.Reader(bytes.NewReader(started.Upload.Request))
	if request.Offset < request.BodyBytes {
		body, err := protocol.OpenForReading(c.state, c.getBodyName(request.Digest, request.Base))
		if err != nil {
			return err
		}
		defer body.Close()
		source = io.MultiReader(source, io.NewSectionReader(body, request.Offset, request.BodyBytes))
	}
	_, err = c.api.Send(ctx, started.Upload.Stream, source, client.WithProgress(func(savedBytes uint64) {
		target.SavedBytes = target.UplinkBytes - request.CountStreamBytes() + int64(savedBytes)
		report(*target)
	}))
	if client.HasCode(err, api.CodeStreamCut) && options.isWaiting {
		return nil
	} else if client.HasCode(err, api.CodeStreamCut) {
		return c.waitForDecision(ctx, jobID, target)
	}
	return err
}

// waitForDecision follows an upload that was cut. The gateways lack bytes, so its sender must not take the job for queued.
func (c *Client) waitForDecision(ctx context.Context, jobID string, target *api.JobTarget) error {
	for {
		job, err := c.api.GetJob(ctx, jobID)
		if err != nil || slices.ContainsFunc(job.Targets, func(latest api.JobTarget) bool { return latest.Target == target.Target && latest.State.IsFinal() }) {
			return err
		}
		if !slices.ContainsFunc(job.Targets, func(latest api.JobTarget) bool {
			return latest.StreamID == target.StreamID && latest.State == api.JobActive
		}) {
			return fmt.Errorf("the upload was cut; once the job is interrupted, run: passvpn job retry %s", jobID)
		}
		if err := sleep.For(ctx, maxPollInterval/10); err != nil {
			return err
		}
	}
}

// WaitForJob waits for the outcomes, and sends what the gateways lack to resume.
// It skips the targets whose bytes are not all saved.
func (c *Client) WaitForJob(ctx context.Context, job *api.Job, report func(api.JobTarget)) (resumeErr error) {
	type resumption struct {
		stalledCount int
		offset       int64
	}
	resumptions := map[string]*resumption{}
	for _, target := range job.Targets {
		resumptions[target.Target] = &resumption{}
	}
	for startedAt := time.Now(); ; {
		var runningCount atomic.Int64
		resumeErr = errors.Join(resumeErr, visitTargets(job, func(target *api.JobTarget) error {
			state := resumptions[target.Target]
			if target.State != api.JobInterrupted || state == nil || target.Upload == nil {
				if !target.State.IsFinal() && target.State != api.JobSaving {
					runningCount.Add(1)
				}
				return nil
			}
			if state.stalledCount++; target.Upload.ResumeOffset > state.offset {
				*state = resumption{offset: target.Upload.ResumeOffset}
			}
			if state.stalledCount > maxStalledAttempts {
				return nil
			}
			runningCount.Add(1)
			err := c.sendAttempt(ctx, job.ID, target, attemptOptions{isWaiting: true, keepsDeadline: true}, report)
			if err != nil {
				state.stalledCount = maxStalledAttempts
			}
			return err
		}))
		if runningCount.Load() == 0 {
			return resumeErr
		}
		if err := sleep.For(ctx, max(min(time.Since(startedAt)/10, maxPollInterval), time.Duration(runningCount.Load())*minPollInterval)); err != nil {
			return err
		}
		if err := c.refreshAfterOutage(ctx, job, report); err != nil {
			return err
		}
	}
}

// refreshAfterOutage outlasts an outage of all gateways, which only delays the outcomes.
func (c *Client) refreshAfterOutage(ctx context.Context, job *api.Job, report func(api.JobTarget)) error {
	for {
		err := c.refreshJob(ctx, job, report)
		if err == nil || client.HasCode(err, api.CodeUnauthenticated) || client.HasCode(err, api.CodeForbidden) || client.HasCode(err, api.CodeNotFound) {
			return err
		}
		if err := sleep.For(ctx, maxPollInterval); err != nil {
			return err
		}
	}
}
