package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Recovered is what a directory held.
type Recovered struct {
	// State is that of the checkpoint, or nil.
	State []byte
	// Records were appended after the checkpoint.
	Records []Record
	// Damage, if not nil, is why the log was rolled back.
	Damage error
	// RestoredCount is the number of damaged Records that were taken from a mirror. Their bodies may be unreadable.
	RestoredCount int
}

// Record is a replayed record.
type Record struct {
	Metadata []byte
	Body     Location
}

// Open reads the checkpoint and the records after it, and cuts off a batch that
// a crash left incomplete. Damage to anything synced gives ErrCorrupt, or a rollback.
// An unknown version gives wire.ErrUnknownFormat, and changes no file. It blocks.
func Open(config Config) (*Log, Recovered, error) {
	for shouldRetry := config.MayRollBack && config.WaitForDisk != nil; shouldRetry; {
		strict, directory := config, &readObserver{FS: config.FS}
		strict.FS, strict.MayRollBack = directory, false
		log, recovered, err := openLog(strict)
		if err == nil {
			log.config = config
			return log, recovered, nil
		} else if !errors.Is(err, ErrCorrupt) || !directory.hasIOError {
			break
		}
		if shouldRetry, err = config.WaitForDisk(err); err != nil {
			return nil, Recovered{}, err
		}
	}
	return openLog(config)
}

func openLog(config Config) (*Log, Recovered, error) {
	segmentSizes, lastSegment, err := listSegments(config.FS)
	if err != nil {
		return nil, Recovered{}, err
	}
	if config.hasMirrors() {
		mirrored, err := listNumberedFiles(config.FS, mirrorNameFormat)
		if err != nil {
			return nil, Recovered{}, err
		}
		lastSegment = slices.Max(append(mirrored, lastSegment))
	}
	log, recovered := &Log{config: config, queues: map[uint64]*queue{}, segmentSizes: segmentSizes}, Recovered{}
	if recovered.State, log.end, err = loadCheckpoint(config); err != nil {
		return nil, Recovered{}, cmp.Or(log.findUnknownVersion(lastSegment), err)
	}
	log.checkpointBytes, log.firstReplayedSegment = len(recovered.State), log.end.Segment
	if err = log.scanSegments(lastSegment, &recovered); err != nil {
		err = cmp.Or(log.findUnknownVersion(lastSegment), err)
	}
	switch {
	case errors.Is(err, ErrCorrupt) && config.MayRollBack:
		if err := log.rollBack(lastSegment); err != nil {
			return nil, Recovered{}, err
		}
		recovered.Damage = err
	case err != nil:
		return nil, Recovered{}, err
	case lastSegment < log.end.Segment:
		return log, recovered, nil
	}
	if err := log.prepareAppends(&recovered); err != nil {
		return nil, Recovered{}, err
	}
	return log, recovered, nil
}

// prepareAppends cuts the last segment at l.end.
func (l *Log) prepareAppends(recovered *Recovered) error {
	// A mirror that is no longer written would mislead a later start with IsOnlyCopy.
	if !l.config.hasMirrors() {
		if err := removeMirrors(l.config.FS, func(uint32) bool { return true }); err != nil {
			return err
		}
	}
	if err := l.leaveUnreadableBlock(recovered); err != nil {
		return err
	}
	// After a kill, what was just read may be only in the page cache.
	if err := l.writer.writeBatch(l.config.FS, l.end, nil); err != nil {
		return err
	}
	return l.saveMirrors(l.firstReplayedSegment, recovered.Records)
}

// RollBack deletes records[count:] of the result of Open, for a caller that cannot replay them. The log must then be opened again. It blocks.
func (l *Log) RollBack(records []Record, count int) error {
	lastSegment := l.end.Segment
	l.end = records[count].getPosition()
	err := l.rollBack(lastSegment)
	if err == nil {
		err = l.saveMirrors(l.end.Segment, records[:count])
	}
	if err == nil {
		err = l.writer.writeBatch(l.config.FS, l.end, nil)
	}
	if err != nil {
		return err
	}
	return l.writer.file.Close()
}

// scanSegments advances l.end over the valid records.
func (l *Log) scanSegments(lastSegment uint32, recovered *Recovered) (err error) {
	for position := l.end; err == nil && (position.Segment <= lastSegment || position.Offset > 0); position = (Position{Segment: position.Segment + 1}) {
		var mirrored mirror
		if mirrored, err = l.loadMirror(position.Segment); err != nil {
			return err
		}
		switch size, exists := l.segmentSizes[position.Segment]; {
		case mirrored.exists:
		case size < int64(position.Offset):
			return fmt.Errorf("%w: %s ends before the checkpoint", ErrCorrupt, formatSegmentName(position.Segment))
		case !exists:
			return fmt.Errorf("%w: %s is missing", ErrCorrupt, formatSegmentName(position.Segment))
		}
		l.end, err = l.scanSegment(position, position.Segment == lastSegment, mirrored, recovered)
	}
	return err
}

