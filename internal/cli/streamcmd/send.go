package streamcmd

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
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

// After send --wait, a reply up to this size stays in custody for stream read, unless such replies approach the stream limit.
const maxKeptReplyBytes = 1 << 20

// sendResult is the JSON output of send. Stream is nil if none was opened.
type sendResult struct {
	*api.Stream
	SavedBytes  uint64     `json:"saved_bytes"`
	IsRepeat    bool       `json:"is_repeat,omitempty"`
	Reply       string     `json:"reply,omitempty"`
	ReplyBase64 []byte     `json:"reply_base64,omitempty"`
	Error       *api.Error `json:"error,omitempty"`
}

func NewSendCommand() *cobra.Command {
	var options session.SendOptions
	command := session.NewReportCommand("send TARGET:PORT [FILE]", "Save a file or stdin for delivery to a payload's TCP port", func(s *session.Session) error { return runSend(&options, s) })
	command.Example = "  passvpn send sat-001:9000 firmware.bin --priority bulk\n  echo hello | passvpn send sat-001:7 --wait"
	options.AddStreamFlags(command)
	flags := command.Flags()
	flags.BoolVar(&options.IsWaiting, "wait", false, "wait for the outcome, and print the reply")
	flags.StringVarP(&options.OutputPath, "output", "o", "", "write the reply to `FILE`; implies --wait")
	flags.StringVar(&options.Request.IdempotencyKey, "idempotency-key", "", "a repeat with this `KEY` resumes the first stream instead of sending again")
	flags.BoolVar(&options.Request.IsKeyNew, "new-key", false, "send under an unknown idempotency key even if the gateways have lost earlier keys")
	flags.StringVar(&options.Request.After, "after", "", "deliver only after the stream `ID` is delivered")
	session.RejectEmptyFlags(command, "after", "idempotency-key")
	return command
}

func runSend(o *session.SendOptions, s *session.Session) (err error) {
	if o.Request.Target, o.Request.Port, err = session.ParseTargetPort(s.Arguments[0]); err != nil {
		return err
	}
	o.Request.IsUnattended = !o.IsWaiting && o.OutputPath == ""
	var stream api.Stream
	var isWaiting bool
	mayFree := o.Request.IdempotencyKey == "" // A repeat with the key prints the reply again.
	var reply bytes.Buffer
	destination := s.Stdout
	if s.IsJSON {
		destination = &reply
	}
	// --output is opened first, so that nothing is sent if it cannot be written.
	err = writeOutput(s.Context, o.OutputPath, destination, func(destination io.Writer) (err error) {
		if stream, err = uploadInput(o, s); errors.Is(err, client.ErrContentMismatch) {
			stream = api.Stream{} // Its state is that of other content.
		}
		if isWaiting = err == nil && !o.Request.IsUnattended; !isWaiting {
			return err
		}
		s.PrintNotice("%s", describeSavedStream(stream))
		return receiveOutcome(s, &stream, destination, mayFree && destination != &reply)
	})
	if outcomeErr := getOutcomeError(stream); err == nil || isCutError(err) {
		err = cmp.Or(outcomeErr, err)
	}
	result := sendResult{SavedBytes: stream.SavedBytes, IsRepeat: o.IsRepeat}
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
	err = cmp.Or(err, s.PrintResult(result, func(output *session.Table) {
		if err == nil && !isWaiting {
			output.AddRow(describeSavedStream(stream))
		}
	}))
	if err == nil && isWaiting && mayFree && (stream.ReplySavedBytes > maxKeptReplyBytes || stream.ReplySavedBytes > 0 && stream.IsNearStreamLimit) {
		if err := syncRegularFile(s.Stdout); err != nil {
			return err
		}
		if err := s.Client.AcknowledgeReply(s.Context, stream.ID, stream.ReplySavedBytes); err != nil { // A script that repeated the command would deliver it twice.
			s.PrintNotice("stream %s is delivered, but its reply may stay in custody until its deadline: %v", stream.ID, err)
		}
	}
	return err
}

// freeReply removes from custody the reply bytes below offset, which the caller has written.
func freeReply(s *session.Session, id string, offset uint64) error {
	if err := syncRegularFile(s.Stdout); err != nil {
		return err
	}
	return s.Client.AcknowledgeReply(s.Context, id, offset)
}

