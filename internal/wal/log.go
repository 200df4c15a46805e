// Package wal is a node's one segment log, and the checkpoint that lets it be cut.
//
// A record has small metadata, which is replayed at start, and a body, which
// is written once and read back by Location. Records are group-committed: one
// batch is written and synced while the next collects. Records of one stream
// keep their order. Small records go first, with their predecessors, so a small
// commit is in the next batch. docs/internals/storage.md has the format.
//
// A Log is used on the node's loop, and does its I/O in the background.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	maxBatchBytes       = 2 << 20
	maxSmallRecordBytes = 16 << 10
	fullDiskDelay       = 200 * time.Millisecond
)

// Config configures a Log.
type Config struct {
	Loop         loop.Loop
	FS           vfs.FS
	SegmentBytes uint32
	// OnFatal receives a write error other than a lack of space or file descriptors. No append completes after it.
	OnFatal func(error)
	// OnDiskFull, if not nil, runs after each attempt to write to a full disk.
	OnDiskFull func()
	// IsOnlyCopy has each checkpoint and each record's metadata (mirror.go) written twice, because no peer can replace a damaged one.
	IsOnlyCopy bool
	// MayRollBack lets Open cut the log at a damaged record, so that the node still starts. It is off by default,
	// because that loses committed records. Set it only on a spacecraft, which no operator
	// can repair, and whose rollback the ground handles.
	// See journal/spacecraft-restart.md.
	MayRollBack bool
	// WaitForDisk, if not nil, runs before a rollback or an ErrCorrupt that failed reads (EIO) may have caused. It blocks, and
	// returns true to have the files read again. An error ends Open before any record is lost. Only MayRollBack uses it.
	WaitForDisk func(cause error) (shouldRetry bool, err error)
}

// Log appends records.
type Log struct {
	config Config
	// end follows the last record whose callback has run.
	end          Position
	segmentSizes map[uint32]int64
	queues       map[uint64]*queue
	pendingBytes int
	isWriting    bool
	startedAt    time.Duration
	writer       segmentWriter
	mirror       mirrorWriter
	// firstReplayedSegment is that of the checkpoint that Open found.
	firstReplayedSegment uint32

	isCheckpointing bool
	// needsReserve says that the last checkpoint found the disk full. Only the checkpoint in progress uses it.
	needsReserve bool
	// checkpointBytes is the size of the last checkpoint.
	checkpointBytes int
}

type queue struct {
	stream    uint64
	records   []*record
	byteCount int
	// urgentCount is the number of records up to the last small one.
	urgentCount int
}

func (q *queue) popRecord() *record {
	next := q.records[0]
	q.records[0], q.records, q.byteCount, q.urgentCount = nil, q.records[1:], q.byteCount-next.countBytes(), max(q.urgentCount-1, 0)
	return next
}

type record struct {
	metadata, body []byte
	location       Location
	done           func(Location)
}

func (r *record) countBytes() int { return headerBytes + len(r.metadata) + len(r.body) }

// Append calls done, later, once the record is durable.
func (l *Log) Append(stream uint64, metadata, body []byte, done func(Location)) {
	if l.queues[stream] == nil {
		l.queues[stream] = &queue{stream: stream}
	}
	next, q := &record{metadata: metadata, body: body, done: done}, l.queues[stream]
	q.records, q.byteCount, l.pendingBytes = append(q.records, next), q.byteCount+next.countBytes(), l.pendingBytes+next.countBytes()
	if next.countBytes() <= maxSmallRecordBytes {
		q.urgentCount = len(q.records)
	}
	if !l.isWriting {
		l.isWriting, l.startedAt = true, l.config.Loop.Now()
		l.config.Loop.Post(l.startBatch)
	}
}

// CountPendingBytes returns the size of the records that are not yet durable.
func (l *Log) CountPendingBytes() int { return l.pendingBytes }

// GetStallTime returns how long the current batch has taken so far.
func (l *Log) GetStallTime() time.Duration {
	if !l.isWriting {
		return 0
	}
	return l.config.Loop.Now() - l.startedAt
}

// GetSegmentSizes returns the size of each segment before the one being written.
func (l *Log) GetSegmentSizes() map[uint32]int64 {
	sizes := maps.Clone(l.segmentSizes)
	delete(sizes, l.end.Segment)
	return sizes
}

// ContainsLocation reports whether location lies within an existing segment.
func (l *Log) ContainsLocation(location Location) bool {
	return int64(location.Offset)+int64(location.Length) <= l.segmentSizes[location.Segment]
}

