package filecmd

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

type fileOptions struct{ isWaiting, isCached, isRecursive bool }

func NewFileCommand() *cobra.Command {
	var options fileOptions
	list := newTransferCommand("list TARGET...[:PATH]", "List the files of payloads; in a gap, from their last listings", options.listFiles)
	list.Example = "  passvpn file list sat-001\n  passvpn file list 'sat-*:logs' --wait"
	list.Flags().BoolVar(&options.isWaiting, "wait", false, "wait for new listings, across gaps")
	list.Flags().BoolVar(&options.isCached, "cached", false, "do not ask for new listings")
	list.MarkFlagsMutuallyExclusive("wait", "cached")
	remove := newTransferCommand("delete TARGET...:PATH", "Queue the removal of a file or directory from one or many payloads", options.deleteFiles)
	remove.Flags().BoolVarP(&options.isRecursive, "recursive", "r", false, "remove a directory and all that it holds")
	remove.Flags().BoolVar(&options.isWaiting, "wait", false, "wait for each payload's receipt")
	list.Args, remove.Args = cobra.MinimumNArgs(1), cobra.MinimumNArgs(1)
	return session.NewParentCommand("file", "List and delete the files of payloads", list, remove)
}

func (o *fileOptions) deleteFiles(s *session.Session, transfers *filetransfer.Client) error {
	targets, remotePath, err := parseDestinations(s.Arguments, "")
	if err != nil {
		return err
	}
	if !isTargetList(targets) {
		job, err := s.Client.DeleteFiles(s.Context, targets[0], api.DeleteFilesRequest{Path: remotePath, IsRecursive: o.isRecursive})
		if err != nil {
			return filetransfer.ExplainUnknownOutcome(err, "job list --target "+targets[0])
		}
		return showJob(s, transfers, job, o.isWaiting)
	}
	request := api.CreateJobRequest{Operation: protocol.OperationDelete.GetName(), Path: remotePath, IsRecursive: o.isRecursive, IsAttended: o.isWaiting}
	if request.Targets, err = transfers.ResolveTargets(s.Context, targets); err != nil {
		return err
	}
	return runJob(s, transfers, o.isWaiting, func() (api.Job, error) { return transfers.StartJob(s.Context, request) })
}

func (o *fileOptions) listFiles(s *session.Session, transfers *filetransfer.Client) error {
	if last := &s.Arguments[len(s.Arguments)-1]; !strings.Contains(*last, ":") {
		*last += ":"
	}
	targets, remotePath, err := parseDestinations(s.Arguments, protocol.RootPath)
	if err != nil {
		return err
	}
	isList := isTargetList(targets)
	if targets, err = transfers.ResolveTargets(s.Context, targets); err != nil {
		return err
	}
	var listingErr error
	if !o.isCached {
		requests, err := transfers.RequestListings(s.Context, targets)
		if err != nil {
			return err
		}
		if gaps := slices.DeleteFunc(slices.Clone(requests), filetransfer.ListingRequest.IsInContact); len(gaps) > 0 && isList {
			s.PrintNotice("%d of %d targets are out of contact", len(gaps), len(requests))
		} else if len(gaps) > 0 {
			name, _, _ := strings.Cut(s.Arguments[0], ":")
			s.PrintNotice("%s", display.FormatGap(name, gaps[0].Passes))
		}
		if listingErr = transfers.WaitForListings(s.Context, requests, o.isWaiting); listingErr != nil && !isList {
			return listingErr
		}
	}
	manifests, err := transfers.FetchManifests(s.Context, targets, remotePath)
	if err != nil {
		return err
	}
	var result any = manifests[0]
	if isList {
		result = map[string]any{"manifests": manifests}
	}
	return cmp.Or(s.PrintResult(result, func(output *session.Table) {
		for index, manifest := range manifests {
			if index > 0 {
				output.AddRow()
			}
			if addManifestRows(output, manifest); manifest.Message != "" {
				s.PrintNotice("warning: the listing%s is incomplete: %s", session.SelectText(isList, " of "+manifest.Target, ""), manifest.Message)
			}
		}
	}), listingErr)
}

func addManifestRows(output *session.Table, manifest api.Manifest) {
	if manifest.ListedAt.IsZero() {
		output.AddRow(manifest.Target + " has sent no listing yet")
	} else {
		output.AddRow(fmt.Sprintf("%s, listed at %s (%s ago)", manifest.Target, display.FormatTime(manifest.ListedAt), time.Duration(manifest.AgeSeconds)*time.Second))
	}
	output.AddRow("PATH", "SIZE", "MODIFIED")
	for _, file := range manifest.Files {
		output.AddRow(file.Path, session.FormatBytes(file.Bytes), file.ModifiedAt)
	}
	if len(manifest.LaterJobs) > 0 {
		output.AddRow("jobs that the listing may lack:")
		output.AddRow("PATH", "SIZE", "OPERATION", "STATE", "JOB")
	}
	for _, job := range manifest.LaterJobs {
		output.AddRow(job.Path, session.FormatBytes(job.FileBytes), job.Operation, cmp.Or(job.State, "unfinished"), job.ID)
	}
}
