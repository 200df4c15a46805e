// Package inbox copies files from a customer's inbox streams to a destination.
//
// A stream has a file, a batch of files, or a part of a file, and the agent may
// send any of them twice. A stream is finished only after the destination has
// confirmed all its files, and storing a file again changes nothing.
//
// Each Lane has a Collector and a PartMover of its own, so that no expedited file waits for another.
package inbox

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const maxConcurrentStreams = 8

// Lane is a set of inbox streams that has all parts of its files.
type Lane uint8

// The lanes.
const (
	LaneRoutine Lane = iota
	LaneExpedited
)

// Lanes has the most urgent lane first.
var Lanes = []Lane{LaneExpedited, LaneRoutine}

// Contains reports whether a stream to a port of the inbox is in the lane. An agent's report is in none.
func (l Lane) Contains(port uint16) bool {
	parsed, _ := fleet.ParseInboxPort(netip.AddrPortFrom(fleet.InboxAddress, port))
	return !parsed.IsReport && (parsed.Priority == fleet.PriorityExpedited) == (l == LaneExpedited)
}

// PutBulkLast otherwise keeps the order of streams.
func PutBulkLast[Item any](streams []Item, isBulk func(Item) bool) []Item {
	isOther := func(stream Item) bool { return !isBulk(stream) }
	return append(slices.DeleteFunc(slices.Clone(streams), isBulk), slices.DeleteFunc(streams, isOther)...)
}

// Stream is an inbox stream whose bytes are all saved.
type Stream struct {
	ID, Payload string
	Bytes       uint64
}

// Source is the inbox. It is safe for concurrent use.
type Source interface {
	// CopyStream writes all bytes of a stream to output.
	CopyStream(ctx context.Context, stream Stream, output io.Writer) error
	// FinishStreams is called once files, which are the content of streams, are stored. files is empty for a repeated part.
	FinishStreams(ctx context.Context, streams []Stream, files []StoredFile) error
	// DiscardStream is called for a copy that the agent did not complete, and sends again.
	DiscardStream(ctx context.Context, stream Stream) error
}

// Collector copies from Source to Destination. It is not safe for concurrent use.
type Collector struct {
	Source      Source
	Destination Destination
	// Origins, unless nil, creates the files of Destination.
	Origins OriginRecorder
	// Joiner, unless nil, creates the files that have expanded parts. It requires Origins.
	Joiner PartJoiner
	// AcquireSlot, unless nil, limits the streams in progress of several collectors.
	AcquireSlot func() (release func())
	// LoadEarlierParts, unless nil, returns parts that the argument of CollectStreams lacks. It is only called if that has a part or abandons one.
	LoadEarlierParts func(ctx context.Context) []Stream
	// CanMovedPartsChange says that another program may complete a moved part without changing its length, so that each call reads an incomplete one again.
	CanMovedPartsChange bool
	// IsTransferStored, unless nil, reports whether Source.FinishStreams has had a file with that ID among its TransferIDs.
	IsTransferStored func(ctx context.Context, transferID string) (bool, error)
	// OnUnusablePart, unless nil, gets the name in the PartStore of each moved part that is archived or incomplete. It may be called concurrently.
	OnUnusablePart func(name string)
	// PathLocks, unless nil, is shared with the other collectors of Destination.
	PathLocks *PathLocks

	mutex sync.Mutex
	// partHeaders has the streams that are known to be parts.
	partHeaders map[Stream]protocol.Receipt
	// waitingParts are those that the latest call left only because their file is incomplete.
	waitingParts []Stream
	// incompleteParts has the moved parts that could not be read to their end.
	incompleteParts map[Stream]bool
	// archivedParts has the moved parts of which a read has failed with ErrArchived. Another copy is preferred.
	archivedParts sync.Map
	// abandonments has the streams in which an agent ends a transfer without all its parts, with the transfer's ID.
	abandonments map[Stream]string
	// rejectedNames has the error for each name that the destination could not create in the current call.
	rejectedNames sync.Map
	// conflictingNames has each name at which a creation has failed with fs.ErrExist in the current call.
	conflictingNames sync.Map
	nameMutexes      [256]sync.Mutex
	ownPathLocks     PathLocks
}

