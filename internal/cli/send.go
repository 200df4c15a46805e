package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

const (
	progressInterval = time.Second
	// After send --wait, a reply up to this size stays in custody for stream read, unless such replies approach the stream limit.
	maxKeptReplyBytes = 1 << 20
	noStagingUsage    = "send nothing to a station before its pass, so that a cancellation in a gap is final at once"
)

type sendOptions struct {
	request    api.OpenStreamRequest
	lifetime   durationValue
	isWaiting  bool
	outputPath string
	isRepeat   bool
}

// sendResult is the JSON output of send. Stream is nil if none was opened.
type sendResult struct {
	*api.Stream
	SavedBytes  uint64     `json:"saved_bytes"`
	IsRepeat    bool       `json:"is_repeat,omitempty"`
	Reply       string     `json:"reply,omitempty"`
	ReplyBase64 []byte     `json:"reply_base64,omitempty"`
	Error       *api.Error `json:"error,omitempty"`
}

func newSendCommand() *cobra.Command {
	var options sendOptions
	command := newReportCommand("send TARGET:PORT [FILE]", "Save a file or stdin for delivery to a payload's TCP port", options.runSend)
	command.Example = "  passvpn send sat-001:9000 firmware.bin --priority bulk\n  echo hello | passvpn send sat-001:7 --wait"
	options.addStreamFlags(command)
	flags := command.Flags()
	flags.BoolVar(&options.isWaiting, "wait", false, "wait for the outcome, and print the reply")
	flags.StringVarP(&options.outputPath, "output", "o", "", "write the reply to `FILE`; implies --wait")
	flags.StringVar(&options.request.IdempotencyKey, "idempotency-key", "", "a repeat with this `KEY` resumes the first stream instead of sending again")
	flags.BoolVar(&options.request.IsKeyNew, "new-key", false, "send under an unknown idempotency key even if the gateways have lost earlier keys")
	flags.StringVar(&options.request.After, "after", "", "deliver only after the stream `ID` is delivered")
	rejectEmptyFlags(command, "after", "idempotency-key")
	return command
}

// rejectEmptyFlags makes an empty value, as from an unset shell variable, a usage error. To ignore the flag would widen the command.
func rejectEmptyFlags(command *cobra.Command, names ...string) {
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range names {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
				return newUsageError("--%s is empty, expected a value", name)
			}
		}
		return nil
	}
}

func (o *sendOptions) addStreamFlags(command *cobra.Command) {
	o.addQueueFlags(command)
	command.Flags().StringVar(&o.request.Label, "label", "", "`TEXT` to find the stream by, such as a job ID")
}

func (o *sendOptions) addQueueFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Var((*priorityValue)(&o.request.Priority), "priority", "expedited, normal or bulk (default: the port rule, else normal)")
	flags.Var(&o.lifetime, "lifetime", "how long a saved byte may wait (default: the port rule, else 72h)")
	flags.BoolVar(&o.request.IsUnstaged, "no-staging", false, noStagingUsage)
}

func (o *sendOptions) runSend(s *session) (err error) {
	if o.request.Target, o.request.Port, err = parseTargetPort(s.arguments[0]); err != nil {
		return err
	}
	o.request.IsUnattended = !o.isWaiting && o.outputPath == ""
	var stream api.Stream
	var isWaiting bool
	mayFree := o.request.IdempotencyKey == "" // A repeat with the key prints the reply again.
	var reply bytes.Buffer
	destination := s.stdout
	if s.isJSON {
		destination = &reply
	}
	// --output is opened first, so that nothing is sent if it cannot be written.
	err = writeOutput(s.ctx, o.outputPath, destination, func(destination io.Writer) (err error) {
		if stream, err = o.uploadInput(s); errors.Is(err, client.ErrContentMismatch) {
			stream = api.Stream{} // Its state is that of other content.
		}
		if isWaiting = err == nil && !o.request.IsUnattended; !isWaiting {
			return err
		}
		s.printNotice("%s", describeSavedStream(stream))
		return s.receiveOutcome(&stream, destination, mayFree && destination != &reply)
	})
	if outcomeErr := getOutcomeError(stream); err == nil || isCutError(err) {
		err = cmp.Or(outcomeErr, err)
	}
	result := sendResult{SavedBytes: stream.SavedBytes, IsRepeat: o.isRepeat}
	result.Error, _ = errors.AsType[*api.Error](err)
	if stream.ID != "" {
		result.Stream = &stream
	} else if result.Error == nil {
		return err
	}
	if utf8.Valid(reply.Bytes()) {
		result.Reply = reply.String()
	} else {
		result.ReplyBase64 = reply.Bytes()
	}
	err = cmp.Or(err, s.printResult(result, func(output *table) {
		if err == nil && !isWaiting {
			output.addRow(describeSavedStream(stream))
		}
	}))
	if err == nil && isWaiting && mayFree && (stream.ReplySavedBytes > maxKeptReplyBytes || stream.ReplySavedBytes > 0 && stream.IsNearStreamLimit) {
		return s.freeReply(stream.ID, stream.ReplySavedBytes)
	}
	return err
}

// freeReply removes from custody the reply bytes below offset, which the caller has written.
func (s *session) freeReply(id string, offset uint64) error {
	if err := syncRegularFile(s.stdout); err != nil {
		return err
	}
	return s.client.AcknowledgeReply(s.ctx, id, offset)
}

