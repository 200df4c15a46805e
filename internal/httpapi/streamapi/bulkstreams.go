package streamapi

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
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file cancels and retries the streams that a filter selects.

const (
	maxConcurrentCancellations = 64
	// maxSelectionBytes holds MaxListLimit stream IDs.
	maxSelectionBytes = 2 << 20
)

func CancelStreams(r *call.Request) (any, error) {
	filter := parseStreamFilter(r)
	// Without a state, a filter must not discard the reply of a delivered stream.
	filter.IsPending = filter.IsPending || filter.State == ""
	filter.IncludesUnused = filter.IsPending // Their uploads must not follow the cancellation.
	isDryRun := r.ParseBool("dry_run", false)
	infos, isTruncated, err := selectStreams(r, &filter, r.IsAdministrator())
	if err != nil || isDryRun {
		return api.StreamList{Streams: call.ConvertAll(infos, r.ConvertStream), IsTruncated: isTruncated}, err
	}
	if infos, err = changeStreams(r, infos, filter, maxConcurrentCancellations, r.Shards.CancelMatchingStream); err != nil {
		return nil, err
	}
	return api.StreamList{Streams: awaitRecalls(r, infos...), IsTruncated: isTruncated}, nil
}

// RetryStreams retries one stream at a time, oldest first, so that the new streams have the order of the failed ones.
func RetryStreams(r *call.Request) (any, error) {
	filter := parseStreamFilter(r)
	filter.IsRetryable = true
	isDryRun := r.ParseBool("dry_run", false)
	infos, isTruncated, err := selectStreams(r, &filter, r.Account.Role == fleet.AccessAdministrator)
	if err == nil && isTruncated {
		err = call.NewError(api.CodeInvalidRequest, "more than limit=%d streams match, and a retry of some would change their order; raise limit", len(infos))
	}
	if err = cmp.Or(err, authorizeRetry(r)); err == nil && !isDryRun {
		slices.Reverse(infos)
		infos, err = changeStreams(r, infos, filter, 1, func(ctx context.Context, id fleet.StreamID, filter shard.StreamFilter) (custody.StreamInfo, error) {
			return retryMatchingStream(ctx, r, id, filter)
		})
		slices.Reverse(infos)
	}
	return api.StreamList{Streams: call.ConvertAll(infos, r.ConvertStream)}, err
}

// retryMatchingStream counts a dependency on the failed stream of a job as met, once that job's later streams have reached the agent.
func retryMatchingStream(ctx context.Context, r *call.Request, id fleet.StreamID, filter shard.StreamFilter) (custody.StreamInfo, error) {
	info, err := r.Shards.GetStream(ctx, id)
	if err == nil && info.Engineer == r.Account.ID { // filter excludes the others of a restricted account.
		err = r.CheckStreamGrant(&info, call.ActionRead)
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
func selectStreams(r *call.Request, filter *shard.StreamFilter, mayChangeOthers bool) (infos []custody.StreamInfo, isTruncated bool, err error) {
	switch {
	case r.ParameterErr != nil:
		return nil, false, r.ParameterErr
	case filter.Spacecraft == 0 && filter.Label == "" && filter.Device == 0 && filter.Port == 0 && filter.State == "" && !filter.IsAbandoned && !r.ParseBool("pending", false):
		return nil, false, call.NewError(api.CodeInvalidRequest, "no filter is given; expected target, label, device_id, port, state, abandoned or pending")
	case r.Account.IsRestricted && r.ParseBool("all", false):
		return nil, false, r.CheckGrant(grant.UseForeign())
	case filter.Engineer == 0 && !mayChangeOthers:
		return nil, false, call.NewError(api.CodeForbidden, "account %q may not change the streams of other engineers", r.Account.Name)
	}
	filter.IsUnfinished, filter.IsFromGround = true, true
	var body api.StreamSelection
	if err := r.DecodeOptionalBody(&body, maxSelectionBytes); err != nil {
		return nil, false, err
	}
	if body.StreamIDs == nil {
		if infos, isTruncated, err = r.FetchStreams(*filter); filter.IsRetryable {
			sortByFirstAttempt(infos)
		}
		return infos, isTruncated, err
	}
	if len(body.StreamIDs) > call.MaxListLimit || r.ParseBool("dry_run", false) {
		return nil, false, call.NewError(api.CodeInvalidRequest, "stream_ids has %d items, expected at most %d, and none with dry_run", len(body.StreamIDs), call.MaxListLimit)
	}
	infos = make([]custody.StreamInfo, len(body.StreamIDs))
	for index, text := range body.StreamIDs {
		if infos[index].ID, err = fleet.ParseStreamID(text); err != nil {
			return nil, false, call.NewError(api.CodeInvalidRequest, "stream_ids[%d]: %v", index, err)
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
func changeStreams(
	r *call.Request, infos []custody.StreamInfo, filter shard.StreamFilter, concurrency int,
	change func(context.Context, fleet.StreamID, shard.StreamFilter) (custody.StreamInfo, error),
) ([]custody.StreamInfo, error) {
	group, ctx := errgroup.WithContext(r.Context)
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
	if err := errors.Join(group.Wait(), r.Context.Err()); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(infos, func(info custody.StreamInfo) bool { return info.ID.Number == 0 }), nil
}
