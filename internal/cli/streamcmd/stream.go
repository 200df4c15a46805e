package streamcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/connect/display"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

const maxChangedStreamCount = 50_000

func NewStreamCommand() *cobra.Command {
	return session.NewParentCommand("stream", "Inspect, read, cancel and retry streams",
		newStreamListCommand(), newStreamShowCommand(), newStreamReadCommand(),
		newStreamChangeCommand("cancel", "Discard the undelivered bytes and the reply of a stream, or of those that flags select",
			(*client.Client).CancelStream, (*client.Client).CancelStreams),
		newStreamRetryCommand(),
		session.NewReportCommand("priority ID expedited|normal|bulk", "Change the priority of a waiting stream", func(s *session.Session) error {
			if err := new(session.PriorityValue).Set(s.Arguments[1]); err != nil {
				return session.NewUsageError("%w", err)
			}
			stream, err := s.Client.SetPriority(s.Context, s.Arguments[0], s.Arguments[1])
			return printStream(s, stream, err)
		}))
}

func formatState(stream api.Stream) string {
	if stream.EndedAt.IsZero() && (stream.IsDetached || stream.IsAbandoned) {
		stream.Reason = cmp.Or(stream.Reason, session.SelectText(stream.IsAbandoned, "abandoned", "detached"))
	}
	if stream.IsFINUnconfirmed {
		stream.Reason = "FIN unconfirmed"
	}
	return string(stream.State) + session.SelectText(stream.Reason != "", " ("+stream.Reason+")", "")
}

// formatOpener names no receiver for a stream without an engineer, such as one to the inbox.
func formatOpener(stream api.Stream) string {
	if !stream.IsFromPayload {
		return stream.Engineer
	}
	return "the payload" + session.SelectText(stream.Engineer != "", ", to "+stream.Engineer, "")
}

func getEstimatedDelivery(stream api.Stream) time.Time {
	return *cmp.Or(stream.EstimatedDelivery, &time.Time{})
}

func newStreamListCommand() *cobra.Command {
	var filter client.StreamFilter
	command := session.NewReportCommand("list [TARGET]", "List streams, newest first", func(s *session.Session) error {
		filter.Target = s.GetArgument(0)
		list, err := s.Client.ListStreams(s.Context, filter)
		if err != nil {
			return err
		}
		if list.IsTruncated {
			s.PrintNotice("showing the newest %d streams; raise --limit for more", len(list.Streams))
		}
		return s.PrintResult(list, func(output *session.Table) { AddStreamRows(output, list.Streams) })
	})
	addStreamFilterFlags(command, &filter)
	command.Flags().IntVar(&filter.Limit, "limit", 1000, "maximum number of streams")
	return command
}

func newStreamChangeCommand(
	verb, summary string,
	changeOne func(*client.Client, context.Context, string) (api.Stream, error),
	changeSelected func(*client.Client, context.Context, client.StreamFilter) (api.StreamList, error),
) *cobra.Command {
	var filter client.StreamFilter
	command := session.NewReportCommand(verb+" [ID]", summary, func(s *session.Session) error {
		if hasID := len(s.Arguments) > 0; hasID != (filter == client.StreamFilter{IncludesAll: filter.IncludesAll}) {
			return session.NewUsageError("expected either a stream ID or a filter: --target, --label, --port, --state, --device, --abandoned or --pending")
		} else if hasID {
			stream, err := changeOne(s.Client, s.Context, s.Arguments[0])
			return printStream(s, stream, err)
		}
		filter.Limit = maxChangedStreamCount
		list, err := changeSelected(s.Client, s.Context, filter)
		if err != nil && !errors.Is(err, client.ErrNotRetried) {
			return err
		}
		s.PrintNotice("streams changed: %d%s", len(list.Streams), session.SelectText(list.IsTruncated, "; more match, so repeat the command", ""))
		return errors.Join(err, s.PrintResult(list, func(output *session.Table) { AddStreamRows(output, list.Streams) }))
	})
	addStreamFilterFlags(command, &filter)
	command.Flags().StringVar(&filter.Target, "target", "", "only streams to the payload or spacecraft `NAME`")
	session.RejectEmptyFlags(command, "target", "label", "state")
	return command
}