func (o *sendOptions) uploadInput(s *session) (api.Stream, error) {
	input, closeInput, err := s.openInput(s.getArgument(1))
	if err != nil {
		return api.Stream{}, err
	}
	defer closeInput()
	o.request.LifetimeSeconds, o.request.ExpectedBytes = o.lifetime.Seconds(), countRemainingBytes(input)
	reportedAt := time.Now()
	stream, err := s.client.Send(s.ctx, o.request, guardPipeEndAfterDelay(s.ctx, input), client.WithProgress(func(savedBytes uint64) {
		if time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			s.printNotice("%s saved", humanize.IBytes(savedBytes))
		}
	}), client.WithRepeatReport(func(earlier api.Stream) {
		o.isRepeat = true
		s.printNotice("idempotency key %q belongs to stream %s; its %d saved bytes %s this input, and are not sent again",
			o.request.IdempotencyKey, earlier.ID, earlier.SavedBytes, selectText(earlier.ContentHash != nil, "match", "have no hash to compare with"))
	}))
	switch {
	case stream.ID != "" && client.HasCode(err, api.CodeNotFound):
		s.printNotice("check the payload before you send it again: a repeat can deliver it twice")
		err = &api.Error{
			Code: api.CodeOutcomeUnknown, StreamID: stream.ID, SavedBytes: &stream.SavedBytes,
			Message: fmt.Sprintf("outcome unknown: the gateways have lost stream %s, as in a restore or a recovery override, and its bytes may have been delivered", stream.ID),
		}
	case client.HasCode(err, api.CodeOutcomeUnknown):
		s.printNotice("before you send it again, run: passvpn stream %s%s", selectText(stream.ID != "", "show "+stream.ID, "list"),
			selectText(o.request.IdempotencyKey != "", "; repeating the command with the same idempotency key is safe", ""))
	case err == nil || stream.SavedBytes == 0 || stream.IsComplete || !stream.EndedAt.IsZero() || isCutError(err) || errors.Is(err, client.ErrContentMismatch):
	case o.request.IdempotencyKey != "":
		s.printNotice("stream %s has %d bytes saved; repeat the command to resume", stream.ID, stream.SavedBytes)
	case client.HasCode(err, api.CodeUnauthenticated):
		s.printNotice("stream %s stays open with %d saved bytes, unless its device was revoked; to end it, run with a valid profile: passvpn stream cancel %[1]s", stream.ID, stream.SavedBytes)
	default:
		s.printNotice("the stream will end truncated: the payload gets the %d saved bytes, then a RST; to discard them, run: passvpn stream cancel %s", stream.SavedBytes, stream.ID)
	}
	return stream, err
}

// countRemainingBytes returns 0 unless input is a regular file.
func countRemainingBytes(input io.Reader) uint64 {
	file, isFile := input.(*os.File)
	if !isFile {
		return 0
	}
	info, statErr := file.Stat()
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || !info.Mode().IsRegular() {
		return 0
	}
	return uint64(max(info.Size()-offset, 0))
}

// receiveOutcome updates stream, and copies its reply to destination.
func (s *session) receiveOutcome(stream *api.Stream, destination io.Writer, mayFree bool) error {
	if err := s.copyReplyUntilOutcome(stream, destination, mayFree); err != nil || stream.State != api.StateDelivered {
		return cmp.Or(err, getOutcomeError(*stream))
	}
	stream.IsReplyComplete = true
	s.printNotice("stream %s %s", stream.ID, formatState(*stream))
	return nil
}

// copyReplyUntilOutcome reads the reply while it waits for the outcome, by when its first bytes may have expired. It updates stream.
func (s *session) copyReplyUntilOutcome(stream *api.Stream, destination io.Writer, mayFree bool) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var ended api.Stream
	var outcome errgroup.Group
	outcome.Go(func() (err error) {
		ended, err = s.client.WaitForOutcome(ctx, stream.ID)
		mayReply := ended.State == api.StateDelivered || ended.State == api.StateTruncated || ended.State == api.StateFailed && ended.DeliveredBytes > 0
		if !mayReply {
			cancel()
		}
		return err
	})
	offset, err := s.readReply(ctx, stream.ID, 0, destination, mayFree)
	isInterrupted := errors.Is(err, context.Canceled)
	if err != nil && !isInterrupted && !isCutError(err) {
		cancel()
		_ = outcome.Wait()
		return err
	}
	if err := outcome.Wait(); err != nil {
		return err
	}
	if isInterrupted {
		offset, err = s.client.ReadSavedReply(s.ctx, stream.ID, offset, destination)
	}
	*stream = ended
	stream.ReplySavedBytes = offset
	return err
}

func syncRegularFile(output io.Writer) error {
	if file, mode := getFileMode(output); file != nil && mode.IsRegular() {
		return file.Sync()
	}
	return nil
}

func describeSavedStream(stream api.Stream) string {
	delivery := "no planned pass has the volume yet"
	if stream.State == api.StateDelivered {
		delivery = "delivered"
	} else if stream.EstimatedDelivery != nil {
		delivery = "estimated delivery " + display.FormatTime(*stream.EstimatedDelivery)
	}
	return fmt.Sprintf("stream %s: %s saved for %s:%d, %s", stream.ID, humanize.IBytes(stream.SavedBytes), stream.Payload, stream.Port, delivery)
}

// getOutcomeError returns an error if the stream was cut.
func getOutcomeError(stream api.Stream) error {
	err := fmt.Errorf("stream %s %s: %d of %d saved bytes delivered, %d in doubt",
		stream.ID, formatState(stream), stream.DeliveredBytes, stream.SavedBytes, stream.InDoubtBytes)
	switch stream.State {
	case api.StateExpired:
		return &exitError{exitExpired, err}
	case api.StateFailed, api.StateTruncated, api.StateCancelled, api.StateUnconfirmed:
		return err
	default:
		return nil
	}
}
