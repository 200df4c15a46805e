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