func addStreamFilterFlags(command *cobra.Command, filter *client.StreamFilter) {
	flags := command.Flags()
	flags.BoolVar(&filter.IsPending, "pending", false, "only streams without an outcome")
	flags.BoolVar(&filter.IncludesAll, "all", false, "include the customer's other engineers")
	flags.StringVar(&filter.Label, "label", "", "only streams with the label `TEXT`")
	flags.Uint32Var(&filter.DeviceID, "device", 0, "only streams of the device `ID`")
	flags.Uint16Var(&filter.Port, "port", 0, "only streams with the payload's `PORT`")
	flags.StringVar((*string)(&filter.State), "state", "", "only streams in `STATE`, such as queued or failed")
	flags.BoolVar(&filter.IsAbandoned, "abandoned", false, "only streams whose client went away before delivery")
}

func newStreamShowCommand() *cobra.Command {
	var isWaiting bool
	command := session.NewReportCommand("show ID", "Show a stream's state and offsets", func(s *session.Session) error {
		if !isWaiting {
			stream, err := s.Client.GetStream(s.Context, s.Arguments[0])
			return printStream(s, stream, err)
		}
		stream, err := s.Client.WaitForOutcome(s.Context, s.Arguments[0])
		return cmp.Or(printStream(s, stream, err), getOutcomeError(stream))
	})
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait for the outcome, and fail unless it is delivered")
	return command
}

func printStream(s *session.Session, stream api.Stream, err error) error {
	if err != nil {
		return err
	}
	return s.PrintResult(stream, func(output *session.Table) {
		output.AddRow("stream", stream.ID)
		output.AddRow("state", formatState(stream))
		output.AddRow("payload", stream.Payload+" ("+stream.PayloadAddress.String()+") on "+stream.Spacecraft)
		output.AddRow("port", stream.Port)
		output.AddRow("opened by", formatOpener(stream))
		output.AddRow("label", stream.Label)
		output.AddRow("priority", stream.Priority)
		output.AddRow("saved bytes", humanize.Comma(int64(stream.SavedBytes))+session.SelectText(stream.IsComplete, " (complete)", ""))
		output.AddRow("delivered bytes", humanize.Comma(int64(stream.DeliveredBytes)))
		output.AddRow("bytes in doubt", humanize.Comma(int64(stream.InDoubtBytes)))
		if stream.After != "" {
			output.AddRow("after", stream.After)
		}
		if stream.IsUnstaged {
			output.AddRow("staging", "off")
		}
		for _, spool := range stream.Spools {
			output.AddRow("staged at "+spool.Station, DescribeSpool(spool))
		}
		output.AddRow("reply bytes", humanize.Comma(int64(stream.ReplySavedBytes))+session.SelectText(stream.IsReplyComplete, " (complete)", ""))
		if len(stream.Recordings) > 0 {
			output.AddRow("recorded", FormatRecordings(stream.Recordings))
		}
		output.AddRow("opened", stream.OpenedAt)
		if !stream.EndedAt.IsZero() {
			output.AddRow("ended", stream.EndedAt)
		} else {
			output.AddRow("estimated delivery", getEstimatedDelivery(stream))
		}
		output.AddRow("deadline", stream.Deadline)
	})
}

func DescribeSpool(spool api.Spool) string {
	switch spool.Recall {
	case api.RecallConfirmed:
		return "recall confirmed: the station transmits no more of it"
	case api.RecallPending:
		return "recall not confirmed: the station " + session.SelectText(spool.IsCutOff, "is cut off, and ", "") + "may still transmit it"
	default:
		return humanize.IBytes(spool.StagedBytes) + session.SelectText(spool.IsCutOff, "; the station is cut off, and transmits them without its backhaul if it is running", "")
	}
}

type readOptions struct {
	outputPath                            string
	offset                                int64
	isUndelivered, isImmediate, isFreeing bool
}

func newStreamReadCommand() *cobra.Command {
	var options readOptions
	command := session.NewClientCommand("read ID", "Print the payload's reply, waiting until it ends", options.runRead)
	flags := command.Flags()
	flags.StringVarP(&options.outputPath, "output", "o", "", "write to `FILE` instead of stdout")
	flags.Int64Var(&options.offset, "offset", -1, "first byte to print; -1 is the first one still in custody")
	flags.BoolVar(&options.isUndelivered, "undelivered", false, "print the sender's own undelivered bytes instead")
	flags.BoolVar(&options.isImmediate, "no-wait", false, "print only what has arrived")
	flags.BoolVar(&options.isFreeing, "release", false, "then remove the printed reply from custody")
	command.MarkFlagsMutuallyExclusive("undelivered", "release")
	return command
}

