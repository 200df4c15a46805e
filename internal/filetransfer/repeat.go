package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file decides whether a repeated command continues an earlier one.

// unreportedDirectory has a file for each job with a command whose sender has not had its result.
const unreportedDirectory = "unreported"

// jobSearchLimits are the lengths of the listings in a search of a target's jobs. The last exceeds the gateways' history.
var jobSearchLimits = []int{16, 256, inboxPageSize}

type unreportedJob struct {
	ID      string
	File    protocol.File
	Command protocol.Command
	// ClusterID and Targets, which release 0.3 lacks, tell a lost job from one of another cluster or customer.
	ClusterID string   `cbor:",omitempty"`
	Targets   []string `cbor:",omitempty"`
}

// findRepeatedJob returns the job that a push continues, or the zero job. It fails if a new job might repeat a command against its
// sender's intent: the sender has not had the earlier job's result, or that job is unfinished and no later one is known to change its files.
func (c *Client) findRepeatedJob(ctx context.Context, push *Push) (api.Job, error) {
	job, err := c.findUnfinishedJob(ctx, push, true)
	if err != nil || job.ID != "" || push.Command == nil {
		return job, err
	}
	if job, err = c.findUnreportedJob(ctx, push); err != nil {
		return api.Job{}, err
	} else if job.ID != "" && !hasRunningTarget(job) {
		return api.Job{}, fmt.Errorf("nothing was sent: job %[1]s has the same content and command, and ended after its push had stopped; "+
			"for its result, run: passvpn job show %[1]s; after that, this push sends the file and the command again", job.ID)
	} else if job.ID == "" {
		if job, err = c.findUnfinishedJob(ctx, push, false); err != nil || !hasRunningTarget(job) {
			return api.Job{}, err
		}
	}
	return api.Job{}, fmt.Errorf("nothing was sent: the unfinished job %[1]s has the same content and command, but has other options, or a later job may change its files; "+
		"to continue it, run: passvpn job retry %[1]s; before a new job, run: passvpn job cancel %[1]s, or passvpn job show --wait %[1]s", job.ID)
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

// convertToRequest is Push.getRequest for a stored job.
func convertToRequest(job api.Job) protocol.Request {
	digest, _ := fleet.ParseDigest(job.SHA256) // Only a push has one.
	return protocol.Request{
		Operation: protocol.ParseOperation(job.Operation), Command: protocol.Command(*cmp.Or(job.Command, &api.JobCommand{})),
		File: protocol.File{Path: job.Path, Bytes: job.FileBytes, Digest: digest, Mode: fs.FileMode(*cmp.Or(job.Mode, new(uint32)))},
	}
}

// findUnfinishedJob returns the zero job unless an equal push is the latest job for its files on every target, and is unfinished on one.
// With countsPossibleChanges, a job that failed changes its files, and a directory push of which this machine has no copy changes all below its path.
func (c *Client) findUnfinishedJob(ctx context.Context, push *Push, countsPossibleChanges bool) (api.Job, error) {
	expected := push.getRequest()
	paths := newPathSet(c.listChangedPaths(expected))
	findLatestID := func(target string) (string, error) {
		job, err := c.findLatestChange(ctx, target, paths, func(request protocol.Request, other api.JobTarget) bool {
			if request == expected {
				return true
			}
			if _, err := c.state.Stat(getContentName(request.Digest)); !countsPossibleChanges &&
				(other.State.IsRetryable() || err != nil && request.Operation == protocol.OperationPushDirectory) {
				return false
			}
			return other.DeliveredBytes > 0 || other.State != api.JobCancelled && other.State != api.JobExpired && other.State != api.JobHalted
		})
		if err != nil || job.SHA256 != expected.Digest.String() {
			return "", err
		}
		return job.ID, nil
	}
	// Most pushes have new content, which the latest job for the path shows without a search of the history.
	latest, err := c.api.ListJobs(ctx, client.JobFilter{Target: push.Targets[0], Path: expected.Path, Limit: 1})
	if err != nil || len(latest.Jobs) == 0 || push.Command == nil && push.Operation != protocol.OperationPushDirectory && latest.Jobs[0].SHA256 != expected.Digest.String() {
		return api.Job{}, err
	}
	id, err := findLatestID(push.Targets[0])
	if id == "" {
		return api.Job{}, err
	}
	job, err := c.api.GetJob(ctx, id)
	isEqual := convertToRequest(job) == expected && job.Image == push.Image && reflect.DeepEqual(job.JobOptions, push.JobOptions) &&
		hasEqualStages(job, push.Targets) &&
		slices.EqualFunc(job.Targets, slices.Sorted(slices.Values(push.Targets)), func(target api.JobTarget, name string) bool {
			return target.Target == name && target.State != api.JobSuperseded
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

// hasEqualStages reports whether names are in the order of the stages of job.
func hasEqualStages(job api.Job, names []string) bool {
	stages := map[string]int{}
	for _, target := range job.Targets {
		stages[target.Target] = target.Stage
	}
	return slices.IsSortedFunc(names, func(a, b string) int { return cmp.Compare(stages[a], stages[b]) })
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

// pathSet maps each of its paths to true, and their other ancestors to false.
type pathSet map[string]bool

func newPathSet(paths []string) pathSet {
	set := pathSet{}
	for _, name := range paths {
		for set[name] = true; name != path.Dir(name); {
			name = path.Dir(name)
			if _, isPresent := set[name]; !isPresent {
				set[name] = false
			}
		}
	}
	return set
}

// overlapsPath reports whether name is at, above or below a path of the set.
func (s pathSet) overlapsPath(name string) bool {
	_, overlaps := s[name]
	for !overlaps && name != path.Dir(name) {
		name = path.Dir(name)
		overlaps = s[name]
	}
	return overlaps
}

// visitBatchCopy passes visit each file of this machine's copy of a pushed directory, with its remote path.
func (c *Client) visitBatchCopy(request protocol.Request, visit func(protocol.File)) error {
	batch, err := protocol.OpenForReading(c.state, getContentName(request.Digest))
	if err != nil {
		return err
	}
	defer batch.Close()
	for {
		entry, err := protocol.ReadMessage[protocol.Receipt](batch)
		if err != nil || entry.Status == protocol.StatusEnd {
			return err
		}
		entry.Path = path.Join(request.Path, entry.Path)
		visit(entry.File)
		if _, err := batch.Seek(entry.Bytes, io.SeekCurrent); err != nil {
			return err
		}
	}
}

// listChangedPaths returns the path of a job, or the files of a pushed directory if this machine has its copy.
func (c *Client) listChangedPaths(request protocol.Request) (paths []string) {
	if request.Operation != protocol.OperationPushDirectory || c.visitBatchCopy(request, func(file protocol.File) {
		paths = append(paths, file.Path)
	}) != nil || paths == nil {
		return []string{request.Path}
	}
	return paths
}

// findLatestChange returns target's latest push or deletion that overlaps paths and satisfies isRelevant, or the zero job.
func (c *Client) findLatestChange(ctx context.Context, target string, paths pathSet, isRelevant func(protocol.Request, api.JobTarget) bool) (api.Job, error) {
	for _, limit := range jobSearchLimits {
		list, err := c.api.ListJobs(ctx, client.JobFilter{Target: target, Limit: limit})
		for _, job := range list.Jobs {
			request := convertToRequest(job)
			if request.Operation != protocol.OperationList && isRelevant(request, job.Targets[0]) && slices.ContainsFunc(c.listChangedPaths(request), paths.overlapsPath) {
				return job, nil
			}
		}
		if len(list.Jobs) < limit {
			return api.Job{}, err
		}
	}
	return api.Job{}, nil
}
