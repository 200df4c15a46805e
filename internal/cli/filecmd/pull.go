package filecmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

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
	// AgeSeconds, for an outbox file, is the time since it was written.
	AgeSeconds *float64 `json:"age_s,omitempty"`
	// RequestedAt is set if the content answers an earlier, interrupted pull.
	RequestedAt time.Time `json:"requested_at,omitzero"`
	// Failed has the files of a pull that are not stored, and Skipped the entries of a directory that are no files.
	Failed  []filetransfer.Omission `json:"failed,omitempty"`
	Skipped []filetransfer.Omission `json:"skipped,omitempty"`
	// NewBytes and Replaced are set by pull --append.
	NewBytes *int64                      `json:"new_bytes,omitempty"`
	Replaced []filetransfer.ReplacedFile `json:"replaced,omitempty"`
}

func describeDownload(download filetransfer.Download) downloadResult {
	result := downloadResult{
		Target: download.Stream.Payload, Path: download.Path, LocalPath: download.LocalPath,
		FileBytes: download.Bytes, SHA256: download.Digest.String(), StreamID: download.Stream.ID, Failed: download.Failed, Skipped: download.Skipped,
	}
	if download.IsEarlierReply {
		result.RequestedAt = download.Stream.OpenedAt
	}
	if download.IsDirectory {
		result.FileCount, result.SHA256 = &download.FileCount, ""
	} else if len(download.Failed) > 0 {
		result.SHA256 = ""
	}
	return result
}

func (r downloadResult) String() string {
	detail := "SHA-256 " + r.SHA256
	if r.FileCount != nil {
		detail = english.Plural(*r.FileCount, "file", "")
	}
	if r.NewBytes != nil {
		detail = session.FormatBytes(*r.NewBytes) + " new, " + detail
	}
	return display.EscapeText(fmt.Sprintf("%s: %s, %s", r.LocalPath, session.FormatBytes(r.FileBytes), detail))
}

type pullOptions struct {
	session.SendOptions
	isAppending bool
}

func NewPullCommand() *cobra.Command {
	var options pullOptions
	command := newTransferCommand("pull TARGET...:PATH... [FILE]", "Fetch files or directories from payloads; repeat the command to resume", options.runPull)
	command.Args = cobra.MinimumNArgs(1)
	command.Example = `  passvpn pull sat-001:logs/camera.log
  passvpn pull sat-001:logs sat-001:settings.json existing-directory
  passvpn pull 'sat-*:logs/camera.log' fleet-logs --append`
	options.AddStreamFlags(command)
	command.Flags().BoolVar(&options.isAppending, "append", false, "fetch only the bytes that follow each local file; keep a local file that was rotated, truncated or rewritten on board")
	return command
}

func (o *pullOptions) runPull(s *session.Session, transfers *filetransfer.Client) error {
	requests, err := parsePullRequests(s.Arguments, func(targets []string) ([]string, error) { return transfers.ResolveTargets(s.Context, targets) })
	if err != nil {
		return err
	}
	if target, _, hasPath := strings.Cut(s.Arguments[len(s.Arguments)-1], ":"); hasPath && len(s.Arguments) > 1 && filepath.VolumeName(target+":") == "" {
		if _, err := s.Client.ResolveTarget(s.Context, target); err == nil {
			return session.NewUsageError("the last argument is a path on %s, expected a local directory", target)
		}
	}
	passes, err := s.Client.ListPasses(s.Context, requests[0].target, 1)
	if err != nil {
		return err
	}
	if gap := display.FormatGap(requests[0].target, passes); gap != "" {
		s.PrintNotice("%s", gap)
	}
	results, isSaved, err := o.pullFromTargets(s, transfers, requests)
	switch failures := printPullResults(s, results, len(requests) == 1 && !requests[0].hasOwnDirectory); {
	case err == nil:
		return failures
	case errors.Is(err, filetransfer.ErrExpired):
		return session.NewExitError(session.ExitExpired, errors.Join(err, failures))
	case s.Context.Err() != nil && !isSaved:
		return errors.Join(errors.New("interrupted; the request may not be saved; repeat the command"), failures)
	case s.Context.Err() != nil:
		return errors.Join(errors.New("interrupted; the file still comes down to the gateways; repeat the command to collect it"), failures)
	default:
		return errors.Join(err, failures)
	}
}

