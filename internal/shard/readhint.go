package shard

import "context"

type readableEndKey struct{}

// WithReadableEnd tells Service.ReadReply that the bytes below end have arrived, which saves it a round trip to the leader.
func WithReadableEnd(ctx context.Context, end uint64) context.Context {
	return context.WithValue(ctx, readableEndKey{}, end)
}

// GetReadableEnd returns 0 for a context without WithReadableEnd.
func GetReadableEnd(ctx context.Context) uint64 {
	end, _ := ctx.Value(readableEndKey{}).(uint64)
	return end
}

type receivedReplyEndKey struct{}

// WithReceivedReplyEnd is for a caller of Service.GetStream that has just read a reply up to end, and only needs its token checked.
// A leader that has saved those bytes was current when they arrived. So it answers without a commit, and without estimates.
func WithReceivedReplyEnd(ctx context.Context, end uint64) context.Context {
	return context.WithValue(ctx, receivedReplyEndKey{}, end)
}

// GetReceivedReplyEnd returns 0 for a context without WithReceivedReplyEnd.
func GetReceivedReplyEnd(ctx context.Context) uint64 {
	end, _ := ctx.Value(receivedReplyEndKey{}).(uint64)
	return end
}

// LookupMode says whether the caller of Service.GetStream needs a commit to prove that the leader is current.
type LookupMode uint8

const (
	// LookupCurrent waits for that commit.
	LookupCurrent LookupMode = iota
	// LookupBeforeCommit is for a caller that uses only the fields that never change, and next commits a command with the same credential.
	// The answer has no estimate. The absence of a stream is still proved.
	LookupBeforeCommit
	// LookupAfterCommit is for a caller that has just seen a commit of the stream, and checks that the answer includes it.
	LookupAfterCommit
)

type lookupModeKey struct{}

// WithLookupMode returns a context for Service.GetStream.
func WithLookupMode(ctx context.Context, mode LookupMode) context.Context {
	return context.WithValue(ctx, lookupModeKey{}, mode)
}

// GetLookupMode returns LookupCurrent for a context without WithLookupMode.
func GetLookupMode(ctx context.Context) LookupMode {
	mode, _ := ctx.Value(lookupModeKey{}).(LookupMode)
	return mode
}