func (l *Log) startBatch() {
	queues := slices.SortedFunc(maps.Values(l.queues), func(a, b *queue) int {
		return cmp.Or(cmp.Compare(a.byteCount, b.byteCount), cmp.Compare(a.stream, b.stream))
	})
	var batch []*record
	batchBytes := 0
	addRecord := func(next *record) { batch, batchBytes = append(batch, next), batchBytes+next.countBytes() }
	for _, q := range queues {
		for q.urgentCount > 0 && batchBytes < maxBatchBytes {
			addRecord(q.popRecord())
		}
	}
	for index, q := range queues {
		// Each stream gets an equal part of what the shorter ones left, and at least one record.
		for limit := batchBytes + max((maxBatchBytes-batchBytes)/(len(queues)-index), 1); len(q.records) > 0 && batchBytes < limit; {
			addRecord(q.popRecord())
		}
		if len(q.records) == 0 {
			delete(l.queues, q.stream)
		}
	}
	if l.isWriting, l.startedAt = len(batch) > 0, l.config.Loop.Now(); l.isWriting {
		l.writeBatch(batch, false)
	}
}

func (l *Log) writeBatch(batch []*record, isRetry bool) {
	start := l.end
	if start.Offset >= l.config.SegmentBytes {
		start = Position{Segment: start.Segment + 1}
	}
	var err error
	checkpointBytes := l.checkpointBytes
	l.config.Loop.RunInBackground(func() {
		if isRetry {
			l.shrinkReserve(checkpointBytes)
		}
		if err = l.writeFiles(start, batch); err == nil && start == (Position{Segment: 2}) {
			l.extendReserve(checkpointBytes)
		}
	}, func() {
		switch {
		case errors.Is(err, syscall.ENOSPC):
			if l.retryBatch(batch); l.config.OnDiskFull != nil {
				l.config.OnDiskFull()
			}
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			l.retryBatch(batch)
		case err != nil:
			l.config.OnFatal(fmt.Errorf("write %s: %w", formatSegmentName(start.Segment), err))
		default:
			for _, written := range batch {
				l.end = Position{written.location.Segment, written.location.Offset + written.location.Length}
				l.segmentSizes[l.end.Segment], l.pendingBytes = int64(l.end.Offset), l.pendingBytes-written.countBytes()
				written.done(written.location)
			}
			l.startBatch()
		}
	})
}

// writeFiles blocks. A retry leaves a durable batch alone, because its mirror may be partly written.
func (l *Log) writeFiles(start Position, batch []*record) (err error) {
	if end := l.writer.end; end.Segment != start.Segment || end.Offset <= start.Offset {
		err = l.writer.writeBatch(l.config.FS, start, batch)
	}
	if err != nil || !l.config.hasMirrors() {
		return err
	}
	return l.mirror.writeBatch(l.config.FS, batch)
}

// retryBatch waits for a checkpoint in progress, which must get the space of the reserve.
func (l *Log) retryBatch(batch []*record) {
	l.config.Loop.NewTimer(func() {
		if l.isCheckpointing {
			l.retryBatch(batch)
		} else {
			l.writeBatch(batch, true)
		}
	}).Reset(fullDiskDelay)
}

// segmentWriter belongs to the one background write in progress.
type segmentWriter struct {
	file vfs.Writer
	// end is the synced end of file, or zero after a failure.
	end    Position
	header [headerBytes]byte
}

func (w *segmentWriter) writeBatch(directory vfs.FS, start Position, batch []*record) error {
	if w.end != start {
		if err := w.openSegment(directory, start); err != nil {
			return err
		}
	}
	position := start
	w.end = Position{}
	for _, next := range batch {
		head := header{uint32(len(next.metadata)), uint32(len(next.body)), crc32.Checksum(next.body, castagnoli), start.Offset}
		for _, part := range [...][]byte{head.encodeInto(&w.header, position, next.metadata), next.metadata, next.body} {
			if _, err := w.file.Write(part); err != nil {
				return err
			}
		}
		next.location = head.locateBody(position)
		position.Offset += uint32(next.countBytes())
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.end = position
	return nil
}

func (w *segmentWriter) openSegment(directory vfs.FS, start Position) (err error) {
	if w.file != nil {
		_ = w.file.Close() // everything in it that matters has been synced
	}
	if w.file, err = directory.OpenWriter(formatSegmentName(start.Segment), int64(start.Offset)); err != nil {
		return err
	}
	return directory.SyncDirectory()
}