// printPullResults returns an error that names each file that is not stored.
func printPullResults(s *session.Session, results []downloadResult, isSingle bool) error {
	if len(results) == 0 {
		return nil
	}
	var value any = map[string]any{"files": results}
	if isSingle {
		value = results[0]
	}
	errs := []error{s.PrintResult(value, func(output *session.Table) {
		for _, result := range results {
			if result.FileCount != nil || len(result.Failed) == 0 {
				output.AddRow(result)
			}
			for _, omission := range result.Skipped {
				s.PrintNotice("skipped %s:%s: %s", result.Target, omission.Path, omission.Message)
			}
			if !result.RequestedAt.IsZero() {
				s.PrintNotice("%s answers the interrupted pull of %s; repeat the command to ask the payload again", result.LocalPath, display.FormatTime(result.RequestedAt))
			}
		}
	})}
	for _, result := range results {
		for _, file := range result.Replaced {
			s.PrintNotice("%s:%s was rotated, truncated or rewritten; the earlier content is kept as %s, and may lack its last bytes", result.Target, file.Path, file.KeptAs)
		}
		for _, omission := range result.Failed {
			errs = append(errs, errors.New(display.EscapeText(fmt.Sprintf("%s:%s is not stored: %s", result.Target, omission.Path, omission.Message))))
		}
	}
	return errors.Join(errs...)
}

// pullFromTargets runs one pull for each target. It returns, in the order of requests, the results of the pulls that have ended.
// isSaved says that the gateways have confirmed a request of each.
func (o *pullOptions) pullFromTargets(s *session.Session, transfers *filetransfer.Client, requests []pullRequest) (results []downloadResult, isSaved bool, err error) {
	type pullKey struct{ target, directory string }
	sources, indexes := map[pullKey][]filetransfer.PullSource{}, map[string]int{}
	for index, request := range requests {
		absolutePath, err := filepath.Abs(request.localPath)
		if err == nil && (request.hasOwnDirectory || strings.HasSuffix(filepath.ToSlash(s.Arguments[len(s.Arguments)-1]), "/")) {
			err = os.MkdirAll(filepath.Dir(absolutePath), 0o755)
		}
		if err != nil {
			return nil, false, err
		}
		source := filetransfer.PullSource{
			RemotePath: request.remotePath, LocalName: filepath.Base(absolutePath), NeedsMarker: len(s.Arguments) == 2 && request.localPath == s.Arguments[1], IsAppending: o.isAppending,
		}
		key := pullKey{request.target, filepath.Dir(absolutePath)}
		sources[key], indexes[absolutePath] = append(sources[key], source), index
	}
	bars := startProgressBars(s, "received")
	defer bars.stop()
	results = make([]downloadResult, len(requests))
	var totalBytes, writtenBytes int64
	var savedCount int
	var mutex sync.Mutex
	var group, unfinished sync.WaitGroup
	var storedCount atomic.Int64
	unfinished.Add(len(sources))
	for key := range sources {
		open, target := o.Request, key.target
		open.Target, open.LifetimeSeconds = target, o.Lifetime.Seconds()
		group.Go(func() {
			var previous filetransfer.PullProgress
			finish := sync.OnceFunc(unfinished.Done)
			defer finish()
			waitForOthers := func() bool {
				storedCount.Add(1)
				finish()
				unfinished.Wait()
				return storedCount.Load() == int64(len(sources))
			}
			downloads, pullErr := transfers.Pull(s.Context, open, sources[key], key.directory, func(progress filetransfer.PullProgress) {
				mutex.Lock()
				defer mutex.Unlock()
				if stream := progress.Stream; previous.Stream.ID == "" {
					if savedCount++; o.Request.Priority != "" && stream.Priority != o.Request.Priority && !stream.IsReplyComplete {
						s.PrintNotice("the reply from %s keeps the priority %s; to ask again, run `passvpn stream cancel %s` and repeat the command", target, stream.Priority, stream.ID)
					}
				}
				if progress.ReplacesEarlierReply && !previous.ReplacesEarlierReply {
					s.PrintNotice("the reply to the interrupted pull from %s is stored; it may be outdated, so the payload is asked for what has changed", target)
				}
				totalBytes, writtenBytes, previous = totalBytes+progress.Bytes-previous.Bytes, writtenBytes+progress.WrittenBytes-previous.WrittenBytes, progress
				bars.updateBars(session.SelectText(len(sources) == 1, "request saved as stream "+progress.Stream.ID, fmt.Sprintf("%d of %d requests saved", savedCount, len(sources))), totalBytes, writtenBytes)
			}, waitForOthers)
			mutex.Lock()
			defer mutex.Unlock()
			if pullErr != nil && len(sources) > 1 {
				pullErr = fmt.Errorf("%s: %w", target, pullErr)
			}
			err = errors.Join(err, pullErr)
			for _, download := range downloads {
				index := indexes[download.LocalPath]
				download.LocalPath = requests[index].localPath
				if results[index] = describeDownload(download); o.isAppending {
					results[index].NewBytes, results[index].Replaced = &download.NewBytes, download.Replaced
				}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(results, func(result downloadResult) bool { return result.LocalPath == "" }), savedCount == len(sources), err
}