// CollectStreams stores the files of streams, in that order. It returns the number of files that still lack parts.
// The link reorders streams, so their order says nothing about whether a missing part still follows.
func (c *Collector) CollectStreams(ctx context.Context, streams []Stream) (int, error) {
	knownHeaders := c.partHeaders
	c.partHeaders, c.abandonments, c.waitingParts = map[Stream]protocol.Receipt{}, map[Stream]string{}, nil
	c.rejectedNames.Clear()
	c.conflictingNames.Clear()
	var unread []Stream
	for _, stream := range streams {
		if header, isPart := knownHeaders[stream]; isPart {
			c.partHeaders[stream] = header
		} else {
			unread = append(unread, stream)
		}
	}
	collectStream := func(stream Stream) error {
		return retryAfterNameConflict(func() error { return c.collectStream(ctx, stream) })
	}
	readErr := visitConcurrently(c.AcquireSlot, unread, collectStream)
	if c.LoadEarlierParts != nil && len(c.partHeaders)+len(c.abandonments) > 0 {
		earlier := c.LoadEarlierParts(ctx)
		streams, readErr = slices.Concat(earlier, streams), errors.Join(readErr, visitConcurrently(c.AcquireSlot, earlier, collectStream))
	}
	// A moved part whose header is unknown may complete any file of its payload.
	hasUnreadPart := map[string]bool{}
	for _, stream := range streams {
		if _, isKnown := c.partHeaders[stream]; !isKnown && isMovedPart(stream) {
			hasUnreadPart[stream.Payload] = true
		}
	}
	discardErr := c.discardAbandonedParts(ctx)
	if err := c.finishStoredTransfers(ctx); err != nil {
		return 0, errors.Join(readErr, discardErr, err)
	}
	c.updateIncompleteParts(ctx)
	var incompleteCount atomic.Int64
	partsErr := visitConcurrently(c.AcquireSlot, c.groupParts(streams), func(parts []Stream) error {
		return retryAfterNameConflict(func() error {
			isComplete, err := c.collectParts(ctx, parts)
			if !isComplete {
				incompleteCount.Add(1)
			}
			if !isComplete && err == nil {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if hasUnreadPart[parts[0].Payload] {
					parts = omitLastInboxPart(parts)
				}
				c.waitingParts = append(c.waitingParts, parts...)
			}
			return err
		})
	})
	return int(incompleteCount.Load()), errors.Join(readErr, discardErr, partsErr)
}

func visitConcurrently[Item any](acquireSlot func() (release func()), items []Item, visit func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentStreams)
	errs := make([]error, len(items))
	for index, item := range items {
		group.Go(func() error {
			if acquireSlot != nil {
				defer acquireSlot()()
			}
			errs[index] = visit(item)
			return nil
		})
	}
	return cmp.Or(group.Wait(), errors.Join(errs...))
}

// StreamError is the failure of one stream, which stays in the inbox. Stream is zero if the failure concerns the PartStore.
type StreamError struct {
	Stream Stream
	Err    error
}

func (e *StreamError) Error() string {
	if e.Stream.ID == "" {
		return e.Err.Error()
	}
	return fmt.Sprintf("stream %s from %s: %v", e.Stream.ID, e.Stream.Payload, e.Err)
}

func (e *StreamError) Unwrap() error { return e.Err }

func wrapError(stream Stream, err error) error {
	if err == nil {
		return nil
	}
	return &StreamError{stream, err}
}

func (c *Collector) collectStream(ctx context.Context, stream Stream) error {
	var files []StoredFile
	var fileCount atomic.Int64
	var storeErr error
	storeFile := func(header protocol.Receipt, content io.Reader) error {
		if fileCount.Add(1) > protocol.MaxOutboxBatchFileCount {
			return fmt.Errorf("the batch has more than %d files", protocol.MaxOutboxBatchFileCount)
		}
		file, err := c.storeFile(ctx, stream, header, content)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if failure, hasFailed := errors.AsType[*destinationError](err); hasFailed && !isNetworkError(failure.cause) {
			if storeErr == nil || failure.isNameConflict {
				storeErr = err
			}
			return nil // The other files of a batch are still stored.
		} else if err == nil {
			files = append(files, file)
		}
		return err
	}
	isDeferred := false
	err := c.readStream(ctx, stream, func(header protocol.Receipt, content io.Reader) (err error) {
		switch header.Status {
		case protocol.StatusBatch:
			err = protocol.ReadBatch(content, func(entry protocol.Receipt, content io.Reader) error {
				entry.ClockOffset = header.ClockOffset
				return storeFile(entry, content)
			})
			if err == nil && header.TransferID != "" && fileCount.Load() == 0 {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.abandonments[stream], isDeferred = header.TransferID, true
			}
		case protocol.StatusOK:
			err = storeFile(header, header.NewVerifyingReader(content))
		case protocol.StatusPart:
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.partHeaders[stream], isDeferred = header, true
		default:
			err = header.BuildError()
		}
		return err
	})
	if isFormatError(err) && !isMovedPart(stream) {
		return c.storeRawStream(ctx, stream, err)
	}
	if errors.Is(err, errIncompleteCopy) {
		err = c.confirmIncompleteCopy(ctx, stream)
	}
	if errors.Is(err, errIncompleteCopy) && len(files) > 0 {
		err, storeErr = nil, nil // The stored files are reported with this stream. The agent sends the rest again.
	}
	if isMovedPart(stream) && (errors.Is(err, errIncompleteCopy) || isFormatError(err)) {
		c.reportUnusablePart(stream)
	}
	if errors.Is(err, errIncompleteCopy) && !isMovedPart(stream) {
		err = c.Source.DiscardStream(ctx, stream)
	} else if err = cmp.Or(err, storeErr); err == nil && !isDeferred {
		slices.SortFunc(files, func(a, b StoredFile) int { return cmp.Compare(a.Path, b.Path) })
		err = c.Source.FinishStreams(ctx, []Stream{stream}, files)
	}
	return wrapError(stream, err)
}

