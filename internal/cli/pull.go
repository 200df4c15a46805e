package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

const maxConcurrentPulls = 64

// downloadResult is the JSON output of pull, and of receive for each file.
type downloadResult struct {
	Target    string `json:"target"`
	Path      string `json:"path"`
	LocalPath string `json:"local_path"`
	FileBytes int64  `json:"file_bytes"`
	SHA256    string `json:"sha256,omitempty"`
	StreamID  string `json:"stream_id"`
	// FileCount is set for a directory, which has no SHA256.
	FileCount *int `json:"file_count,omitempty"`
	// RequestedAt is set if the content answers an earlier, interrupted pull.
	RequestedAt time.Time `json:"requested_at,omitzero"`
}

func describeDownload(download filetransfer.Download) downloadResult {
	result := downloadResult{
		Target: download.Stream.Payload, Path: download.Path, LocalPath: download.LocalPath,
		FileBytes: download.Bytes, SHA256: download.Digest.String(), StreamID: download.Stream.ID,
	}
	if download.IsEarlierReply {
		result.RequestedAt = download.Stream.OpenedAt
	}
	if download.IsDirectory {
		result.FileCount, result.SHA256 = &download.FileCount, ""
	}
	return result
}

func (r downloadResult) String() string {
	detail := "SHA-256 " + r.SHA256
	if r.FileCount != nil {
		detail = english.Plural(*r.FileCount, "file", "")
	}
	return display.EscapeText(fmt.Sprintf("%s: %s, %s", r.LocalPath, formatBytes(r.FileBytes), detail))
}

func newPullCommand() *cobra.Command {
	var options sendOptions
	command := newTransferCommand("pull TARGET:PATH... [FILE]", "Fetch files or directories from payloads; repeat the command to resume", options.runPull)
	command.Args = cobra.MinimumNArgs(1)
	command.Example = `  passvpn pull sat-001:logs/camera.log
  passvpn pull sat-001:logs sat-001:settings.json existing-directory`
	options.addStreamFlags(command)
	return command
}

type pullRequest struct{ target, remotePath, localPath string }

func parsePullRequests(transfers *filetransfer.Client, arguments []string) (requests []pullRequest, err error) {
	sources, destination := arguments, "."
	if len(arguments) > 1 {
		sources, destination = arguments[:len(arguments)-1], arguments[len(arguments)-1]
	}
	info, err := os.Stat(destination)
	isDirectory := err == nil && info.IsDir() || strings.HasSuffix(filepath.ToSlash(destination), "/")
	firstTarget, _, _ := strings.Cut(sources[0], ":")
	if len(sources) > 1 && !isDirectory || strings.HasPrefix(destination, firstTarget+":") || urlPattern.MatchString(destination) {
		return nil, newUsageError("the last argument is %q, expected a local directory", destination)
	}
	isTaken := map[string]bool{}
	for _, source := range sources {
		targets, remotePath, err := parseDestinations([]string{source}, "")
		if err != nil || len(targets) != 1 {
			return nil, cmp.Or(err, newUsageError("found %d targets, expected 1", len(targets)))
		}
		localPath := destination
		// The destination is a directory once an unfinished run of the same command has created it.
		isRepeat := len(arguments) == 2 && destination != "." && !strings.HasSuffix(filepath.ToSlash(destination), "/") && transfers.HasUnfinishedDirectory(targets[0], remotePath, destination)
		if isDirectory && !isRepeat {
			localPath = filepath.Join(destination, filetransfer.LocalizePath(path.Base(remotePath)))
		}
		if info, err := os.Lstat(localPath); localPath == "-" || err == nil && !info.Mode().IsRegular() && !info.IsDir() {
			return nil, newUsageError("FILE is %q, expected a regular file or a directory", localPath)
		}
		if isTaken[localPath] {
			return nil, newUsageError("two sources would be written to %q", localPath)
		}
		isTaken[localPath], requests = true, append(requests, pullRequest{targets[0], remotePath, localPath})
	}
	return requests, nil
}

