package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file moves segments from the write buffer to files.

const (
	// A segment waits for writeDelay, in which a backhaul that keeps up has it released, unless the buffer has eagerBufferBytes.
	writeDelay       = 500 * time.Millisecond
	writeInterval    = 250 * time.Millisecond
	eagerBufferBytes = 64 << 20
	maxBufferBytes   = 256 << 20
	maxJobBytes      = 8 << 20
	// A file is completed after idleTimeout without a segment.
	idleTimeout = 2 * time.Second
	retryDelay  = time.Second
)

type writer struct {
	tracks []*track
	timer  loop.Timer
	// hasFailed lasts from a failed write until a successful one, or until nothing waits for one.
	hasFailed bool
}

// track appends the segments that have the same fileHeader, one job at a time.
type track struct {
	header      fileHeader
	queue       []queuedSegment
	queuedBytes int
	// file is nil between two files. index describes it.
	file      *file
	index     fileIndex
	isWriting bool
	// usedAt is when a segment was last queued. No job starts before retryAt.
	usedAt, retryAt time.Duration
}

type queuedSegment struct {
	stream   *Stream
	extent   extent
	expiry   fleet.Time
	queuedAt time.Duration
}

func (q *queuedSegment) countRecordBytes() uint32 {
	return recordHeaderBytes + uint32(len(q.extent.buffered.sealed))
}

// isHeld reports whether some of the segment has been neither released nor replaced.
func (q *queuedSegment) isHeld() bool {
	for _, held := range q.stream.extents[q.stream.findExtent(q.extent.start):] {
		if held.buffered == q.extent.buffered || held.start >= q.extent.end {
			return held.start < q.extent.end
		}
	}
	return false
}

// writeJob is read off the loop.
type writeJob struct {
	file   *file
	offset uint32
	// header is set if the job starts the file, and index if it completes it.
	header   []byte
	segments []queuedSegment
	index    *fileIndex
}

func (d *disk) queueSegment(now fleet.Time, stream *Stream, added extent, expiry fleet.Time) {
	header := fileHeader{Spacecraft: stream.Spacecraft, Customer: stream.Customer, Priority: stream.Priority, Carrier: *added.buffered.carrier}
	index := slices.IndexFunc(d.writer.tracks, func(candidate *track) bool {
		header.CreatedAt = candidate.header.CreatedAt
		return candidate.header == header
	})
	if index < 0 {
		index, d.writer.tracks = len(d.writer.tracks), append(d.writer.tracks, &track{header: header})
	}
	target := d.writer.tracks[index]
	target.header.CreatedAt, target.usedAt = now, d.config.Loop.Now()
	target.queue, target.queuedBytes = append(target.queue, queuedSegment{stream, added, expiry, target.usedAt}), target.queuedBytes+len(added.buffered.sealed)
	if !d.writer.timer.IsArmed() {
		d.writer.timer.Reset(writeInterval)
	}
	if target.queuedBytes >= maxJobBytes && d.memoryBytes >= eagerBufferBytes {
		d.startWrite(target)
	}
}

func (d *disk) startWrites() {
	for _, active := range d.writer.tracks {
		d.startWrite(active)
	}
	d.writer.tracks = slices.DeleteFunc(d.writer.tracks, func(idle *track) bool { return len(idle.queue) == 0 && idle.file == nil })
	if d.writer.hasFailed = d.writer.hasFailed && len(d.writer.tracks) > 0; len(d.writer.tracks) > 0 {
		d.writer.timer.Reset(writeInterval)
	}
}

// takeSegments removes the next job's segments from the queue, sorted so that each stream forms a run.
func (d *disk) takeSegments(source *track, roomBytes uint32) (segments []queuedSegment, byteCount uint32) {
	now, takenCount := d.config.Loop.Now(), 0
	for _, next := range source.queue {
		if byteCount >= roomBytes || now-next.queuedAt < writeDelay && d.memoryBytes < eagerBufferBytes {
			break
		}
		if takenCount, source.queuedBytes = takenCount+1, source.queuedBytes-len(next.extent.buffered.sealed); next.isHeld() {
			segments, byteCount = append(segments, next), byteCount+next.countRecordBytes()
		}
	}
	clear(source.queue[:takenCount])
	source.queue = source.queue[takenCount:]
	slices.SortStableFunc(segments, func(a, b queuedSegment) int { return cmp.Compare(a.stream.Key.Number, b.stream.Key.Number) })
	return segments, byteCount
}