// confirmIncompleteCopy reads stream again without a destination, so that only its own bytes can have it discarded.
// It returns errIncompleteCopy, or another error if the stream must stay.
func (c *Collector) confirmIncompleteCopy(ctx context.Context, stream Stream) error {
	err := c.readStream(ctx, stream, func(header protocol.Receipt, content io.Reader) error {
		switch header.Status {
		case protocol.StatusBatch:
			return protocol.ReadBatch(content, func(protocol.Receipt, io.Reader) error { return nil })
		case protocol.StatusPart:
			_, err := io.CopyN(io.Discard, content, header.PartBytes)
			return err
		default:
			return protocol.CopyFrom(header.NewVerifyingReader(content))(io.Discard)
		}
	})
	if errors.Is(err, errIncompleteCopy) {
		return err
	}
	return sourceError{cmp.Or(err, errors.New("the stream is complete, although an earlier read ended early or had another SHA-256"))}
}

// isNetworkError reports whether a store is unreachable, so that each further file would only wait for its timeout.
func isNetworkError(err error) bool {
	_, isMatch := errors.AsType[*url.Error](err)
	return isMatch
}

// errIncompleteCopy reports a stream whose own bytes are truncated or do not match their digest.
var errIncompleteCopy = errors.New("the copy is incomplete")

// sourceError has no Unwrap, because its cause may wrap io.EOF, which stands for an incomplete copy.
type sourceError struct{ cause error }

func (e sourceError) Error() string { return e.cause.Error() }

func hideCause(err error) error {
	if err == nil {
		return nil
	}
	return sourceError{err}
}

// isFormatError reports whether err comes from the bytes of a stream, so that each repeat would have it too.
func isFormatError(err error) bool {
	return err != nil && !errors.Is(err, errIncompleteCopy) && !errors.As(err, new(sourceError)) && !errors.As(err, new(*destinationError))
}

// storeRawStream finishes a stream that is not in the agent's format, and stores its bytes as one file.
func (c *Collector) storeRawStream(ctx context.Context, stream Stream, formatErr error) error {
	hash := sha256.New()
	if err := c.Source.CopyStream(ctx, stream, hash); err != nil {
		return wrapError(stream, err)
	}
	header := protocol.Receipt{File: protocol.File{Path: "stream-" + stream.ID + ".raw", Bytes: int64(stream.Bytes), Digest: protocol.Digest(hash.Sum(nil))}}
	reader, closeReader := openStream(ctx, c.Source, stream)
	defer closeReader()
	file, err := c.storeFile(ctx, stream, header, header.NewVerifyingReader(reader))
	if file.FormatError = formatErr; err == nil {
		err = c.Source.FinishStreams(ctx, []Stream{stream}, []StoredFile{file})
	}
	return wrapError(stream, err)
}

// openStream returns the bytes of stream. closeReader returns once the call to source has ended.
func openStream(ctx context.Context, source Source, stream Stream) (content io.Reader, closeReader func()) {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	var copier sync.WaitGroup
	copier.Go(func() {
		output := &countingWriter{Writer: writer}
		err := source.CopyStream(ctx, stream, output)
		if err == nil && output.byteCount < stream.Bytes {
			err = fmt.Errorf("the read ended after %d bytes, expected %d", output.byteCount, stream.Bytes)
		}
		_ = writer.CloseWithError(hideCause(err))
	})
	return reader, func() {
		_ = reader.Close()
		cancel()
		copier.Wait()
	}
}

type countingWriter struct {
	io.Writer
	byteCount uint64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.Writer.Write(data)
	w.byteCount += uint64(byteCount)
	return byteCount, err
}

// readStream passes read a stream's header and decompressed content.
func (c *Collector) readStream(ctx context.Context, stream Stream, read func(protocol.Receipt, io.Reader) error) (err error) {
	reader, closeReader := openStream(ctx, c.Source, stream)
	defer closeReader()
	defer func() {
		if failure, isFailure := errors.AsType[sourceError](err); isFailure && errors.Is(failure.cause, ErrArchived) {
			c.archivedParts.Store(stream, nil)
			c.reportUnusablePart(stream)
		}
	}()
	header, err := protocol.ReadMessage[protocol.Receipt](reader)
	if err == nil && header.Status != protocol.StatusBatch {
		header.Path, err = protocol.CleanPath(header.Path)
	}
	if err != nil {
		return fmt.Errorf("read the file header: %w", err)
	}
	if header.IsExpanded {
		err = read(header, reader)
	} else {
		err = protocol.Decompress(reader, func(content io.Reader) error { return read(header, content) })
	}
	if protocol.IsTruncated(err) || errors.Is(err, protocol.ErrCorrupt) {
		return errIncompleteCopy
	}
	return err
}
