package shard

import (
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

type LeaderCheckKey struct{}

// WithLeaderCheck makes ReadReply and ReadUndelivered fail for all bytes that were freed before the call.
// Otherwise a follower returns them until it has applied that command, or is found stale.
func WithLeaderCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, LeaderCheckKey{}, true)
}

// ErrDependency rejects the retry of a stream whose dependency is neither delivered nor pending.
var ErrDependency = errors.New("the stream that it follows was not delivered")

// FilteredChanger changes a stream only while a filter selects it. It is safe for concurrent use.
type FilteredChanger interface {
	// CancelMatchingStream is Service.CancelStream. It fails with ErrConflict if the stream's state no longer matches.
	CancelMatchingStream(ctx context.Context, id fleet.StreamID, filter StreamFilter) (custody.StreamInfo, error)
	// RetryMatchingStream is Service.RetryStream. With ignoresDependency, the new stream waits for no other.
	RetryMatchingStream(ctx context.Context, id fleet.StreamID, filter StreamFilter, ignoresDependency bool) (custody.StreamInfo, error)
}

type RequestTimeKey struct{}

// WithRequestTime records when a client's request arrived. A retry or a change of priority under the returned context
// fails with ErrUnavailable if one has been refused since, because that may have been the client's repeat at another gateway.
func WithRequestTime(ctx context.Context, arrival fleet.Time) context.Context {
	return context.WithValue(ctx, RequestTimeKey{}, arrival)
}

// MatchesIdentity compares only the fields of stream, which may be nil, that never change.
func (f StreamFilter) MatchesIdentity(stream *custody.Stream) bool {
	f.State, f.IsPending, f.IsAbandoned, f.IsRetryable, f.IncludesUnused = "", false, false, false, true
	return stream != nil && MatchesUnlessZero(f.Spacecraft, stream.ID.Spacecraft) && f.MatchesStream(stream)
}
