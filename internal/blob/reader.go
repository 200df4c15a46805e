package blob

import (
	"context"
	"errors"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// OpenBlob returns a reader, for one goroutine, that is valid until ctx ends. If the blob is collected or lost meanwhile, a read fails with ErrNotFound.
func (s *Store) OpenBlob(ctx context.Context, customer fleet.CustomerID, digest fleet.Digest) (*io.SectionReader, error) {
	byteCount, err := s.GetBlobBytes(ctx, customer, digest)
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(&chunkReader{ctx: ctx, shards: s.config.Shards, location: shard.BlobLocation{Customer: customer, Digest: digest}}, 0, byteCount), nil
}

// chunkReader keeps the chunk that it read last, which has the bytes from location.Offset on.
type chunkReader struct {
	ctx      context.Context
	shards   shard.BlobShards
	location shard.BlobLocation
	chunk    []byte
}

func (r *chunkReader) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(buffer) {
		next := uint64(offset) + uint64(byteCount)
		if next < r.location.Offset || next-r.location.Offset >= uint64(len(r.chunk)) {
			r.location.Offset = next
			if r.chunk, err = r.shards.ReadBlobChunk(r.ctx, r.location); errors.Is(err, shard.ErrNotFound) {
				return byteCount, ErrNotFound
			} else if err != nil {
				return byteCount, err
			}
		}
		byteCount += copy(buffer[byteCount:], r.chunk[next-r.location.Offset:])
	}
	return byteCount, nil
}
