package inbox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file stores a stream without waiting for the other parts of its file. A part is then *expanded*:
// its copy in the PartStore is verified and not compressed, so that the store can join it by itself.

// ErrNotForwarded reports a stream that only a Collector can store.
var ErrNotForwarded = errors.New("the stream must be collected from the inbox")

// Piece is one part of a file for a PartJoiner.
type Piece struct {
	Bytes int64
	// PartName, unless empty, has the content in the PartStore, from PartOffset on.
	PartName   string
	PartOffset int64
	// ReadContent passes read the verified content.
	ReadContent func(read func(io.Reader) error) error
}

// PartJoiner is a PartStore in a Destination.
type PartJoiner interface {
	// CanJoinParts reports whether JoinParts takes a file whose parts, except the last, have partBytes.
	CanJoinParts(fileBytes, partBytes int64) bool
	// JoinParts is OriginRecorder.CreateFileWithOrigin for the content of pieces.
	JoinParts(ctx context.Context, name, origin string, header protocol.Receipt, pieces []Piece) error
}

// ExpandedPart is a result of Collector.ForwardStream.
type ExpandedPart struct {
	Stream Stream
	header protocol.Receipt
}

// ForwardStream stores and finishes a stream of whole files. It expands a part into store, unless that is nil, and leaves its stream unfinished.
// It uses only the exported fields of c, and may run concurrently with other methods.
func (c *Collector) ForwardStream(ctx context.Context, stream Stream, store PartStore) (part *ExpandedPart, err error) {
	isPart := false
	err = c.readStream(ctx, stream, func(header protocol.Receipt, content io.Reader) (err error) {
		// An abandonment has a TransferID too.
		if isPart = header.Status == protocol.StatusPart || header.TransferID != ""; !isPart {
			return nil
		}
		// The length of the last part says nothing about the others.
		if store == nil || !header.IsVerifiablePart() || header.EndState != nil && !c.Joiner.CanJoinParts(header.Bytes, header.PartBytes) {
			return ErrNotForwarded
		}
		part, err = expandPart(ctx, stream, header, content, store)
		return err
	})
	if _, isStoreFailure := errors.AsType[*destinationError](err); err != nil && !isStoreFailure {
		return nil, errors.Join(ErrNotForwarded, err)
	} else if err != nil || isPart {
		return part, err
	}
	_, err = (&Collector{Source: c.Source, Destination: c.Destination, Origins: c.Origins}).CollectStreams(ctx, []Stream{stream})
	return nil, err
}

func expandPart(ctx context.Context, stream Stream, header protocol.Receipt, content io.Reader, store PartStore) (*ExpandedPart, error) {
	header.IsExpanded = true
	encoded, input := protocol.EncodeMessage(header), &errorRecorder{Reader: header.NewPartReader(content)}
	part := buildMovedPart(stream, LaneRoutine)
	part.Bytes = uint64(len(encoded)) + uint64(header.PartBytes)
	switch err := store.CreatePart(ctx, getPartName(part), int64(part.Bytes), io.MultiReader(bytes.NewReader(encoded), input)); {
	case input.err.Load() != nil:
		return nil, *input.err.Load()
	case err != nil:
		return nil, &destinationError{cause: err}
	default:
		return &ExpandedPart{part, header}, nil
	}
}

// AddExpandedParts saves the listing and the reads with which m and collector would find parts. LoadMovedParts must have succeeded.
func (m *PartMover) AddExpandedParts(collector *Collector, parts []ExpandedPart) {
	for _, part := range parts {
		if _, isKnown := m.isNeeded[part.Stream]; !isKnown {
			if m.isNeeded[part.Stream] = true; collector.partHeaders == nil {
				collector.partHeaders = map[Stream]protocol.Receipt{}
			}
			collector.partHeaders[part.Stream] = part.header
		}
	}
}

// joinParts has Joiner create the file of parts, which are in order. It returns false if they must be read in sequence instead.
func (c *Collector) joinParts(ctx context.Context, parts []Stream) (file StoredFile, isJoined bool, err error) {
	first := c.partHeaders[parts[0]]
	isExpanded := func(part Stream) bool { return isMovedPart(part) && c.partHeaders[part].IsExpanded }
	if c.Joiner == nil || !slices.ContainsFunc(parts, isExpanded) || !c.Joiner.CanJoinParts(first.Bytes, first.PartBytes) {
		return file, false, nil
	}
	var hasReadFailed atomic.Bool
	pieces := make([]Piece, len(parts))
	for index, part := range parts {
		header := c.partHeaders[part]
		isShort := header.PartBytes != first.PartBytes && index < len(parts)-1
		if !header.IsVerifiablePart() || isShort || index > 0 && !header.ContinuesPart(c.partHeaders[parts[index-1]]) {
			return file, false, nil
		}
		pieces[index] = Piece{Bytes: header.PartBytes, ReadContent: func(read func(io.Reader) error) (storeErr error) {
			err := c.readStream(ctx, part, func(_ protocol.Receipt, content io.Reader) error {
				input := &errorRecorder{Reader: header.NewPartReader(content)}
				if storeErr = read(input); input.err.Load() != nil {
					return *input.err.Load()
				}
				return nil
			})
			if err != nil {
				hasReadFailed.Store(true)
			}
			return errors.Join(storeErr, hideCause(err))
		}}
		// A part that another program is still copying can be short.
		if encodedBytes := len(protocol.EncodeMessage(header)); isExpanded(part) && part.Bytes == uint64(encodedBytes)+uint64(header.PartBytes) {
			pieces[index].PartName, pieces[index].PartOffset = getPartName(part), int64(encodedBytes)
		}
	}
	file, err = c.createFile(ctx, parts[0], first, func(name string) (_, _ error) {
		return c.Joiner.JoinParts(ctx, name, getSourceID(parts[0].ID), first, pieces), nil
	})
	return file, !hasReadFailed.Load(), err
}
