package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

// listingTimeout is how long file list waits for the payload in a pass, before it answers from the last listing.
const listingTimeout = 10 * time.Second

func newFileCommand() *cobra.Command {
	var isWaiting, isCached, isRecursive bool
	list := newTransferCommand("list TARGET:PATH", "List a payload's files; in a gap, from its last listing", func(s *session, transfers *filetransfer.Client) error {
		target, remotePath, _ := strings.Cut(s.arguments[0], ":")
		if _, err := protocol.CleanPath(remotePath); err != nil && !protocol.IsRootPath(remotePath) {
			return newUsageError("%w", err)
		}
		if !isCached {
			if err := s.refreshManifest(transfers, target, isWaiting); err != nil {
				return err
			}
		}
		return s.printManifest(target, remotePath)
	})
	list.Example = "  passvpn file list sat-001\n  passvpn file list sat-001:logs --wait"
	list.Flags().BoolVar(&isWaiting, "wait", false, "wait for a new listing, across gaps")
	list.Flags().BoolVar(&isCached, "cached", false, "do not ask the payload for a new listing")
	list.MarkFlagsMutuallyExclusive("wait", "cached")
	remove := newTransferCommand("delete TARGET:PATH", "Queue the removal of a file or directory", func(s *session, transfers *filetransfer.Client) error {
		targets, remotePath, err := parseDestinations(s.arguments, "")
		if err != nil || len(targets) != 1 {
			return cmp.Or(err, newUsageError("found %d targets, expected 1", len(targets)))
		}
		job, err := s.client.DeleteFiles(s.ctx, targets[0], api.DeleteFilesRequest{Path: remotePath, IsRecursive: isRecursive})
		if err != nil {
			return err
		}
		return s.showJob(transfers, job, isWaiting)
	})
	remove.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "remove a directory and all that it holds")
	remove.Flags().BoolVar(&isWaiting, "wait", false, "wait for the payload's receipt")
	return newParentCommand("file", "List and delete the files of a payload", list, remove)
}

// refreshManifest queues a listing, unless one waits for the next pass already. It waits for it in a pass, or if isWaiting.
func (s *session) refreshManifest(transfers *filetransfer.Client, target string, isWaiting bool) error {
	payload, err := s.client.ResolveTarget(s.ctx, target)
	if err != nil {
		return err
	}
	passes, passErr := s.client.ListPasses(s.ctx, target, 1)
	latest, err := s.client.ListJobs(s.ctx, client.JobFilter{Target: payload.Name, Limit: 1})
	if err := cmp.Or(passErr, err); err != nil {
		return err
	}
	var job api.Job
	if len(latest.Jobs) > 0 && latest.Jobs[0].Operation == protocol.OperationList.GetName() && latest.Jobs[0].Targets[0].State == api.JobQueued {
		job = latest.Jobs[0]
	} else if job, err = s.client.RefreshManifest(s.ctx, target); err != nil {
		return err
	}
	ctx, gap := s.ctx, display.FormatGap(target, passes)
	if gap != "" {
		s.printNotice("%s", gap)
	}
	if !isWaiting && gap != "" {
		return nil
	} else if !isWaiting {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, listingTimeout)
		defer cancel()
	}
	if err := transfers.WaitForJob(ctx, &job, func(api.Job) {}); ctx.Err() == nil {
		if state := job.Targets[0].State; err == nil && state != api.JobCompleted {
			return fmt.Errorf("listing %s is %s: %s", job.ID, state, job.Targets[0].Message)
		}
		return err
	}
	return s.ctx.Err()
}

func (s *session) printManifest(target, remotePath string) error {
	manifest, err := s.client.GetManifest(s.ctx, target, remotePath)
	if err != nil {
		return err
	}
	return s.printResult(manifest, func(output *table) {
		if manifest.ListedAt.IsZero() {
			output.addRow(manifest.Target + " has sent no listing yet")
		} else {
			output.addRow(fmt.Sprintf("%s, listed at %s (%s ago)", manifest.Target, display.FormatTime(manifest.ListedAt), time.Duration(manifest.AgeSeconds)*time.Second))
		}
		output.addRow("PATH", "SIZE", "MODIFIED")
		for _, file := range manifest.Files {
			output.addRow(file.Path, formatBytes(file.Bytes), file.ModifiedAt)
		}
		if len(manifest.LaterJobs) > 0 {
			output.addRow("jobs that the listing may lack:")
			output.addRow("PATH", "SIZE", "OPERATION", "STATE", "JOB")
		}
		for _, job := range manifest.LaterJobs {
			output.addRow(job.Path, formatBytes(job.FileBytes), job.Operation, cmp.Or(job.State, "unfinished"), job.ID)
		}
		if manifest.Message != "" {
			s.printNotice("warning: the listing is incomplete: %s", manifest.Message)
		}
	})
}