func (o *sendOptions) runPull(s *session, transfers *filetransfer.Client) error {
	requests, err := parsePullRequests(transfers, s.arguments)
	if err != nil {
		return err
	}
	if target, _, hasPath := strings.Cut(s.arguments[len(s.arguments)-1], ":"); hasPath && len(s.arguments) > 1 && filepath.VolumeName(target+":") == "" {
		if _, err := s.client.ResolveTarget(s.ctx, target); err == nil {
			return newUsageError("the last argument is a path on %s, expected a local directory", target)
		}
	}
	passes, err := s.client.ListPasses(s.ctx, requests[0].target, 1)
	if err != nil {
		return err
	}
	if gap := display.FormatGap(requests[0].target, passes); gap != "" {
		s.printNotice("%s", gap)
	}
	switch results, savedCount, err := o.pullConcurrently(s, transfers, requests); {
	case err == nil:
		var value any = map[string]any{"files": results}
		if len(results) == 1 {
			value = results[0]
		}
		return s.printResult(value, func(output *table) {
			for _, result := range results {
				if output.addRow(result); !result.RequestedAt.IsZero() {
					s.printNotice("%s answers the interrupted pull of %s; repeat the command to ask the payload again", result.LocalPath, display.FormatTime(result.RequestedAt))
				}
			}
		})
	case errors.Is(err, filetransfer.ErrExpired):
		return &exitError{exitExpired, err}
	case s.ctx.Err() != nil && savedCount < len(requests):
		return fmt.Errorf("interrupted; %d of %d sources have no confirmed request; repeat the command, and keep it running during the next pass", len(requests)-savedCount, len(requests))
	case s.ctx.Err() != nil:
		return errors.New("interrupted; the file still comes down to the gateways; repeat the command to collect it")
	default:
		return err
	}
}

// pullConcurrently runs up to maxConcurrentPulls at a time, because each unfinished reply holds one of the agent's request slots.
// savedCount is the number of requests that the gateways have confirmed.
func (o *sendOptions) pullConcurrently(s *session, transfers *filetransfer.Client, requests []pullRequest) (_ []downloadResult, savedCount int, _ error) {
	progress := s.startProgressBars("received")
	defer progress.stop()
	results, errs := make([]downloadResult, len(requests)), make([]error, len(requests))
	var totalBytes, writtenBytes int64
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentPulls)
	for index, request := range requests {
		open := o.request
		open.Target, open.LifetimeSeconds = request.target, o.lifetime.Seconds()
		group.Go(func() error {
			var previous filetransfer.Download
			pull := transfers.Pull
			if len(s.arguments) == 2 && request.localPath == s.arguments[1] {
				pull = transfers.PullToName
			}
			download, err := pull(s.ctx, open, request.remotePath, request.localPath, func(download filetransfer.Download) {
				mutex.Lock()
				defer mutex.Unlock()
				totalBytes, writtenBytes = totalBytes+download.Bytes-previous.Bytes, writtenBytes+download.WrittenBytes-previous.WrittenBytes
				if previous.Stream.ID == "" {
					savedCount++
				}
				if stream := download.Stream; previous.Stream.ID == "" && o.request.Priority != "" && stream.Priority != o.request.Priority && !stream.IsReplyComplete {
					s.printNotice("the reply for %s keeps the priority %s; to ask again, run `passvpn stream cancel %s` and repeat the command", request.localPath, stream.Priority, stream.ID)
				}
				previous = download
				progress.updateBars("request saved as stream "+download.Stream.ID, totalBytes, writtenBytes)
			})
			for _, streamID := range download.DiscardedStreamIDs {
				s.printNotice("a newer reply for %s has replaced that of stream %s, which could not be stored", request.localPath, streamID)
			}
			results[index], errs[index] = describeDownload(download), err
			return nil
		})
	}
	err := cmp.Or(group.Wait(), errors.Join(errs...))
	return results, savedCount, err
}
