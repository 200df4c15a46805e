package filetransfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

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
}

func (c *Client) markUnreported(jobID string, request protocol.Request) error {
	if request.Command.Port == 0 {
		return nil
	}
	protocol.PruneDirectory(c.state, unreportedDirectory, 0, fleet.MaxLifetime)
	return c.saveRecord(getUnreportedName(jobID), unreportedJob{jobID, request.File, request.Command})
}

func getUnreportedName(jobID string) string {
	return path.Join(unreportedDirectory, protocol.HashNames(jobID))
}

// findUnreportedJob returns an unreported job with the file and command of request, whose command has run or may run on one of targets, or the zero job.
// It reads the records of all tokens: job IDs are random, so the gateways find no job of another customer or cluster.
func (c *Client) findUnreportedJob(ctx context.Context, targets []string, request protocol.Request) (api.Job, error) {
	for tokenState := range c.iterateTokenStates {
		if job, err := tokenState.findOwnUnreportedJob(ctx, targets, request); job.ID != "" || err != nil {
			return job, err
		}
	}
	return api.Job{}, nil
}

// findOwnUnreportedJob is findUnreportedJob for the state directory of c only.
func (c *Client) findOwnUnreportedJob(ctx context.Context, targets []string, request protocol.Request) (api.Job, error) {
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
		if err != nil && !client.HasCode(err, api.CodeNotFound) || slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool {
			return slices.Contains(targets, target.Target) && (target.State.IsInstalled() || !target.State.IsFinal())
		}) {
			return job, err
		}
	}
	return api.Job{}, nil
}

// MarkReported records that the user has had a job's result. Until then, no push with the same file and command creates a new job.
// An operator's view of the job, which has no Upload, does not count.
func (c *Client) MarkReported(job api.Job) {
	if !slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return target.Upload != nil }) {
		return
	}
	for tokenState := range c.iterateTokenStates {
		_ = tokenState.state.Remove(getUnreportedName(job.ID))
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
func (c *Client) findLatestChange(ctx context.Context, target string, paths pathSet, isRelevant func(api.JobTarget) bool) (api.Job, error) {
	for _, limit := range jobSearchLimits {
		list, err := c.api.ListJobs(ctx, client.JobFilter{Target: target, Limit: limit})
		for _, job := range list.Jobs {
			request, err := decodeRequest(&job.Targets[0])
			if err != nil || request.Operation != protocol.OperationList && isRelevant(job.Targets[0]) && slices.ContainsFunc(c.listChangedPaths(request), paths.overlapsPath) {
				return job, err
			}
		}
		if len(list.Jobs) < limit {
			return api.Job{}, err
		}
	}
	return api.Job{}, nil
}
