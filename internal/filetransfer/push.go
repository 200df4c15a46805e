package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// Once no target is saving, a wait backs off until it polls once in minPollInterval for each running one.
	minPollInterval      = 20 * time.Millisecond
	maxPollInterval      = time.Second
	maxConcurrentTargets = 16
)

// PushOptions describes a push.
type PushOptions struct {
	// SourcePaths has a file, an image, a directory whose content goes to RemotePath, or several paths that go into it.
	SourcePaths []string
	// Image, instead of SourcePaths, is a reference to the gateways' registry.
	Image      string
	RemotePath string
	// BasePath optionally names a local copy of the version that is on board.
	BasePath  string
	Operation protocol.Operation
	// Targets is a result of ResolveTargets.
	Targets []string
	api.JobOptions
	// IsAttended says that WaitForJob follows.
	IsAttended bool
}

// Push is a copy of the sources, which a later edit cannot change.
type Push struct {
	PushOptions
	file, base protocol.File
	imageID    string
	// Continued, unless it has no ID, is an equal push that is unfinished.
	Continued api.Job
}

// PreparePush sends nothing.
func (c *Client) PreparePush(ctx context.Context, options PushOptions) (_ *Push, err error) {
	protocol.PruneDirectory(c.state, contentDirectory, contentLimitBytes, minContentAge)
	push := &Push{PushOptions: options}
	if options.Image != "" {
		push.file, push.Image, err = c.resolveImage(ctx, options.Image)
	} else if push.file, push.imageID, err = c.storeContent(options.SourcePaths, options.Operation); err == nil && options.BasePath != "" {
		push.base, _, err = c.storeContent([]string{options.BasePath}, options.Operation)
	}
	if err != nil {
		return nil, err
	}
	push.Mode = new(uint32(push.file.Mode))
	push.Continued, err = c.findRepeatedJob(ctx, push)
	return push, err
}

// resolveImage returns the file of a job that pushes the image, and a reference that no later move of its tag changes.
func (c *Client) resolveImage(ctx context.Context, reference string) (protocol.File, string, error) {
	image, err := c.api.GetImage(ctx, reference)
	digest, digestErr := fleet.ParseDigest(image.SHA256)
	return protocol.File{Digest: digest, Bytes: image.Bytes, Mode: 0o644}, image.Reference, cmp.Or(err, digestErr)
}

// buildCreateRequest returns the request for a job, without its ID and content.
func (p *Push) buildCreateRequest() api.CreateJobRequest {
	return api.CreateJobRequest{
		Operation: p.Operation.GetName(), Path: p.RemotePath, ImageID: p.imageID, Image: p.Image, Targets: p.Targets, JobOptions: p.JobOptions, IsAttended: p.IsAttended,
	}
}

// uploadPush returns the request for a job, without its ID.
func (c *Client) uploadPush(ctx context.Context, push *Push, uploadedBytes *int64) (request api.CreateJobRequest, err error) {
	if request = push.buildCreateRequest(); request.Image != "" {
		return request, nil
	}
	if request.Content, err = c.uploadContent(ctx, push.file.Digest, push.file.Bytes, uploadedBytes); err == nil && push.BasePath != "" {
		request.Base, err = c.uploadContent(ctx, push.base.Digest, push.base.Bytes, uploadedBytes)
	}
	return request, err
}

// PlanPush returns the job that StartPush would create, without an ID, or the one that it would continue. It uploads the content, but queues nothing.
func (c *Client) PlanPush(ctx context.Context, push *Push) (job api.Job, err error) {
	var uploadedBytes int64
	if job = push.Continued; job.ID == "" {
		var request api.CreateJobRequest
		request, err = c.uploadPush(ctx, push, &uploadedBytes)
		for request.IsDryRun = true; err == nil && (job.Targets == nil || slices.ContainsFunc(job.Targets, isSaving)); {
			job, err = c.api.CreateJob(ctx, request)
		}
	}
	if job.UploadedBytes = &uploadedBytes; err == nil {
		err = c.estimateDelivery(ctx, &job)
	}
	return job, err
}

// StartPush uploads what the gateways lack, and creates or retries the job. From then on they need no client.
// With an error, the job has an ID if it may exist.
func (c *Client) StartPush(ctx context.Context, push *Push) (api.Job, error) {
	if job := push.Continued; job.ID != "" {
		if err := c.markUnreported(job.ID, push); err != nil {
			return job, err
		}
		return c.RetryJob(ctx, job, api.RetryJobRequest{IsAttended: push.IsAttended})
	}
	var uploadedBytes int64
	request, err := c.uploadPush(ctx, push, &uploadedBytes)
	if request.ID = newJobID(); err == nil {
		err = c.markUnreported(request.ID, push)
	}
	if err != nil {
		return api.Job{}, err
	}
	job, err := c.createJob(ctx, request)
	if job.ID == "" {
		_ = c.state.Remove(getUnreportedName(request.ID))
	}
	job.UploadedBytes = &uploadedBytes
	return job, err
}

// NeedsRetry reports whether a target cannot be relied on to finish without a retry.
func NeedsRetry(target api.JobTarget) bool {
	return target.State == api.JobUnconfirmed || target.State.IsRetryable()
}