func (d *disk) startWrite(source *track) {
	now := d.config.Loop.Now()
	if source.isWriting || now < source.retryAt {
		return
	}
	job, fileBytes := &writeJob{file: source.file}, d.getFileBytes()
	if job.file != nil {
		job.offset = job.file.endOffset
	}
	var byteCount uint32
	job.segments, byteCount = d.takeSegments(source, min(fileBytes-min(job.offset, fileBytes), maxJobBytes))
	if len(job.segments) > 0 && !d.makeRoom(source.header.Customer, uint64(byteCount)) {
		// They stay in memory, from which a gateway can still take them, until a file is released.
		source.returnSegments(now, job.segments)
		job.segments, byteCount = nil, 0
	}
	isComplete := job.offset+byteCount >= fileBytes || now-source.usedAt >= idleTimeout && len(source.queue) == 0 || now < source.retryAt
	if len(job.segments) == 0 && (job.file == nil || !isComplete) {
		return
	}
	if job.file == nil {
		d.lastFileNumber++
		job.file = &file{number: d.lastFileNumber, header: source.header, references: map[*Stream]int{}, isOpen: true}
		job.header, source.file, source.index, d.files[d.lastFileNumber] = wire.Encode(source.header), job.file, fileIndex{}, job.file
	}
	endOffset := job.getFirstOffset()
	for _, next := range job.segments {
		source.index.addRecord(run{
			KeyID: next.stream.Key.KeyID, Stream: next.stream.Key.Number, Start: next.extent.start, End: next.extent.end, IsAwaited: next.stream.IsAwaited,
			Offset: endOffset, Length: next.countRecordBytes(),
		}, next.expiry)
		endOffset += next.countRecordBytes()
	}
	if isComplete {
		job.index = &source.index
	}
	d.resizeFile(job.file, endOffset)
	var sizeBytes uint32
	var err error
	source.isWriting = true
	d.config.Loop.RunInBackground(func() { sizeBytes, err = appendToFile(d.fs, job) }, func() { d.finishWrite(source, job, sizeBytes, err) })
}

func (t *track) returnSegments(now time.Duration, segments []queuedSegment) {
	slices.SortFunc(segments, func(a, b queuedSegment) int { return cmp.Compare(a.extent.arrival, b.extent.arrival) })
	for _, returned := range segments {
		t.queuedBytes += len(returned.extent.buffered.sealed)
	}
	t.queue, t.retryAt = slices.Concat(segments, t.queue), now+retryDelay
}

func (d *disk) resizeFile(target *file, sizeBytes uint32) {
	d.countFileBytes(target, target.sizeBytes, sizeBytes)
	target.sizeBytes = sizeBytes
}

func (j *writeJob) getFirstOffset() uint32 {
	if j.header != nil {
		return recordHeaderBytes + uint32(len(j.header))
	}
	return j.offset
}

// appendToFile runs off the loop, and returns the size of the file. Only a complete file is synced, because a lost segment is sent again.
func appendToFile(fs vfs.FS, job *writeJob) (sizeBytes uint32, err error) {
	output, err := fs.OpenWriter(formatFileName(job.file.number), int64(job.offset))
	if err != nil {
		return job.offset, err
	}
	if sizeBytes = job.getFirstOffset(); job.header != nil {
		err = writeRecord(output, job.header)
	}
	for _, next := range job.segments {
		if sizeBytes += next.countRecordBytes(); err == nil {
			err = writeRecord(output, next.extent.buffered.sealed)
		}
	}
	if err == nil && job.index != nil {
		if sizeBytes, err = writeIndex(output, job.index, sizeBytes); err == nil {
			err = output.Sync()
		}
	}
	return sizeBytes, errors.Join(err, output.Close())
}

func (d *disk) finishWrite(source *track, job *writeJob, sizeBytes uint32, err error) {
	d.resizeFile(job.file, sizeBytes)
	if err != nil && !d.writer.hasFailed {
		d.config.Logger.Error("a segment file could not be written; the stations bypass this recorder", "file", formatFileName(job.file.number), "error", err)
	}
	if source.isWriting, d.writer.hasFailed, job.file.expiry = false, err != nil, source.index.Expiry; err != nil {
		d.Counters.FailedWriteCount++
		source.returnSegments(d.config.Loop.Now(), job.segments)
	} else {
		job.file.endOffset = job.getFirstOffset()
		for _, written := range job.segments {
			d.Counters.WrittenBytes += uint64(len(written.extent.buffered.sealed))
			d.moveToFile(written.stream, written.extent, job.file, job.file.endOffset, written.countRecordBytes())
			job.file.endOffset += written.countRecordBytes()
		}
	}
	if err != nil || job.index != nil {
		source.file, job.file.isOpen = nil, false
		d.removeIfUnused(job.file)
	}
	if source.queuedBytes >= maxJobBytes || job.index != nil {
		d.startWrite(source)
	}
}
