package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

const maxChangedStreamCount = 50_000

func newStreamCommand() *cobra.Command {
	return newParentCommand("stream", "Inspect, read, cancel and retry streams",
		newStreamListCommand(), newStreamShowCommand(), newStreamReadCommand(),
		newStreamChangeCommand("cancel", "Discard the undelivered bytes and the reply of a stream, or of those that flags select",
			(*client.Client).CancelStream, (*client.Client).CancelStreams),
		newStreamRetryCommand(),
		newReportCommand("priority ID expedited|normal|bulk", "Change the priority of a waiting stream", func(s *session) error {
			if err := new(priorityValue).Set(s.arguments[1]); err != nil {
				return newUsageError("%w", err)
			}
			return s.printStream(s.client.SetPriority(s.ctx, s.arguments[0], s.arguments[1]))
		}))
}

func formatState(stream api.Stream) string {
	if stream.EndedAt.IsZero() && (stream.IsDetached || stream.IsAbandoned) {
		stream.Reason = cmp.Or(stream.Reason, selectText(stream.IsAbandoned, "abandoned", "detached"))
	}
	if stream.IsFINUnconfirmed {
		stream.Reason = "FIN unconfirmed"
	}
	return string(stream.State) + selectText(stream.Reason != "", " ("+stream.Reason+")", "")
}

func getEstimatedDelivery(stream api.Stream) time.Time {
	return *cmp.Or(stream.EstimatedDelivery, &time.Time{})
}

