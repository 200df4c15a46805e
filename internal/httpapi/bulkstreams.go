package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file cancels and retries the streams that a filter selects.

const (
	maxConcurrentCancellations = 64
	// maxSelectionBytes holds maxListLimit stream IDs.
	maxSelectionBytes = 2 << 20
)

func (r *request) cancelStreams() (any, error) {
	filter := r.parseStreamFilter()
	// Without a state, a filter must not discard the reply of a delivered stream.
	filter.IsPending = filter.IsPending || filter.State == ""
	filter.IncludesUnused = filter.IsPending // Their uploads must not follow the cancellation.
	isDryRun := r.parseBool("dry_run", false)
	infos, isTruncated, err := r.selectStreams(&filter, r.isAdministrator())
	if err != nil || isDryRun {
		return api.StreamList{Streams: convertAll(infos, r.convertStream), IsTruncated: isTruncated}, err
	}
	if infos, err = r.changeStreams(infos, filter, maxConcurrentCancellations, r.Shards.CancelMatchingStream); err != nil {
		return nil, err
	}
	return api.StreamList{Streams: r.awaitRecalls(infos...), IsTruncated: isTruncated}, nil
}

// retryStreams retries one stream at a time, oldest first, so that the new streams have the order of the failed ones.
func (r *request) retryStreams() (any, error) {
	filter := r.parseStreamFilter()
	filter.IsRetryable = true
	isDryRun := r.parseBool("dry_run", false)
	infos, isTruncated, err := r.selectStreams(&filter, r.account.Role == fleet.AccessAdministrator)
	if err == nil && isTruncated {
		err = newError(api.CodeInvalidRequest, "more than limit=%d streams match, and a retry of some would change their order; raise limit", len(infos))
	}
	if err = cmp.Or(err, r.authorizeRetry()); err == nil && !isDryRun {
		slices.Reverse(infos)
		infos, err = r.changeStreams(infos, filter, 1, r.retryMatchingStream)
		slices.Reverse(infos)
	}
	return api.StreamList{Streams: convertAll(infos, r.convertStream)}, err
}

// retryMatchingStream counts a dependency on the failed stream of a job as met, once that job's later streams have reached the agent.
func (r *request) retryMatchingStream(ctx context.Context, id fleet.StreamID, filter shard.StreamFilter) (custody.StreamInfo, error) {
	info, err := r.Shards.GetStream(ctx, id)
	if err == nil && info.Engineer == r.account.ID { // filter excludes the others of a restricted account.
		err = r.checkStreamGrant(&info, actionRead)
	}
	isMet := false
	if err == nil {
		isMet, err = r.Jobs.HasDependencyReachedAgent(ctx, &info)
	}
	if err != nil {
		return custody.StreamInfo{}, err
	}
	return r.Shards.RetryMatchingStream(ctx, id, filter, isMet)
}

// selectStreams returns the unfinished streams that engineers opened and filter selects, newest first.
// If the request has a body, it returns only the IDs in that, and each change checks filter.
func (r *request) selectStreams(filter *shard.StreamFilter, mayChangeOthers bool) (infos []custody.StreamInfo, isTruncated bool, err error) {
	switch {
	case r.parameterErr != nil:
		return nil, false, r.parameterErr
	case filter.Spacecraft == 0 && filter.Label == "" && filter.Device == 0 && filter.Port == 0 && filter.State == "" && !filter.IsAbandoned && !r.parseBool("pending", false):
		return nil, false, newError(api.CodeInvalidRequest, "no filter is given; expected target, label, device_id, port, state, abandoned or pending")
	case r.account.IsRestricted && r.parseBool("all", false):
		return nil, false, r.checkGrant(grant.UseForeign())
	case filter.Engineer == 0 && !mayChangeOthers:
		return nil, false, newError(api.CodeForbidden, "account %q may not change the streams of other engineers", r.account.Name)
	}
	filter.IsUnfinished, filter.IsFromGround = true, true
	var body api.StreamSelection
	if err := r.decodeOptionalBody(&body, maxSelectionBytes); err != nil {
		return nil, false, err
	}
	if body.StreamIDs == nil {
		if infos, isTruncated, err = r.fetchStreams(*filter); filter.IsRetryable {
			sortByFirstAttempt(infos)
		}
		return infos, isTruncated, err
	}
	if len(body.StreamIDs) > maxListLimit || r.parseBool("dry_run", false) {
		return nil, false, newError(api.CodeInvalidRequest, "stream_ids has %d items, expected at most %d, and none with dry_run", len(body.StreamIDs), maxListLimit)
	}
	infos = make([]custody.StreamInfo, len(body.StreamIDs))
	for index, text := range body.StreamIDs {
		if infos[index].ID, err = fleet.ParseStreamID(text); err != nil {
			return nil, false, newError(api.CodeInvalidRequest, "stream_ids[%d]: %v", index, err)
		}
	}
	return infos, false, nil
}

// sortByFirstAttempt orders each spacecraft's streams by their first attempts, newest first, within the indexes that they have in infos.
func sortByFirstAttempt(infos []custody.StreamInfo) {
	infosBySpacecraft := map[fleet.SpacecraftID][]custody.StreamInfo{}
	for _, info := range infos {
		infosBySpacecraft[info.ID.Spacecraft] = append(infosBySpacecraft[info.ID.Spacecraft], info)
	}
	for _, group := range infosBySpacecraft {
		slices.SortStableFunc(group, func(a, b custody.StreamInfo) int {
			return cmp.Compare(cmp.Or(b.FirstAttempt, b.ID.Number), cmp.Or(a.FirstAttempt, a.ID.Number))
		})
	}
	for index, info := range infos {
		group := infosBySpacecraft[info.ID.Spacecraft]
		infos[index], infosBySpacecraft[info.ID.Spacecraft] = group[0], group[1:]
	}
}

// changeStreams omits a stream that filter no longer selects, or whose state does not allow the change.
func (r *request) changeStreams(
	infos []custody.StreamInfo, filter shard.StreamFilter, concurrency int,
	change func(context.Context, fleet.StreamID, shard.StreamFilter) (custody.StreamInfo, error),
) ([]custody.StreamInfo, error) {
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(concurrency)
	for index := 0; index < len(infos) && ctx.Err() == nil; index++ {
		group.Go(func() (err error) {
			if ctx.Err() != nil { // An earlier change failed while this one waited for its turn.
				return nil
			}
			id := infos[index].ID
			infos[index], err = change(ctx, id, filter)
			if err == nil || errors.Is(err, shard.ErrConflict) || errors.Is(err, shard.ErrDependency) || errors.Is(err, shard.ErrNotFound) {
				return nil
			}
			return fmt.Errorf("stopped at stream %s, after %d of %d: %w", id, index, len(infos), err)
		})
	}
	if err := errors.Join(group.Wait(), r.ctx.Err()); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(infos, func(info custody.StreamInfo) bool { return info.ID.Number == 0 }), nil
}
