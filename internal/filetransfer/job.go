package filetransfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

const (
	maxConcurrentTargets = 16
	// baseCandidateCount is how many of a target's latest pushes are considered as the base of a delta.
	baseCandidateCount = 8
	// StatePlanned is the state of the targets of a job that is not created yet.
	StatePlanned api.JobState = "planned"
)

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

func decodeRequest(target *api.JobTarget) (protocol.Request, error) {
	if target.Upload == nil {
		return protocol.Request{}, errors.New("an operator cannot send a job's content; use an engineer's profile")
	}
	return protocol.ReadMessage[protocol.Request](bytes.NewReader(target.Upload.Request))
}

// PushOptions describes a push.
type PushOptions struct {
	// SourcePaths has a file, an image, a directory whose content goes to RemotePath, or several paths that go into it.
	SourcePaths []string
	RemotePath  string
	// BasePath optionally names a local copy of the version that is on board.
	BasePath  string
	Operation protocol.Operation
	Command   protocol.Command
	// Targets is a result of ResolveTargets.
	Targets []string
	// Stream has the priority, lifetime and dependency of each stream.
	Stream api.OpenStreamRequest
}

// PrepareJob encodes a push, but queues nothing, and the result has no ID. If an equal push is unfinished, it returns that job.
func (c *Client) PrepareJob(ctx context.Context, options PushOptions) (job api.Job, err error) {
	passes, err := c.api.ListPasses(ctx, options.Targets[0], 1)
	if err != nil {
		return job, err
	}
	protocol.PruneDirectory(c.state, contentDirectory, contentLimitBytes, minContentAge)
	template := protocol.Request{Operation: options.Operation, Command: options.Command}
	var imageID string
	if template.File, imageID, err = c.storeContent(options.SourcePaths, options.Operation); err != nil {
		return job, err
	}
	if template.Path = options.RemotePath; options.BasePath != "" {
		base, _, err := c.storeContent([]string{options.BasePath}, options.Operation)
		if err != nil {
			return job, err
		}
		template.Base = base.Digest
	}
	if job, err := c.findRepeatedJob(ctx, options, template); job.ID != "" || err != nil {
		return job, err
	}
	for _, name := range options.Targets {
		job.Targets = append(job.Targets, api.JobTarget{Target: name, State: StatePlanned})
	}
	if template.Version, err = c.findNextVersion(ctx, &job, passes); err != nil {
		return job, err
	}
	err = visitTargets(&job, func(target *api.JobTarget) (err error) {
		request, stream := template, options.Stream
		if request.Base.IsZero() {
			request.Base, err = c.findBase(ctx, target.Target, request)
		}
		if err == nil {
			err = c.selectBody(&request)
		}
		stream.Target, target.IsDelta, target.UplinkBytes = target.Target, !request.Base.IsZero(), request.CountStreamBytes()
		target.Upload = &api.JobUpload{Stream: stream, Request: protocol.EncodeMessage(request.StampVersion())}
		return err
	})
	job = template.DescribeJob(job.Targets, passes.UTCOffset)
	job.ImageID = imageID
	return job, err
}

// findNextVersion returns the cluster time of passes, raised above the version of the latest job on each target of job.
func (c *Client) findNextVersion(ctx context.Context, job *api.Job, passes api.PassList) (int64, error) {
	version := passes.Time.UnixMicro()
	var mutex sync.Mutex
	err := visitTargets(job, func(target *api.JobTarget) error {
		latest, err := c.api.ListJobs(ctx, client.JobFilter{Target: target.Target, Limit: 1})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && len(latest.Jobs) > 0 {
			version = max(version, latest.Jobs[0].CreatedAt.UnixMicro()+1)
		}
		return err
	})
	return version - passes.UTCOffset.Microseconds(), err
}

// findRepeatedJob returns the job that a push continues, or the zero job. It fails if a new job might repeat a command against its
// sender's intent: the sender has not had the earlier job's result, or that job is unfinished and no later one is known to change its files.
func (c *Client) findRepeatedJob(ctx context.Context, options PushOptions, template protocol.Request) (api.Job, error) {
	job, err := c.findUnfinishedJob(ctx, options, template, true)
	if err != nil || job.ID != "" || options.Command.Port == 0 {
		return job, err
	}
	if job, err = c.findUnreportedJob(ctx, options.Targets, template); err != nil {
		return api.Job{}, err
	} else if job.ID != "" && !hasRunningTarget(job) {
		return api.Job{}, fmt.Errorf("nothing was sent: job %[1]s has the same content and command, and ended after its push had stopped; "+
			"for its result, run: passvpn job show %[1]s; after that, this push sends the file and the command again", job.ID)
	} else if job.ID == "" {
		if job, err = c.findUnfinishedJob(ctx, options, template, false); err != nil || !hasRunningTarget(job) {
			return api.Job{}, err
		}
	}
	return api.Job{}, fmt.Errorf("nothing was sent: the unfinished job %[1]s has the same content and command, but has other options, or a later job may change its files; "+
		"to continue it, run: passvpn job retry %[1]s; before a new job, run: passvpn job cancel %[1]s, or passvpn job show --wait %[1]s", job.ID)
}