func newStreamListCommand() *cobra.Command {
	var filter client.StreamFilter
	command := newReportCommand("list [TARGET]", "List streams, newest first", func(s *session) error {
		filter.Target = s.getArgument(0)
		list, err := s.client.ListStreams(s.ctx, filter)
		if err != nil {
			return err
		}
		if list.IsTruncated {
			s.printNotice("showing the newest %d streams; raise --limit for more", len(list.Streams))
		}
		return s.printResult(list, func(output *table) { addStreamRows(output, list.Streams) })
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
	command := newReportCommand(verb+" [ID]", summary, func(s *session) error {
		if hasID := len(s.arguments) > 0; hasID != (filter == client.StreamFilter{IncludesAll: filter.IncludesAll}) {
			return newUsageError("expected either a stream ID or a filter: --target, --label, --port, --state, --device, --abandoned or --pending")
		} else if hasID {
			return s.printStream(changeOne(s.client, s.ctx, s.arguments[0]))
		}
		filter.Limit = maxChangedStreamCount
		list, err := changeSelected(s.client, s.ctx, filter)
		if err != nil && !errors.Is(err, client.ErrNotRetried) {
			return err
		}
		s.printNotice("streams changed: %d%s", len(list.Streams), selectText(list.IsTruncated, "; more match, so repeat the command", ""))
		return errors.Join(err, s.printResult(list, func(output *table) { addStreamRows(output, list.Streams) }))
	})
	addStreamFilterFlags(command, &filter)
	command.Flags().StringVar(&filter.Target, "target", "", "only streams to the payload or spacecraft `NAME`")
	rejectEmptyFlags(command, "target", "label", "state")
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
	command := newReportCommand("show ID", "Show a stream's state and offsets", func(s *session) error {
		if !isWaiting {
			return s.printStream(s.client.GetStream(s.ctx, s.arguments[0]))
		}
		stream, err := s.client.WaitForOutcome(s.ctx, s.arguments[0])
		return cmp.Or(s.printStream(stream, err), getOutcomeError(stream))
	})
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait for the outcome, and fail unless it is delivered")
	return command
}

func (s *session) printStream(stream api.Stream, err error) error {
	if err != nil {
		return err
	}
	return s.printResult(stream, func(output *table) {
		output.addRow("stream", stream.ID)
		output.addRow("state", formatState(stream))
		output.addRow("payload", stream.Payload+" ("+stream.PayloadAddress.String()+") on "+stream.Spacecraft)
		output.addRow("port", stream.Port)
		output.addRow("opened by", selectText(stream.IsFromPayload, "the payload, to ", "")+stream.Engineer)
		output.addRow("label", stream.Label)
		output.addRow("priority", stream.Priority)
		output.addRow("saved bytes", humanize.Comma(int64(stream.SavedBytes))+selectText(stream.IsComplete, " (complete)", ""))
		output.addRow("delivered bytes", humanize.Comma(int64(stream.DeliveredBytes)))
		output.addRow("bytes in doubt", humanize.Comma(int64(stream.InDoubtBytes)))
		if stream.After != "" {
			output.addRow("after", stream.After)
		}
		if stream.IsUnstaged {
			output.addRow("staging", "off")
		}
		for _, spool := range stream.Spools {
			output.addRow("staged at "+spool.Station, describeSpool(spool))
		}
		output.addRow("reply bytes", humanize.Comma(int64(stream.ReplySavedBytes))+selectText(stream.IsReplyComplete, " (complete)", ""))
		if len(stream.Recordings) > 0 {
			output.addRow("recorded", formatRecordings(stream.Recordings))
		}
		output.addRow("opened", stream.OpenedAt)
		if !stream.EndedAt.IsZero() {
			output.addRow("ended", stream.EndedAt)
		} else {
			output.addRow("estimated delivery", getEstimatedDelivery(stream))
		}
		output.addRow("deadline", stream.Deadline)
	})
}

func describeSpool(spool api.Spool) string {
	switch spool.Recall {
	case api.RecallConfirmed:
		return "recall confirmed: the station transmits no more of it"
	case api.RecallPending:
		return "recall not confirmed: the station " + selectText(spool.IsCutOff, "is cut off, and ", "") + "may still transmit it"
	default:
		return humanize.IBytes(spool.StagedBytes) + selectText(spool.IsCutOff, "; the station is cut off, and transmits them without its backhaul if it is running", "")
	}
}

type readOptions struct {
	outputPath                            string
	offset                                int64
	isUndelivered, isImmediate, isFreeing bool
}

func newStreamReadCommand() *cobra.Command {
	var options readOptions
	command := newClientCommand("read ID", "Print the payload's reply, waiting until it ends", options.runRead)
	flags := command.Flags()
	flags.StringVarP(&options.outputPath, "output", "o", "", "write to `FILE` instead of stdout")
	flags.Int64Var(&options.offset, "offset", -1, "first byte to print; -1 is the first one still in custody")
	flags.BoolVar(&options.isUndelivered, "undelivered", false, "print the sender's own undelivered bytes instead")
	flags.BoolVar(&options.isImmediate, "no-wait", false, "print only what has arrived")
	flags.BoolVar(&options.isFreeing, "release", false, "then remove the printed reply from custody")
	command.MarkFlagsMutuallyExclusive("undelivered", "release")
	return command
}

func (o *readOptions) runRead(s *session) error {
	stream, err := s.client.GetStream(s.ctx, s.arguments[0])
	if err != nil {
		return err
	}
	offset, readBytes := stream.ReplyDeliveredBytes, func(ctx context.Context, id string, offset uint64, destination io.Writer) (uint64, error) {
		return s.readReply(ctx, id, offset, destination, o.isFreeing)
	}
	if o.isUndelivered {
		readBytes, offset = s.client.ReadUndelivered, stream.DeliveredBytes
	} else if o.isImmediate {
		readBytes = s.client.ReadSavedReply
	} else if stream.State == api.StateQueued {
		s.printNotice("waiting for the reply to %s", describeSavedStream(stream))
	}
	if o.offset >= 0 {
		offset = uint64(o.offset)
	} else if offset > 0 {
		s.printNotice("starting at offset %d: earlier bytes were already delivered", offset)
	}
	err = writeOutput(s.ctx, o.outputPath, s.stdout, func(destination io.Writer) error {
		output, isFile := destination.(*outputFile)
		firstOffset, mayHaveEarlierBytes := offset, isFile && output.hasPreviousContent && o.offset < 0 && offset > 0
		copyBytes := func(destination io.Writer) (err error) {
			if offset, err = readBytes(s.ctx, stream.ID, offset, destination); err == nil && mayHaveEarlierBytes && offset == firstOffset {
				return fmt.Errorf("stream %s has no bytes after the %d already delivered, so --output %s is unchanged", stream.ID, offset, o.outputPath)
			}
			return err
		}
		if mayHaveEarlierBytes && !o.isUndelivered {
			return output.continueReply(offset, s.hasReplyPrefix(stream.ID, o.outputPath, offset), copyBytes)
		}
		return copyBytes(destination)
	})
	if err == nil && o.isFreeing {
		if o.isImmediate && (!stream.IsReplyComplete || offset < stream.ReplySavedBytes) {
			s.recordReplyPrefix(stream.ID, o.outputPath, offset)
		} else {
			s.removePrefixRecord(stream.ID)
		}
		return s.freeReply(stream.ID, offset)
	}
	return s.explainCut(stream.ID, err)
}

func isCutError(err error) bool {
	return client.HasCode(err, api.CodeStreamCut) || client.HasCode(err, api.CodeReleased)
}

// explainCut replaces the error of a cut stream by its outcome.
func (s *session) explainCut(id string, err error) error {
	if !isCutError(err) {
		return err
	}
	stream, _ := s.client.GetStream(s.ctx, id)
	return cmp.Or(getOutcomeError(stream), err)
}

func addStreamRows(output *table, streams []api.Stream) {
	output.addRow("ID", "STATE", "PAYLOAD", "PORT", "PRIORITY", "SAVED", "DELIVERED", "REPLY", "DELIVERY", "ENGINEER", "LABEL")
	for _, stream := range streams {
		output.addRow(stream.ID, formatState(stream), stream.Payload, stream.Port, stream.Priority, humanize.IBytes(stream.SavedBytes),
			humanize.IBytes(stream.DeliveredBytes), humanize.IBytes(stream.ReplySavedBytes), getEstimatedDelivery(stream), stream.Engineer, stream.Label)
	}
}
