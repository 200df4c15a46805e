package filecmd

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const inboxPollInterval = 2 * time.Second

// urlPattern also matches a URL with one slash, but no Windows drive letter.
var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

type receiveOptions struct {
	filetransfer.ReceiveOptions
	bucketOptions
	isFollowing bool
}

// receiveResult is the JSON output of receive.
type receiveResult struct {
	Files []downloadResult `json:"files"`
	// IncompleteCount counts the files that have only partly come down.
	IncompleteCount int    `json:"incomplete_count"`
	KeptBytes       uint64 `json:"kept_bytes"`
}

func NewReceiveCommand() *cobra.Command {
	var options receiveOptions
	command := newTransferCommand("receive DIR|s3://BUCKET/PREFIX", "Collect the files that payloads put in their outbox", options.runReceive)
	flags := command.Flags()
	flags.StringVar(&options.Target, "target", "", "collect only from the spacecraft of `TARGET`")
	flags.BoolVar(&options.IsRemoving, "remove", false, "remove stored files from the inbox, for all of the customer's engineers")
	flags.Bool("keep", false, "leave the files in the inbox (the default)")
	flags.BoolVar(&options.IncludesReceived, "all", false, "also collect the files that this machine has already copied to the destination")
	flags.BoolVarP(&options.isFollowing, "follow", "f", false, "keep collecting; with --json, one object on each line")
	options.addBucketFlags(command)
	session.RejectEmptyFlags(command, "target")
	command.MarkFlagsMutuallyExclusive("keep", "remove")
	return command
}

func (o *receiveOptions) openDestination(s *session.Session) (destination inbox.Destination, closeDestination func(), err error) {
	if !urlPattern.MatchString(s.Arguments[0]) {
		_, statErr := os.Stat(s.Arguments[0])
		o.IncludesReceived = o.IncludesReceived || statErr != nil
		directory, err := filetransfer.OpenDirectory(s.Arguments[0])
		return directory, directory.Close, err
	}
	config, err := o.readBucketConfig(s.Arguments[0])
	if err != nil {
		return nil, nil, err
	}
	store, err := bucket.New(config, os.Getenv("AWS_SESSION_TOKEN"), nil)
	if err != nil {
		return nil, nil, session.NewUsageError("%w", err)
	}
	o.StoreEndpoint = strings.TrimSuffix(config.Endpoint, "/")
	return store, store.Close, store.CheckAccess(s.Context)
}

func (o *receiveOptions) runReceive(s *session.Session, transfers *filetransfer.Client) error {
	destination, closeDestination, err := o.openDestination(s)
	if err != nil {
		return err
	}
	defer closeDestination()
	o.Destination = destination
	var receivers []*filetransfer.Receiver
	for _, o.Lane = range inbox.Lanes {
		receiver, err := transfers.NewReceiver(o.ReceiveOptions)
		if err != nil {
			return err
		}
		receivers = append(receivers, receiver)
	}
	if o.isFollowing {
		return followInbox(s, receivers)
	}
	result, err := collectLanes(s, receivers)
	if result.Files == nil {
		return err
	}
	return cmp.Or(err, s.PrintResult(result, func(output *session.Table) {
		for _, file := range result.Files {
			output.AddRow(file)
		}
		s.PrintNotice("files received: %d; still coming down: %d", len(result.Files), result.IncompleteCount)
		if result.KeptBytes > 0 {
			s.PrintNotice("%s of received files stay in the inbox, and count towards the downlink limit; --remove frees them", session.FormatBytes(int64(result.KeptBytes)))
		}
	}))
}

// collectLanes receives the complete files. Files is nil if the inbox cannot be listed.
func collectLanes(s *session.Session, receivers []*filetransfer.Receiver) (total receiveResult, totalErr error) {
	for _, receiver := range receivers {
		received, err := receiver.ReceiveFiles(s.Context)
		if received.Files == nil {
			return total, errors.Join(totalErr, err)
		}
		result := describeReceipt(s, received)
		total.Files, totalErr = slices.Insert(result.Files, 0, total.Files...), errors.Join(totalErr, err)
		total.IncompleteCount, total.KeptBytes = total.IncompleteCount+result.IncompleteCount, total.KeptBytes+result.KeptBytes
	}
	return total, totalErr
}

// followInbox runs the receivers concurrently, so that a long download delays no expedited file.
func followInbox(s *session.Session, receivers []*filetransfer.Receiver) error {
	stdout := session.GuardBlockedWrites(s.Context, s.Stdout)
	group, ctx := errgroup.WithContext(s.Context)
	var outputMutex sync.Mutex
	var warnedAt time.Time
	printReceipt := func(received filetransfer.ReceiveResult, err error) {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		for _, file := range describeReceipt(s, received).Files {
			if s.IsJSON {
				_ = json.NewEncoder(stdout).Encode(file)
			} else {
				fmt.Fprintln(stdout, file)
			}
		}
		// If the inbox cannot be listed, all receivers have the same error.
		if err != nil && ctx.Err() == nil && (received.Files != nil || time.Since(warnedAt) >= inboxPollInterval) {
			warnedAt = time.Now()
			s.PrintNotice("warning: %v", err)
		}
	}
	for _, receiver := range receivers {
		group.Go(func() error {
			for delay := time.Duration(0); sleep.For(ctx, delay) == nil; delay = inboxPollInterval {
				received, err := receiver.ReceiveFiles(ctx)
				if received.Files == nil && (client.HasCode(err, api.CodeUnauthenticated) || client.HasCode(err, api.CodeForbidden) || client.HasCode(err, api.CodeNotFound)) {
					return err
				}
				printReceipt(received, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// describeReceipt also prints the notices of received.
func describeReceipt(s *session.Session, received filetransfer.ReceiveResult) receiveResult {
	for _, stream := range received.Discarded {
		s.PrintNotice("stream %s from %s: an incomplete copy was discarded", stream.ID, stream.Payload)
	}
	if received.MovedPartCount > 0 {
		s.PrintNotice("the inbox is full, so %d parts of incomplete files were moved to this machine; collect the rest here, to the same destination", received.MovedPartCount)
	}
	result := receiveResult{Files: []downloadResult{}, IncompleteCount: received.IncompleteCount, KeptBytes: received.KeptBytes}
	for _, file := range received.Files {
		if file.FormatError != nil {
			s.PrintNotice("stream %s from %s is not in the format of the file agent (%v), so %s has its bytes unchanged", file.Stream.ID, file.Stream.Payload, file.FormatError, file.Location)
		}
		described := downloadResult{
			Target: file.Stream.Payload, Path: file.Path, LocalPath: file.Location, FileBytes: file.Bytes, SHA256: file.Digest.String(), StreamID: file.Stream.ID,
		}
		if file.WrittenAt != 0 && received.EndedAt != 0 {
			described.AgeSeconds = new(max(received.EndedAt.Sub(file.WrittenAt), 0).Round(time.Millisecond).Seconds())
		}
		result.Files = append(result.Files, described)
	}
	return result
}