func (o *readOptions) runRead(s *session.Session) error {
	stream, err := s.Client.GetStream(s.Context, s.Arguments[0])
	if err != nil {
		return err
	}
	if o.isFreeing && o.offset > int64(stream.ReplyDeliveredBytes) {
		return session.NewUsageError("--release would also remove the unprinted bytes from offset %d to --offset %d; omit one of the two flags", stream.ReplyDeliveredBytes, o.offset)
	}
	offset, readBytes := stream.ReplyDeliveredBytes, func(ctx context.Context, id string, offset uint64, destination io.Writer) (uint64, error) {
		return readReply(s, ctx, id, offset, destination, o.isFreeing)
	}
	if o.isUndelivered {
		readBytes, offset = s.Client.ReadUndelivered, stream.DeliveredBytes
	} else if o.isImmediate {
		readBytes = s.Client.ReadSavedReply
	} else if stream.State == api.StateQueued {
		s.PrintNotice("waiting for the reply to %s", describeSavedStream(stream))
	}
	if o.offset >= 0 {
		offset = uint64(o.offset)
	} else if offset > 0 {
		s.PrintNotice("starting at offset %d: earlier bytes were already delivered", offset)
	}
	err = writeOutput(s.Context, o.outputPath, s.Stdout, func(destination io.Writer) error {
		output, isFile := destination.(*outputFile)
		firstOffset, mayHaveEarlierBytes := offset, isFile && output.hasPreviousContent && o.offset < 0 && offset > 0
		copyBytes := func(destination io.Writer) (err error) {
			if offset, err = readBytes(s.Context, stream.ID, offset, destination); err == nil && mayHaveEarlierBytes && offset == firstOffset {
				return fmt.Errorf("stream %s has no bytes after the %d already delivered, so --output %s is unchanged", stream.ID, offset, o.outputPath)
			}
			return err
		}
		if mayHaveEarlierBytes && !o.isUndelivered {
			return output.continueReply(offset, hasReplyPrefix(s, stream.ID, o.outputPath, offset), copyBytes)
		}
		return copyBytes(destination)
	})
	if err == nil && o.isFreeing {
		if o.isImmediate && (!stream.IsReplyComplete || offset < stream.ReplySavedBytes) {
			recordReplyPrefix(s, stream.ID, o.outputPath, offset)
		} else {
			removePrefixRecord(s, stream.ID)
		}
		return freeReply(s, stream.ID, offset)
	}
	return explainCut(s, stream.ID, err)
}

func isCutError(err error) bool {
	return client.HasCode(err, api.CodeStreamCut) || client.HasCode(err, api.CodeReleased)
}

// explainCut replaces the error of a cut stream by its outcome.
func explainCut(s *session.Session, id string, err error) error {
	if !isCutError(err) {
		return err
	}
	stream, _ := s.Client.GetStream(s.Context, id)
	return cmp.Or(getOutcomeError(stream), err)
}

func AddStreamRows(output *session.Table, streams []api.Stream) {
	output.AddRow("ID", "STATE", "PAYLOAD", "PORT", "PRIORITY", "SAVED", "DELIVERED", "REPLY", "DELIVERY", "ENGINEER", "LABEL")
	for _, stream := range streams {
		output.AddRow(stream.ID, formatState(stream), stream.Payload, stream.Port, stream.Priority, humanize.IBytes(stream.SavedBytes),
			humanize.IBytes(stream.DeliveredBytes), humanize.IBytes(stream.ReplySavedBytes), getEstimatedDelivery(stream), stream.Engineer, stream.Label)
	}
}

// FormatRecordings returns "-" if there are none.
func FormatRecordings(recordings []api.Recording) string {
	var texts []string
	for _, recording := range recordings {
		texts = append(texts, humanize.IBytes(recording.Bytes)+" at "+recording.Recorder+session.SelectText(recording.IsCutOff, " (cut off)", "")+
			session.SelectText(recording.EstimatedHandover.IsZero(), "", " until "+display.FormatTime(recording.EstimatedHandover)))
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}
