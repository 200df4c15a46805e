package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"

	"passvpn/internal/vfs"
)

// The checkpoint file is its checksum, the magic and version, the position from which to replay, and the state.
const (
	checkpointName        = "checkpoint"
	checkpointMagic       = "PVC\x01"
	checkpointHeaderBytes = 16
)

func loadCheckpoint(directory vfs.FS) ([]byte, Position, error) {
	data, err := vfs.AtomicFile{FS: directory, Name: checkpointName}.Load()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, Position{Segment: 1}, nil
	case err != nil:
		return nil, Position{}, err
	case len(data) < checkpointHeaderBytes || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli):
		return nil, Position{}, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, checkpointName)
	case string(data[4:8]) != checkpointMagic:
		return nil, Position{}, fmt.Errorf("%s has format %q, expected %q", checkpointName, data[4:8], checkpointMagic)
	}
	return data[checkpointHeaderBytes:], Position{binary.LittleEndian.Uint32(data[8:]), binary.LittleEndian.Uint32(data[12:])}, nil
}

func saveCheckpoint(directory vfs.FS, state []byte, position Position) error {
	data := append(make([]byte, 4, checkpointHeaderBytes+len(state)), checkpointMagic...)
	data = append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, position.Segment), position.Offset), state...)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], castagnoli))
	return vfs.AtomicFile{FS: directory, Name: checkpointName}.Save(data)
}

// WriteCheckpoint saves the state that results from every record whose callback
// has run, then deletes the earlier segments that are not in use. encodeState runs
// in the background. Only one checkpoint may be in progress.
func (l *Log) WriteCheckpoint(encodeState func() []byte, isInUse func(segment uint32) bool, done func(error)) {
	position, unused := l.end, slices.DeleteFunc(slices.Sorted(maps.Keys(l.GetSegmentSizes())), isInUse)
	var err error
	l.config.Loop.RunInBackground(func() {
		if err = saveCheckpoint(l.config.FS, encodeState(), position); err != nil {
			unused = nil
		}
		for _, segment := range unused {
			err = errors.Join(err, l.config.FS.Remove(formatSegmentName(segment)))
		}
	}, func() {
		for _, segment := range unused {
			delete(l.segmentSizes, segment)
		}
		done(err)
	})
}