// rollBack deletes the segments after l.end.
func (l *Log) rollBack(lastSegment uint32) error {
	err := removeMirrors(l.config.FS, func(segment uint32) bool { return segment > l.end.Segment })
	for segment := lastSegment; err == nil && segment > l.end.Segment; segment-- {
		if _, exists := l.segmentSizes[segment]; exists {
			delete(l.segmentSizes, segment)
			err = l.config.FS.Remove(formatSegmentName(segment))
		}
	}
	return errors.Join(err, l.config.FS.SyncDirectory())
}

// Erase deletes a directory's log and checkpoint.
func Erase(directory vfs.FS) error {
	if err := directory.Remove(checkpointCopyName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// An invalid checkpoint goes first, so that a half-erased log is never taken for a whole one.
	if err := (vfs.AtomicFile{FS: directory, Name: checkpointName}).Save(nil); err != nil {
		return err
	}
	sizes, _, err := listSegments(directory)
	for segment := range sizes {
		err = errors.Join(err, directory.Remove(formatSegmentName(segment)))
	}
	if err := errors.Join(err, removeMirrors(directory, func(uint32) bool { return true }), directory.SyncDirectory()); err != nil {
		return err
	}
	return errors.Join(directory.Remove(checkpointName), directory.SyncDirectory())
}

func listNumberedFiles(directory vfs.FS, nameFormat string) (numbers []uint32, err error) {
	names, err := directory.ListFiles()
	for _, name := range names {
		var number uint32
		if _, parseErr := fmt.Sscanf(name, nameFormat, &number); parseErr == nil && name == fmt.Sprintf(nameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func listSegments(directory vfs.FS) (sizes map[uint32]int64, lastSegment uint32, err error) {
	segments, err := listNumberedFiles(directory, segmentNameFormat)
	sizes = map[uint32]int64{}
	for _, segment := range segments {
		reader, size, openErr := directory.OpenReader(formatSegmentName(segment))
		if openErr != nil {
			return nil, 0, openErr
		}
		sizes[segment], lastSegment, err = size, max(lastSegment, segment), errors.Join(err, reader.Close())
	}
	return sizes, lastSegment, err
}

func (l *Log) scanSegment(position Position, isLast bool, mirrored mirror, recovered *Recovered) (Position, error) {
	name := formatSegmentName(position.Segment)
	data, unreadableEnd, err := loadReadableBlocks(l.config.FS, name)
	if err != nil && (!mirrored.exists || !errors.Is(err, fs.ErrNotExist)) {
		return position, err
	}
	data = append(data, make([]byte, max(int(mirrored.endOffset)-len(data), 0))...)
	for int(position.Offset) < len(data) {
		head, metadata, isValid := decodeRecord(data, position)
		body := head.locateBody(position)
		isIntact := isValid && (!isLast || body.Matches(data[body.Offset:][:body.Length]))
		if err := checkRecordVersion(data, position); err != nil {
			return position, err
		}
		if restored, isMirrored := mirrored.byOffset[position.Offset]; isMirrored && !isIntact {
			metadata, body, isValid, isIntact = restored.Metadata, restored.Body, true, true
			recovered.RestoredCount++
		}
		if !isValid && mirrored.exists && (l.config.MayRollBack || !mirrored.isDamaged) && position.Offset >= mirrored.endOffset && !hasLaterRecord(data, position, position.Offset+1) {
			break // No later record was acknowledged.
		}
		if !isIntact && isLast && !hasLaterRecord(data, position, position.Offset+1) {
			if l.config.IsOnlyCopy && unreadableEnd > int(position.Offset) { // This is no torn write, and may hide many batches.
				return position, fmt.Errorf("%w: %s is unreadable after offset %d: %w", ErrCorrupt, name, position.Offset, syscall.EIO)
			}
			break
		}
		if !isValid {
			return position, fmt.Errorf("%w: invalid record in %s at offset %d", ErrCorrupt, name, position.Offset)
		}
		// A damaged body is found when it is read, since most are never needed again.
		recovered.Records = append(recovered.Records, Record{bytes.Clone(metadata), body})
		position.Offset = body.Offset + body.Length
	}
	return position, nil
}

// hasLaterRecord reports whether a valid record after position was written with at least minSyncedOffset bytes durable.
func hasLaterRecord(data []byte, position Position, minSyncedOffset uint32) bool {
	for next := position; ; {
		distance := bytes.Index(data[next.Offset+1:], []byte(recordMagic))
		if distance < 0 {
			return false
		}
		next.Offset += uint32(distance) + 1
		if head, _, isValid := decodeRecord(data, next); isValid && head.syncedOffset >= minSyncedOffset {
			return true
		}
	}
}