func hasRunningTarget(job api.Job) bool {
	return slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return !target.State.IsFinal() })
}

// findUnfinishedJob returns the zero job unless an equal push is the latest job for its files on every target, and is unfinished on one.
// With countsPossibleChanges, a job that failed changes its files, and a directory push of which this machine has no copy changes all below its path.
func (c *Client) findUnfinishedJob(ctx context.Context, options PushOptions, template protocol.Request, countsPossibleChanges bool) (api.Job, error) {
	file, paths := template.File, newPathSet(c.listChangedPaths(template))
	findLatestID := func(target string) (string, error) {
		job, err := c.findLatestChange(ctx, target, paths, func(other api.JobTarget) bool {
			request, _ := decodeRequest(&other) // findLatestChange returns the error.
			if request.File == file && request.Command == options.Command {
				return true
			}
			if _, err := c.state.Stat(getContentName(request.Digest)); !countsPossibleChanges &&
				(other.State.IsRetryable() || err != nil && request.Operation == protocol.OperationPushDirectory) {
				return false
			}
			return other.DeliveredBytes > 0 || other.State != api.JobCancelled && other.State != api.JobExpired
		})
		if err != nil || job.SHA256 != file.Digest.String() {
			return "", err
		}
		return job.ID, nil
	}
	// Most pushes have new content, which the latest job for the path shows without a search of the history.
	latest, err := c.api.ListJobs(ctx, client.JobFilter{Target: options.Targets[0], Path: file.Path, Limit: 1})
	if err != nil || len(latest.Jobs) == 0 || options.Command.Port == 0 && template.Operation != protocol.OperationPushDirectory && latest.Jobs[0].SHA256 != file.Digest.String() {
		return api.Job{}, err
	}
	id, err := findLatestID(options.Targets[0])
	if id == "" {
		return api.Job{}, err
	}
	job, err := c.api.GetJob(ctx, id)
	isEqual := slices.EqualFunc(job.Targets, options.Targets, func(target api.JobTarget, name string) bool {
		request, err := decodeRequest(&target)
		return err == nil && target.Target == name && target.State != api.JobSuperseded && request.File == file && request.Command == options.Command &&
			target.Upload.Stream.Priority == options.Stream.Priority && target.Upload.Stream.After == options.Stream.After &&
			target.Upload.Stream.LifetimeSeconds == options.Stream.LifetimeSeconds && target.Upload.Stream.IsUnstaged == options.Stream.IsUnstaged
	})
	if err != nil || !isEqual || !slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool {
		return !target.State.IsInstalled() && target.State != api.JobCancelled
	}) {
		return api.Job{}, err
	}
	var isReplaced atomic.Bool
	err = visitTargets(&job, func(target *api.JobTarget) error {
		latestID, err := findLatestID(target.Target)
		if latestID != id {
			isReplaced.Store(true)
		}
		return err
	})
	if isReplaced.Load() {
		return api.Job{}, err
	}
	return job, err
}

// findBase returns the last version that target confirmed at the request's path, or else at any path, of which a copy or a signature exists.
// A directory's batch is no base for one of its files: the agent may not have kept it, and cannot use the installed file instead.
func (c *Client) findBase(ctx context.Context, target string, request protocol.Request) (protocol.Digest, error) {
	var jobs []api.Job
	for _, remotePath := range []string{"", request.Path} {
		list, err := c.api.ListJobs(ctx, client.JobFilter{Target: target, Path: remotePath, IsInstalled: true, Limit: baseCandidateCount})
		if err != nil {
			return protocol.Digest{}, err
		}
		jobs = append(jobs, list.Jobs...)
	}
	for _, isCandidate := range []func(base protocol.Request) bool{
		func(base protocol.Request) bool {
			return base.Operation == request.Operation && base.Path == request.Path
		},
		func(base protocol.Request) bool { return base.Operation == request.Operation },
	} {
		for _, job := range jobs {
			if base, err := decodeRequest(&job.Targets[0]); err == nil && isCandidate(base) && c.fetchBase(ctx, job.ID, base.Digest) {
				return base.Digest, nil
			}
		}
	}
	return protocol.Digest{}, nil
}

// CreateJob records a result of PrepareJob on the gateways, unless it has an ID.
func (c *Client) CreateJob(ctx context.Context, job api.Job) (api.Job, error) {
	request, err := decodeRequest(&job.Targets[0])
	if err != nil || job.ID != "" {
		return job, cmp.Or(err, c.markUnreported(job.ID, request))
	}
	signature, err := c.computeSignature(request.File)
	if err != nil {
		return job, err
	}
	id := "job-" + strings.ToLower(rand.Text()[:10])
	if err := c.markUnreported(id, request); err != nil {
		return job, err
	}
	return c.api.CreateJob(ctx, api.CreateJobRequest{ID: id, ImageID: job.ImageID, Signature: signature, Targets: job.Targets})
}

// EstimateDelivery sets each planned target's estimate from the free volume of its passes.
func (c *Client) EstimateDelivery(ctx context.Context, job *api.Job) error {
	return visitTargets(job, func(target *api.JobTarget) error {
		list, err := c.api.ListPasses(ctx, target.Target, 0)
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
		return err
	})
}
