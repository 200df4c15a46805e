package fileservice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file has what an exporter does with the parts in its bucket.

// takeExpandedParts may drop them, because the next listing of the bucket finds them too.
func (e *exporter) takeExpandedParts(ctx context.Context) {
	if e.lane != inbox.LaneRoutine {
		return
	}
	parts := e.forwarder.takeExpandedParts()
	if e.hasMovedParts = e.hasMovedParts || len(parts) > 0; len(parts) > 0 && !e.mover.IsLoaded() {
		_, _ = e.mover.LoadMovedParts(ctx) // movePausedParts repeats it.
	}
	if e.mover.IsLoaded() {
		e.mover.AddExpandedParts(&e.collector, parts)
	}
}

// movePausedParts moves the waiting parts to the bucket if the stream arriving is paused. It first lists those that another leader may have moved, or a user copied.
func (e *exporter) movePausedParts(ctx context.Context, arriving fleet.StreamID) error {
	parts := e.mover.ListWaitingParts(&e.collector)
	listingInterval := maxExportRetryDelay
	if !e.mover.IsLoaded() {
		listingInterval = firstListingInterval
	}
	var listErr error
	if !slices.Equal(parts, e.listedParts) || (e.incompleteCount > 0 || e.hasMovedParts) && time.Since(e.listedAt) >= listingInterval {
		e.listedAt = time.Now()
		var hasNewPart bool
		if hasNewPart, listErr = e.mover.LoadMovedParts(ctx); listErr == nil {
			e.listedParts = parts
			e.removeLeftoverParts(ctx)
		}
		if e.forwarder.observeListing(listErr); listErr != nil && e.hasMovedParts {
			return &inbox.StreamError{Err: fmt.Errorf("files whose parts are in the bucket cannot be joined: %w", listErr)}
		}
		if hasNewPart {
			return nil // It may complete a file.
		}
	}
	if e.hasMovedParts && e.isStoreClean(ctx) {
		e.hasMovedParts = !e.settleMovedPartsRecord(ctx)
	}
	if len(parts) == 0 || arriving.Number == 0 {
		return nil
	}
	if info, err := e.Shards.GetStream(ctx, arriving); err != nil || !info.IsReplyPaused {
		return err
	} else if listErr != nil {
		return &inbox.StreamError{Stream: parts[0], Err: listErr}
	}
	// The fence is also checked first, so that each poll does not leave another copy.
	err := e.updateMoveState(ctx, e.checkFence)
	for index := 0; index < len(parts) && err == nil; index++ {
		err = e.mover.MovePart(ctx, parts[index])
	}
	if errors.Is(err, errFenced) {
		return nil
	}
	return err
}

// settleMovedPartsRecord lists the bucket after it has read the record. See markMovedParts.
func (e *exporter) settleMovedPartsRecord(ctx context.Context) (isSettled bool) {
	record, err := e.getMovedPartsRecord(ctx)
	if err != nil || !record.IsPending {
		return err == nil
	}
	if _, err := e.mover.LoadMovedParts(ctx); err != nil || !e.isStoreClean(ctx) {
		return false
	}
	events := e.listStrandedPartEvents(record)
	record.IsPending, record.Value = false, nil
	return e.putRecord(ctx, record, events...) == nil
}

func (e *exporter) freeMovedPart(ctx context.Context, part inbox.Stream) error {
	e.hasMovedParts = true
	if err := e.admitMovedPart(ctx, e.streams[part.ID]); err != nil {
		return err
	}
	return e.DiscardStream(ctx, part)
}

// removeLeftoverParts repeats the removals that have failed, unless the key may not delete.
func (e *exporter) removeLeftoverParts(ctx context.Context) {
	if !e.hasRemovableParts(ctx) {
		return
	}
	if err := e.mover.RemoveLeftoverParts(ctx); err != nil && ctx.Err() == nil {
		e.Logger.Warn("parts of stored files stay in their bucket", "customer", e.scope.Customer, "spacecraft", e.scope.Spacecraft, "error", err)
	}
}

func (e *exporter) hasRemovableParts(ctx context.Context) bool {
	if !e.mover.HasLeftoverParts() {
		return false
	}
	mayRemoveParts, err := e.forwarder.canRemoveParts(ctx)
	return mayRemoveParts || err != nil
}

// isStoreClean reports whether no part in the bucket needs an exporter.
func (e *exporter) isStoreClean(ctx context.Context) bool {
	return e.mover.IsStoreFinished() && !e.hasRemovableParts(ctx)
}

// isPartMisnamed implements inbox.PartMover.IsPartMisnamed.
func (e *exporter) isPartMisnamed(ctx context.Context, sourceID string) (bool, error) {
	id, err := fleet.ParseStreamID(sourceID)
	if err != nil || id.Spacecraft != e.scope.Spacecraft {
		return false, nil
	}
	info, err := e.Shards.GetStream(ctx, id)
	if errors.Is(err, shard.ErrNotFound) {
		return false, nil
	}
	return err == nil && inbox.LaneExpedited.Contains(info.Spec.DeviceAddress.Port()) && info.Spec.Priority != fleet.PriorityExpedited, err
}

// reportLostPart is all that the customer learns of a loss if its agent, of release 0.4 or earlier, deletes files without a query.
func (e *exporter) reportLostPart(ctx context.Context, part inbox.Stream) {
	e.reportFailure(ctx, &inbox.StreamError{Stream: part, Err: fmt.Errorf(
		"a part of an incomplete file has left %s; exclude that directory from the bucket's rules. Only an agent of release 0.5 or later sends the part again", inbox.PartDirectory)})
}