func uploadInput(o *session.SendOptions, s *session.Session) (api.Stream, error) {
	input, closeInput, err := s.OpenInput(s.GetArgument(1))
	if err != nil {
		return api.Stream{}, err
	}
	defer closeInput()
	o.Request.LifetimeSeconds, o.Request.ExpectedBytes = o.Lifetime.Seconds(), countRemainingBytes(input)
	reportedAt := time.Now()
	stream, err := s.Client.Send(s.Context, o.Request, session.GuardPipeEndAfterDelay(s.Context, input), client.WithProgress(func(savedBytes uint64) {
		if time.Since(reportedAt) >= session.ProgressInterval {
			reportedAt = time.Now()
			s.PrintNotice("%s saved", humanize.IBytes(savedBytes))
		}
	}), client.WithRepeatReport(func(earlier api.Stream) {
		o.IsRepeat = true
		s.PrintNotice("idempotency key %q belongs to stream %s; its %d saved bytes %s this input, and are not sent again",
			o.Request.IdempotencyKey, earlier.ID, earlier.SavedBytes, session.SelectText(earlier.ContentHash != nil, "match", "have no hash to compare with"))
	}))
	if client.HasCode(err, api.CodeStreamCut) && getOutcomeError(stream) == nil { // Send's own query has a short timeout.
		if latest, queryErr := s.Client.GetStream(s.Context, stream.ID); queryErr == nil {
			stream = latest
		}
	}
	switch {
	case stream.ID != "" && client.HasCode(err, api.CodeNotFound):
		s.PrintNotice("check the payload before you send it again: a repeat can deliver it twice")
		err = &api.Error{
			Code: api.CodeOutcomeUnknown, StreamID: stream.ID, SavedBytes: &stream.SavedBytes,
			Message: fmt.Sprintf("outcome unknown: the gateways have lost stream %s, as in a restore or a recovery override, and its bytes may have been delivered", stream.ID),
		}
	case client.HasCode(err, api.CodeOutcomeUnknown):
		s.PrintNotice("before you send it again, run: passvpn stream %s%s", session.SelectText(stream.ID != "", "show "+stream.ID, "list"),
			session.SelectText(o.Request.IdempotencyKey != "", "; repeating the command with the same idempotency key is safe", ""))
	case err == nil || stream.SavedBytes == 0 || stream.IsComplete || !stream.EndedAt.IsZero() || isCutError(err) || errors.Is(err, client.ErrContentMismatch):
	case o.Request.IdempotencyKey != "":
		s.PrintNotice("stream %s has %d bytes saved; repeat the command to resume", stream.ID, stream.SavedBytes)
	case client.HasCode(err, api.CodeUnauthenticated):
		s.PrintNotice("stream %s has %d saved bytes, and this profile can no longer end it; with a valid profile, run: passvpn stream show %[1]s", stream.ID, stream.SavedBytes)
	default:
		s.PrintNotice("the stream will end truncated: the payload gets the %d saved bytes, then a RST; to discard them, run: passvpn stream cancel %s", stream.SavedBytes, stream.ID)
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
func receiveOutcome(s *session.Session, stream *api.Stream, destination io.Writer, mayFree bool) error {
	if err := copyReplyUntilOutcome(s, stream, destination, mayFree); err != nil || stream.State != api.StateDelivered {
		return cmp.Or(err, getOutcomeError(*stream))
	}
	stream.IsReplyComplete = true
	s.PrintNotice("stream %s %s", stream.ID, formatState(*stream))
	return nil
}

// copyReplyUntilOutcome reads the reply while it waits for the outcome, by when its first bytes may have expired. It updates stream.
func copyReplyUntilOutcome(s *session.Session, stream *api.Stream, destination io.Writer, mayFree bool) error {
	ctx, cancel := context.WithCancel(s.Context)
	defer cancel()
	var ended api.Stream
	var outcome errgroup.Group
	outcome.Go(func() (err error) {
		ended, err = s.Client.WaitForOutcome(ctx, stream.ID)
		mayReply := ended.State == api.StateDelivered || ended.State == api.StateTruncated || ended.State == api.StateFailed && ended.DeliveredBytes > 0
		if !mayReply {
			cancel()
		}
		return err
	})
	offset, err := readReply(s, ctx, stream.ID, 0, destination, mayFree)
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
		offset, err = s.Client.ReadSavedReply(s.Context, stream.ID, offset, destination)
	}
	*stream = ended
	stream.ReplySavedBytes = offset
	return err
}

func syncRegularFile(output io.Writer) error {
	if file, mode := session.GetFileMode(output); file != nil && mode.IsRegular() {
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
		return session.NewExitError(session.ExitExpired, err)
	case api.StateFailed, api.StateTruncated, api.StateCancelled, api.StateUnconfirmed:
		return err
	default:
		return nil
	}
}
