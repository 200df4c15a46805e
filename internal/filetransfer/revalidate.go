package filetransfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file has the payload confirm the reply to an earlier, interrupted pull.

const defaultRevalidationTimeout = 10 * time.Second

// ErrUnconfirmedReply reports that Pull has stored the reply to an interrupted call, which the payload failed to confirm.
var ErrUnconfirmedReply = errors.New("it may be outdated")

var errUnreachable = errors.New("the request did not reach the payload")

// completeReply is the record of a stored reply that awaits its revalidation or its rename.
type completeReply struct {
	StreamID, Payload string
	// OpenedAt is in Unix nanoseconds.
	OpenedAt int64
	// Receipt has the file and its modification time.
	protocol.Receipt
	IsDirectory bool
	FileCount   int
}

func (p *pull) recordCompleteReply() {
	reply := &completeReply{
		StreamID: p.download.Stream.ID, Payload: p.download.Stream.Payload, OpenedAt: p.download.Stream.OpenedAt.UnixNano(),
		Receipt: protocol.Receipt{File: p.download.File}, IsDirectory: p.download.IsDirectory, FileCount: p.download.FileCount,
	}
	if p.progress.CompleteReply = reply; !p.modifiedAt.IsZero() {
		reply.SetModificationTime(p.modifiedAt)
	}
}

func (p *pull) restoreCompleteReply() {
	reply := p.progress.CompleteReply
	p.modifiedAt, p.download = reply.GetModificationTime(), Download{
		Stream: api.Stream{ID: reply.StreamID, Payload: reply.Payload, OpenedAt: time.Unix(0, reply.OpenedAt).UTC()},
		File:   reply.File, LocalPath: p.download.LocalPath, WrittenBytes: reply.Bytes,
		IsDirectory: reply.IsDirectory, FileCount: reply.FileCount, IsEarlierReply: true,
	}
}

func (p *pull) checkRevalidation() error {
	if p.revalidationErr == nil {
		return nil
	}
	return fmt.Errorf("%s now has the reply to the interrupted pull of %s; %w: %w",
		p.download.LocalPath, p.download.Stream.OpenedAt.Format(time.RFC3339), ErrUnconfirmedReply, p.revalidationErr)
}

// mustRevalidate reports whether the payload is to confirm an earlier reply: it is in contact, or a job may have changed the path since.
func (p *pull) mustRevalidate(ctx context.Context) bool {
	list, err := p.api.ListPasses(ctx, p.open.Target, 1)
	return err != nil || len(list.Passes) > 0 && !list.Passes[0].Start.After(list.Time) || p.mayHaveChanged(ctx, p.download.Stream.OpenedAt)
}

func (p *pull) mayHaveChanged(ctx context.Context, requestedAt time.Time) bool {
	job, err := p.findLatestChange(ctx, p.download.Stream.Payload, newPathSet([]string{p.download.Path}), newLaterJobFilter(requestedAt))
	return err != nil || job.ID != ""
}

// newLaterJobFilter returns a filter for the jobs that may have run after requestedAt.
func newLaterJobFilter(requestedAt time.Time) func(api.JobTarget) bool {
	return func(target api.JobTarget) bool {
		return !target.State.IsFinal() || target.EstimatedDelivery != nil && target.EstimatedDelivery.After(requestedAt)
	}
}

// waitForRevalidation returns errUnreachable if only the plan's contact called for the current request, that has not
// reached the payload after RevalidationTimeout, and the spacecraft is silent.
func (p *pull) waitForRevalidation(ctx context.Context) error {
	var openedAt int64
	if reply := p.progress.CompleteReply; reply != nil {
		openedAt = reply.OpenedAt
	} else if kept := p.progress.KeptReply; kept != nil {
		openedAt = kept.OpenedAt
	}
	if openedAt == 0 || p.mayHaveChanged(ctx, time.Unix(0, openedAt)) {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, p.RevalidationTimeout)
	defer cancel()
	_, _ = p.api.WaitForOutcome(waitCtx, p.download.Stream.ID) // The read of the reply reports any error.
	if stream, err := p.api.GetStream(ctx, p.download.Stream.ID); err == nil && stream.EndedAt.IsZero() && stream.DeliveredBytes+stream.ReplySavedBytes == 0 && p.isSilent(ctx) {
		return errUnreachable
	}
	return nil
}

// isSilent reports whether the spacecraft is known to have no working uplink. A request that only waits behind other traffic will reach it.
func (p *pull) isSilent(ctx context.Context) bool {
	list, err := p.api.ListRoutes(ctx, p.open.Target)
	return err == nil && !slices.ContainsFunc(list.Routes, func(route api.Route) bool { return route.UplinkBPS > 0 && !route.IsSilent })
}
