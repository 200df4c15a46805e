package wal

import (
	"errors"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file makes an unreadable sector (EIO) equivalent to one with wrong bytes.

// blockBytes is the unit in which a file system reads, and rewrites for an append.
const blockBytes = 4 << 10

// loadReadableBlocks returns a file with zeros for its unreadable blocks. unreadableEnd is the end of the last of those, or 0.
func loadReadableBlocks(directory vfs.FS, name string) (data []byte, unreadableEnd int, err error) {
	if data, err = (vfs.AtomicFile{FS: directory, Name: name}).Load(); !errors.Is(err, syscall.EIO) {
		return data, 0, err
	}
	reader, size, err := directory.OpenReader(name)
	if err != nil {
		return nil, 0, err
	}
	defer reader.Close()
	data = make([]byte, size)
	for offset := 0; offset < len(data); offset += blockBytes {
		block := data[offset:min(offset+blockBytes, len(data))]
		if _, err := reader.ReadAt(block, int64(offset)); errors.Is(err, syscall.EIO) {
			clear(block)
			unreadableEnd = offset + len(block)
		} else if err != nil {
			return nil, 0, err
		}
	}
	return data, unreadableEnd, nil
}

func (l *Log) endsInUnreadableBlock() bool {
	reader, _, err := l.config.FS.OpenReader(formatSegmentName(l.end.Segment))
	if err != nil {
		return false
	}
	defer reader.Close()
	partialBytes := l.end.Offset % blockBytes
	_, err = reader.ReadAt(make([]byte, partialBytes), int64(l.end.Offset-partialBytes))
	return errors.Is(err, syscall.EIO)
}

// leaveUnreadableBlock moves l.end out of a block to which an append would fail. Without a mirror, it drops the record
// whose body ends there. If the checkpoint ends there, replay starts at the next segment from now on.
func (l *Log) leaveUnreadableBlock(recovered *Recovered) error {
	if !l.endsInUnreadableBlock() {
		return nil
	}
	if count := len(recovered.Records); count > 0 && l.config.hasMirrors() {
		l.end = Position{Segment: l.end.Segment + 1}
		return nil
	} else if count > 0 {
		recovered.Records, l.end = recovered.Records[:count-1], recovered.Records[count-1].getPosition()
		return nil
	}
	l.end = Position{Segment: l.end.Segment + 1}
	state := recovered.State
	return saveCheckpoint(l.config, func() (part []byte) {
		part, state = state, nil
		return part
	}, l.end)
}

// readObserver records whether a read has failed with EIO.
type readObserver struct {
	vfs.FS
	hasIOError bool
}

type observedReader struct {
	vfs.Reader
	observer *readObserver
}

func (o *readObserver) OpenReader(name string) (vfs.Reader, int64, error) {
	reader, size, err := o.FS.OpenReader(name)
	if err != nil {
		o.hasIOError = o.hasIOError || errors.Is(err, syscall.EIO)
		return nil, 0, err
	}
	return observedReader{reader, o}, size, nil
}

func (r observedReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.Reader.ReadAt(data, offset)
	r.observer.hasIOError = r.observer.hasIOError || errors.Is(err, syscall.EIO)
	return count, err
}
