package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The checkpoint file is the magic and version, the position from which to replay, the state, and their checksum.
const (
	checkpointName        = "checkpoint"
	checkpointCopyName    = "checkpoint-copy"
	checkpointMagic       = "PVC\x02"
	checkpointHeaderBytes = 12
)

// loadCheckpoint may return a copy that is one checkpoint older. No segment is deleted until both are saved.
func loadCheckpoint(config Config) ([]byte, Position, error) {
	state, position, err := loadCheckpointFile(config.FS, checkpointName)
	if config.IsOnlyCopy && (errors.Is(err, ErrCorrupt) || err == nil && state == nil) {
		if state, position, err := loadCheckpointFile(config.FS, checkpointCopyName); state != nil || errors.Is(err, wire.ErrUnknownFormat) {
			return state, position, err
		}
	}
	return state, position, err
}

func loadCheckpointFile(directory vfs.FS, name string) ([]byte, Position, error) {
	data, err := vfs.AtomicFile{FS: directory, Name: name}.Load()
	end := len(data) - crc32.Size
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, Position{Segment: 1}, nil
	case errors.Is(err, syscall.EIO):
		return nil, Position{}, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	case err != nil:
		return nil, Position{}, err
	case end < checkpointHeaderBytes || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli):
		return nil, Position{}, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, name)
	case string(data[:4]) != checkpointMagic:
		return nil, Position{}, fmt.Errorf("%w: %s has magic %q, expected %q", wire.ErrUnknownFormat, name, data[:4], checkpointMagic)
	}
	return data[checkpointHeaderBytes:end], Position{binary.LittleEndian.Uint32(data[4:]), binary.LittleEndian.Uint32(data[8:])}, nil
}

func saveCheckpoint(config Config, encodePart func() []byte, position Position) error {
	var parts iter.Seq[[]byte] = func(yield func([]byte) bool) {
		var checksum uint32
		part := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte(checkpointMagic), position.Segment), position.Offset)
		for ; part != nil; part = encodePart() {
			if checksum = crc32.Update(checksum, castagnoli, part); !yield(part) {
				return
			}
		}
		yield(binary.LittleEndian.AppendUint32(nil, checksum))
	}
	if config.IsOnlyCopy {
		var content []byte
		for part := range parts {
			content = append(content, part...)
		}
		parts = slices.Values([][]byte{content})
	}
	if err := (vfs.AtomicFile{FS: config.FS, Name: checkpointName}).SaveParts(parts); err != nil || !config.IsOnlyCopy {
		return err
	}
	return vfs.AtomicFile{FS: config.FS, Name: checkpointCopyName}.SaveParts(parts)
}

// reserveName is a file of zeros, for a disk that another program has filled. Only a checkpoint frees segments, so it takes this
// file's space. The file's last quarter of a segment is for the records that free bodies.
const reserveName = "reserve"

func (l *Log) countCheckpointReserveBytes(checkpointBytes int) int64 {
	return 2*int64(checkpointBytes) + int64(l.config.SegmentBytes/4)
}

// measureReserve blocks.
func (l *Log) measureReserve() (sizeBytes int64) {
	reader, size, err := l.config.FS.OpenReader(reserveName)
	if err == nil {
		_ = reader.Close()
	}
	return size
}

// shrinkReserve releases the part for records. It blocks.
func (l *Log) shrinkReserve(checkpointBytes int) {
	if keptBytes := l.countCheckpointReserveBytes(checkpointBytes); l.measureReserve() > keptBytes {
		if writer, err := l.config.FS.OpenWriter(reserveName, keptBytes); err == nil {
			_ = writer.Close()
		}
	}
}

// extendReserve leaves the part for records to them while the disk is full. It blocks. After an error the reserve is shorter, until the next checkpoint.
func (l *Log) extendReserve(checkpointBytes int) {
	size := l.measureReserve()
	missingBytes := l.countCheckpointReserveBytes(checkpointBytes) - size
	if freeBytes, _ := l.config.FS.GetFreeBytes(); freeBytes > uint64(l.config.SegmentBytes) {
		missingBytes += int64(l.config.SegmentBytes / 4)
	}
	if missingBytes <= 0 {
		return
	}
	if file, err := l.config.FS.OpenWriter(reserveName, size); err == nil {
		writer := &vfs.IncrementalWriter{Writer: file}
		for zeros := make([]byte, 64<<10); missingBytes > 0 && err == nil; missingBytes -= int64(len(zeros)) {
			_, err = writer.Write(zeros[:min(missingBytes, int64(len(zeros)))])
		}
		_ = writer.Close()
	}
}

// StartCheckpoint begins a checkpoint of the state that results from every record whose callback has run. The returned function
// must be called, at any later time. It saves that state, then deletes the earlier segments that were not in use. Each encoder runs
// once in the background, and its part of the state is written before the next runs, which may reuse its array. Only one checkpoint may be in progress.
func (l *Log) StartCheckpoint(isInUse func(segment uint32) bool) (write func(encoders []func() []byte, done func(error))) {
	position, unused := l.end, slices.DeleteFunc(slices.Sorted(maps.Keys(l.GetSegmentSizes())), isInUse)
	l.isCheckpointing = true
	return func(encoders []func() []byte, done func(error)) { l.writeCheckpoint(position, unused, encoders, done) }
}

func (l *Log) writeCheckpoint(position Position, unused []uint32, encoders []func() []byte, done func(error)) {
	var err error
	stateBytes := 0
	l.config.Loop.RunInBackground(func() {
		if l.needsReserve && len(unused) > 0 {
			_ = l.config.FS.Remove(reserveName) // The checkpoint fails again if that was needed.
		}
		encodePart := func() (part []byte) {
			for ; part == nil && len(encoders) > 0; encoders[0], encoders = nil, encoders[1:] {
				part = encoders[0]()
			}
			stateBytes += len(part)
			return part
		}
		err = saveCheckpoint(l.config, encodePart, position)
		for l.needsReserve = errors.Is(err, syscall.ENOSPC); len(encoders) > 0; {
			encodePart()
		}
		defer l.extendReserve(stateBytes)
		if err != nil {
			unused = nil
		} else if l.config.hasMirrors() {
			err = removeMirrors(l.config.FS, func(segment uint32) bool { return segment < position.Segment })
		}
		for _, segment := range unused {
			err = errors.Join(err, l.config.FS.Remove(formatSegmentName(segment)))
		}
	}, func() {
		for _, segment := range unused {
			delete(l.segmentSizes, segment)
		}
		l.isCheckpointing, l.checkpointBytes = false, stateBytes
		done(err)
	})
}
