package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

type fileOptions struct{ isWaiting, isCached, isRecursive bool }

func newFileCommand() *cobra.Command {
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
	return newParentCommand("file", "List and delete the files of payloads", list, remove)
}

func (o *fileOptions) deleteFiles(s *session, transfers *filetransfer.Client) error {
	targets, remotePath, err := parseDestinations(s.arguments, "")
	if err != nil {
		return err
	}
	if !isTargetList(targets) {
		job, err := s.client.DeleteFiles(s.ctx, targets[0], api.DeleteFilesRequest{Path: remotePath, IsRecursive: o.isRecursive})
		if err != nil {
			return err
		}
		return s.showJob(transfers, job, o.isWaiting)
	}
	request := api.CreateJobRequest{Operation: protocol.OperationDelete.GetName(), Path: remotePath, IsRecursive: o.isRecursive, IsAttended: o.isWaiting}
	if request.Targets, err = transfers.ResolveTargets(s.ctx, targets); err != nil {
		return err
	}
	return s.runJob(transfers, o.isWaiting, func() (api.Job, error) { return transfers.StartJob(s.ctx, request) })
}

func (o *fileOptions) listFiles(s *session, transfers *filetransfer.Client) error {
	if last := &s.arguments[len(s.arguments)-1]; !strings.Contains(*last, ":") {
		*last += ":"
	}
	targets, remotePath, err := parseDestinations(s.arguments, protocol.RootPath)
	if err != nil {
		return err
	}
	isList := isTargetList(targets)
	if targets, err = transfers.ResolveTargets(s.ctx, targets); err != nil {
		return err
	}
	var listingErr error
	if !o.isCached {
		requests, err := transfers.RequestListings(s.ctx, targets)
		if err != nil {
			return err
		}
		if gaps := slices.DeleteFunc(slices.Clone(requests), filetransfer.ListingRequest.IsInContact); len(gaps) > 0 && isList {
			s.printNotice("%d of %d targets are out of contact", len(gaps), len(requests))
		} else if len(gaps) > 0 {
			name, _, _ := strings.Cut(s.arguments[0], ":")
			s.printNotice("%s", display.FormatGap(name, gaps[0].Passes))
		}
		if listingErr = transfers.WaitForListings(s.ctx, requests, o.isWaiting); listingErr != nil && !isList {
			return listingErr
		}
	}
	manifests, err := transfers.FetchManifests(s.ctx, targets, remotePath)
	if err != nil {
		return err
	}
	var result any = manifests[0]
	if isList {
		result = map[string]any{"manifests": manifests}
	}
	return cmp.Or(s.printResult(result, func(output *table) {
		for index, manifest := range manifests {
			if index > 0 {
				output.addRow()
			}
			if addManifestRows(output, manifest); manifest.Message != "" {
				s.printNotice("warning: the listing%s is incomplete: %s", selectText(isList, " of "+manifest.Target, ""), manifest.Message)
			}
		}
	}), listingErr)
}

func addManifestRows(output *table, manifest api.Manifest) {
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
}
