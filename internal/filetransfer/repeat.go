package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps a repeated push from repeating its command. The gateways decide whether it continues an earlier job.

// unreportedDirectory has a file for each job with a command whose sender has not had its result.
const unreportedDirectory = "unreported"

type unreportedJob struct {
	ID      string
	File    protocol.File
	Command protocol.Command
	// ClusterID and Targets, which release 0.3 lacks, tell a lost job from one of another cluster or customer.
	ClusterID string   `cbor:",omitempty"`
	Targets   []string `cbor:",omitempty"`
}

// findRepeatedJob returns the job that a push continues, or the zero job. It fails if a new job might repeat a command against its
// sender's intent: the sender has not had the earlier job's result, or that job is unfinished or in doubt, and no later one is known to change its files.
func (c *Client) findRepeatedJob(ctx context.Context, push *Push) (api.Job, error) {
	request := push.buildCreateRequest()
	if push.Image == "" {
		request.Content = &api.JobContent{SHA256: push.file.Digest.String(), Bytes: push.file.Bytes}
	}
	match, err := c.api.FindJobMatch(ctx, request)
	equal := *cmp.Or(match.Job, &api.Job{})
	if err == nil && match.IsContinuable {
		return equal, nil
	} else if err != nil || push.Command == nil {
		return api.Job{}, err
	}
	if !hasRunningTarget(equal) && slices.ContainsFunc(equal.Targets, func(target api.JobTarget) bool { return target.IsInDoubt }) {
		return api.Job{}, fmt.Errorf("nothing was sent: job %[1]s has the same content and command, which may have run before a restore or an override; "+
			"to get its result or finish it, run: passvpn job retry %[1]s; before a new job that sends the command again, run: passvpn job cancel %[1]s", equal.ID)
	}
	job, err := c.findUnreportedJob(ctx, push)
	if err != nil {
		return api.Job{}, err
	} else if job.ID != "" && !hasRunningTarget(job) {
		return api.Job{}, fmt.Errorf("nothing was sent: job %[1]s has the same content and command, and ended after its push had stopped; "+
			"for its result, run: passvpn job show %[1]s; after that, this push sends the file and the command again", job.ID)
	} else if job.ID == "" && !hasRunningTarget(equal) {
		return api.Job{}, nil
	}
	return api.Job{}, fmt.Errorf("nothing was sent: the unfinished job %[1]s has the same content and command, but has other options or another sender, or a later job may change its files; "+
		"to continue it, run: passvpn job retry %[1]s; before a new job, run: passvpn job cancel %[1]s, or passvpn job show --wait %[1]s", cmp.Or(job.ID, equal.ID))
}

func hasRunningTarget(job api.Job) bool {
	return slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return !target.State.IsFinal() })
}

// getRequest returns the parts of the agent's request that decide what a push does.
func (p *Push) getRequest() protocol.Request {
	request := protocol.Request{Operation: p.Operation, File: p.file, Command: protocol.Command(*cmp.Or(p.Command, &api.JobCommand{}))}
	request.Path = p.RemotePath
	return request
}

func (c *Client) markUnreported(jobID string, push *Push) error {
	request := push.getRequest()
	if push.Command == nil {
		return nil
	}
	protocol.PruneDirectory(c.state, unreportedDirectory, 0, fleet.MaxLifetime)
	return c.saveRecord(getUnreportedName(jobID), unreportedJob{jobID, request.File, request.Command, c.ClusterID, push.Targets})
}

func getUnreportedName(jobID string) string {
	return path.Join(unreportedDirectory, protocol.HashNames(jobID))
}

// findUnreportedJob returns an unreported job with the file and command of push, whose command has run or may run on one of its targets, or the zero job.
// It reads the records of all tokens: job IDs are random, so the gateways find no job of another customer or cluster.
// It fails for such a job that they lack, because a restore, an override or the limit of their history may have lost it.
func (c *Client) findUnreportedJob(ctx context.Context, push *Push) (api.Job, error) {
	for tokenState := range c.iterateTokenStates {
		if job, err := tokenState.findOwnUnreportedJob(ctx, c.ClusterID, push.Targets, push.getRequest()); job.ID != "" || err != nil {
			return job, err
		}
	}
	return api.Job{}, nil
}

// findOwnUnreportedJob is findUnreportedJob for the state directory of c only.
func (c *Client) findOwnUnreportedJob(ctx context.Context, clusterID string, targets []string, request protocol.Request) (api.Job, error) {
	entries, err := fs.ReadDir(c.state.FS(), unreportedDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return api.Job{}, err
	}
	for _, entry := range entries {
		record, err := loadRecord[unreportedJob](c, path.Join(unreportedDirectory, entry.Name()))
		if err != nil || record.File != request.File || record.Command != request.Command {
			continue
		}
		job, err := c.api.GetJob(ctx, record.ID)
		if client.HasCode(err, api.CodeNotFound) && record.ClusterID == clusterID && slices.ContainsFunc(record.Targets, func(name string) bool { return slices.Contains(targets, name) }) {
			return api.Job{}, fmt.Errorf("nothing was sent: job %[1]s had the same content and command, and its push stopped without a result; the gateways never had that job, or have lost it, "+
				"so its command may have run; check the payload, and run: passvpn job show %[1]s; after that, this push sends the file and the command again", record.ID)
		}
		if err != nil && !client.HasCode(err, api.CodeNotFound) || slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool {
			return slices.Contains(targets, target.Target) && (target.State.IsInstalled() || target.IsInDoubt || !target.State.IsFinal())
		}) {
			return job, err
		}
	}
	return api.Job{}, nil
}

// MarkReported records that the user has had a job's result. Until then, no push with the same file and command creates a new job.
// An operator's view of the job, which lacks the command, does not count.
func (c *Client) MarkReported(job api.Job) {
	if job.Command == nil {
		return
	}
	for tokenState := range c.iterateTokenStates {
		_ = tokenState.state.Remove(getUnreportedName(job.ID))
	}
}

// MarkMissingReported is MarkReported for a job that the gateways did not find. It ignores one of another cluster or customer.
func (c *Client) MarkMissingReported(ctx context.Context, jobID string) {
	for tokenState := range c.iterateTokenStates {
		record, err := loadRecord[unreportedJob](tokenState, getUnreportedName(jobID))
		if err == nil && record.ClusterID == c.ClusterID && slices.ContainsFunc(record.Targets, func(name string) bool {
			_, err := c.api.ResolveTarget(ctx, name)
			return err == nil
		}) {
			_ = tokenState.state.Remove(getUnreportedName(jobID))
		}
	}
}
