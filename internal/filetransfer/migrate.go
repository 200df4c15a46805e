package filetransfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

const (
	// jobDirectory has job files of version 1: a directory for each job, with a localTransfer for each target.
	jobDirectory = "jobs"
	// importedJobDirectory has those that the gateways have taken over.
	importedJobDirectory = "imported-jobs"
)

// localTransfer is a job file of version 1.
type localTransfer struct {
	JobID, Target, ImageID string
	Options                api.OpenStreamRequest
	State                  api.JobState
	Message                string
	Attempt                int
	Request                protocol.Request
	Stream                 api.Stream
	Receipt                protocol.Receipt
	EarlierUplinkBytes     int64
}

// ImportJobs moves the job files in the state directory to the gateways. It leaves a job that fails, and returns its error.
func (c *Client) ImportJobs(ctx context.Context) (err error) {
	entries, _ := fs.ReadDir(c.state.FS(), jobDirectory)
	for _, entry := range entries {
		name := path.Join(jobDirectory, entry.Name())
		jobErr := c.importJob(ctx, name)
		if jobErr == nil {
			jobErr = protocol.RenameDurably(c.state, name, path.Join(importedJobDirectory, entry.Name()))
		}
		if jobErr != nil && !errors.Is(jobErr, fs.ErrNotExist) { // Another process may have imported it.
			err = errors.Join(err, fmt.Errorf("import %s: %w", filepath.Join(c.state.Name(), name), jobErr))
		}
		if client.HasCode(jobErr, api.CodeUnavailable) {
			break
		}
	}
	return err
}

func (c *Client) importJob(ctx context.Context, directory string) error {
	entries, err := fs.ReadDir(c.state.FS(), directory)
	if err != nil {
		return err
	}
	var job api.ImportJobRequest
	for _, entry := range entries {
		local, err := loadRecord[localTransfer](c, path.Join(directory, entry.Name()))
		if err == nil {
			_, err = c.api.ResolveTarget(ctx, local.Target)
		}
		if client.HasCode(err, api.CodeNotFound) {
			continue // The payload was removed.
		} else if err != nil {
			return err
		}
		local.Options.Target, job.ID, job.ImageID = local.Target, local.JobID, local.ImageID
		if job.Content == nil && !local.State.IsFinal() {
			if job.Content, err = c.uploadContent(ctx, local.Request.Digest, local.Request.Bytes, new(int64)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		job.Targets = append(job.Targets, api.ImportedTarget{
			Stream: local.Options, Request: protocol.EncodeMessage(local.Request), StreamID: local.Stream.ID,
			State: local.State, Message: local.Message, Reply: string(local.Receipt.CommandReply), ResumeOffset: local.Receipt.Offset,
		})
	}
	if len(job.Targets) > 0 {
		_, err = c.api.ImportJob(ctx, job)
	}
	return err
}