func isSaving(target api.JobTarget) bool { return target.State == api.JobSaving }

// RetryJob queues the targets that need it, unless they have changed since job was read. It uploads this machine's copy if the gateways lack the content.
func (c *Client) RetryJob(ctx context.Context, job api.Job, request api.RetryJobRequest) (api.Job, error) {
	request.Attempts = map[string]int{}
	for _, target := range job.Targets {
		if NeedsRetry(target) || target.State == api.JobDelivered { // A delivered one may have a cancellation to revoke.
			request.Attempts[target.Target] = target.Attempt
		}
	}
	if job.UploadedBytes = new(int64); len(request.Attempts) == 0 {
		return job, nil
	}
	sendRetry := func() (api.Job, error) {
		retried, err := c.api.RetryJob(ctx, job.ID, request)
		return retried, ExplainUnknownOutcome(err, "job show "+job.ID)
	}
	retried, err := sendRetry()
	if job.Image != "" && client.HasCode(err, api.CodeBlobMissing) {
		err = fmt.Errorf("%w: the image is %s; push it to the registry again, and repeat the retry", err, job.Image)
	} else if digest, digestErr := fleet.ParseDigest(job.SHA256); digestErr == nil && client.HasCode(err, api.CodeBlobMissing) {
		if request.Content, err = c.uploadContent(ctx, digest, job.FileBytes, job.UploadedBytes); err == nil {
			retried, err = sendRetry()
		}
	}
	if err != nil {
		return job, err
	}
	retried.UploadedBytes = job.UploadedBytes
	return retried, nil
}

// WaitForAdmission updates job until each target is queued, or has ended. report gets each update.
func (c *Client) WaitForAdmission(ctx context.Context, job *api.Job, report func(api.Job)) error {
	return c.followJob(ctx, job, isSaving, report)
}

// WaitForJob is WaitForAdmission until each target has ended.
func (c *Client) WaitForJob(ctx context.Context, job *api.Job, report func(api.Job)) error {
	return c.followJob(ctx, job, func(target api.JobTarget) bool { return !target.State.IsFinal() }, report)
}

// followJob outlasts an outage of all gateways, which only delays the outcomes.
func (c *Client) followJob(ctx context.Context, job *api.Job, isAwaited func(api.JobTarget) bool, report func(api.Job)) error {
	for startedAt := time.Now(); ; {
		report(*job)
		awaitedCount := len(job.Targets) - len(slices.DeleteFunc(slices.Clone(job.Targets), isAwaited))
		if awaitedCount == 0 {
			return nil
		}
		elapsed := time.Since(startedAt)
		interval := max(min(elapsed/10, maxPollInterval), min(time.Duration(awaitedCount)*minPollInterval, elapsed/2), minPollInterval)
		if slices.ContainsFunc(job.Targets, isSaving) {
			interval = min(interval, maxPollInterval)
		}
		if err := sleep.For(ctx, interval); err != nil {
			return err
		}
		latest, err := c.api.GetJob(ctx, job.ID)
		if client.HasCode(err, api.CodeUnauthenticated) || client.HasCode(err, api.CodeForbidden) || client.HasCode(err, api.CodeNotFound) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		} else if err == nil {
			latest.UploadedBytes = job.UploadedBytes
			*job = latest
		}
	}
}

func (c *Client) estimateDelivery(ctx context.Context, job *api.Job) error {
	return visitTargets(job, func(target *api.JobTarget) error {
		list, err := c.api.ListPasses(ctx, target.Target, 0)
		estimateArrival(target, list)
		return err
	})
}

// estimateArrival sets a planned target's earliest arrival from the free volume of its passes, and refuses it if that follows its deadline.
func estimateArrival(target *api.JobTarget, list api.PassList) {
	remainingBytes := uint64(target.UplinkBytes - target.DeliveredBytes)
	for _, pass := range list.Passes {
		if remainingBytes > pass.FreeUplinkBytes {
			remainingBytes -= pass.FreeUplinkBytes
		} else if target.EstimatedDelivery == nil {
			duration := min(pass.End.Sub(pass.Start), pass.End.Sub(list.Time))
			unusedFraction := float64(pass.FreeUplinkBytes-remainingBytes) / float64(pass.UplinkBytes)
			target.EstimatedDelivery = new(pass.End.Add(-time.Duration(unusedFraction * float64(duration))))
		}
	}
	if target.State == api.JobPlanned && len(list.Passes) > 0 && cmp.Or(target.EstimatedDelivery, &list.Passes[len(list.Passes)-1].End).After(target.Deadline) {
		target.State, target.Message = api.JobFailed, "refused: "+shard.ReasonContactVolume
		target.Refusal = &api.Error{Code: api.CodeRefused, Reason: shard.ReasonContactVolume, Message: "the passes before its lifetime ends have too little free volume; raise --lifetime"}
	}
}

// visitTargets calls visit concurrently for all targets, and joins the errors.
func visitTargets(job *api.Job, visit func(*api.JobTarget) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentTargets)
	errs := make([]error, len(job.Targets))
	for index := range job.Targets {
		group.Go(func() error {
			if err := visit(&job.Targets[index]); err != nil {
				errs[index] = fmt.Errorf("%s: %w", job.Targets[index].Target, err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), errors.Join(errs...))
}
