package custody

import (
	"math"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// SourceIndex is the Index of the only extent of a stream with a Source. It names no body.
const SourceIndex = math.MaxUint64

// Source is the whole content of a stream: Header, then the bytes of a blob from BlobStart to BlobEnd.
type Source struct {
	Header             []byte
	Digest             fleet.Digest `cbor:",omitzero"`
	BlobStart, BlobEnd uint64       `cbor:",omitempty"`
}

// CountBytes returns the length of the stream.
func (s *Source) CountBytes() uint64 { return uint64(len(s.Header)) + s.BlobEnd - s.BlobStart }

// GetBlobOffset returns the offset in the blob of the first of its bytes at or after streamOffset.
func (s *Source) GetBlobOffset(streamOffset uint64) uint64 {
	return s.BlobStart + max(streamOffset, uint64(len(s.Header))) - uint64(len(s.Header))
}

// Fill saves Source and the FIN in an empty stream. A record that lists the blob must outlast the stream.
type Fill struct {
	Source   Source
	Deadline fleet.Time
	// Refusal, unless nil, is published instead, and fails the stream. So a repeat cannot save what has been refused.
	Refusal *Event `cbor:",omitempty"`
}

// RefusedPrefix starts the Reason of a stream whose Fill was refused.
const RefusedPrefix = "refused: "

// GetFillRefusal returns the reason for which a Fill of the stream was refused, if one was.
func (s *Stream) GetFillRefusal() (reason string, isRefused bool) {
	return strings.CutPrefix(s.Reason, RefusedPrefix)
}

// FindExtents is that of Buffer, but ends the extent of a Source with the chunk that holds offset.
func (o *Outbound) FindExtents(offset uint64) []Extent {
	extents := o.Buffer.FindExtents(offset)
	if o.Source == nil || len(extents) == 0 {
		return extents
	}
	chunkEnd := (o.Source.GetBlobOffset(offset)/blobtable.MaxChunkBytes + 1) * blobtable.MaxChunkBytes
	return []Extent{{Index: SourceIndex, Offset: offset, End: min(o.Saved, uint64(len(o.Source.Header))+chunkEnd-o.Source.BlobStart)}}
}
