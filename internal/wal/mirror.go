package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// A record cannot be replayed without the metadata of all earlier ones. So a log that no peer can repair keeps
// a mirror of each segment after the checkpoint, without the bodies, and damage to one file loses only the bodies in it.
// An entry of a mirror is a record's offset, header and metadata. It is written after the record is durable, so it is never that of a torn write.

const (
	mirrorNameFormat  = "%010d.mirror"
	mirrorOffsetBytes = 4
)

func formatMirrorName(segment uint32) string { return fmt.Sprintf(mirrorNameFormat, segment) }

func (c *Config) hasMirrors() bool { return c.IsOnlyCopy }

func (r Record) getPosition() Position {
	return Position{r.Body.Segment, r.Body.Offset - uint32(headerBytes+len(r.Metadata))}
}

func appendMirrorEntry(buffer []byte, mirrored Record) []byte {
	position := mirrored.getPosition()
	head := header{metadataBytes: uint32(len(mirrored.Metadata)), bodyBytes: mirrored.Body.Length, bodyChecksum: mirrored.Body.Checksum}
	return append(append(binary.LittleEndian.AppendUint32(buffer, position.Offset), head.encode(position, mirrored.Metadata)...), mirrored.Metadata...)
}

// mirror is the valid part of a mirror file.
type mirror struct {
	exists    bool
	sizeBytes int
	byOffset  map[uint32]Record
	// endOffset follows the last record in the segment.
	endOffset uint32
	// isDamaged says that the file has bytes of no valid entry.
	isDamaged bool
}

func (l *Log) loadMirror(segment uint32) (loaded mirror, err error) {
	if !l.config.hasMirrors() {
		return loaded, nil
	}
	data, _, err := loadReadableBlocks(l.config.FS, formatMirrorName(segment))
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	}
	loaded = mirror{exists: true, sizeBytes: len(data), byOffset: map[uint32]Record{}}
	validBytes := 0
	for len(data) >= mirrorOffsetBytes+headerBytes {
		position, encoded := Position{segment, binary.LittleEndian.Uint32(data)}, data[mirrorOffsetBytes:]
		if data = data[1:]; !bytes.HasPrefix(encoded, []byte(recordMagic)) {
			continue
		}
		if head, metadata, isValid := decodeHeader(encoded, position, recordVersion); isValid {
			body := head.locateBody(position)
			loaded.byOffset[position.Offset], loaded.endOffset = Record{metadata, body}, body.Offset+body.Length
			data = encoded[headerBytes+len(metadata):]
			validBytes += mirrorOffsetBytes + headerBytes + len(metadata)
		}
	}
	loaded.isDamaged = validBytes < loaded.sizeBytes
	return loaded, err
}

// saveMirrors makes the mirrors from firstSegment on end with the replayed records.
func (l *Log) saveMirrors(firstSegment uint32, records []Record) error {
	if !l.config.hasMirrors() {
		return nil
	}
	expected := map[uint32][]byte{}
	for _, replayed := range records {
		expected[replayed.Body.Segment] = appendMirrorEntry(expected[replayed.Body.Segment], replayed)
	}
	for segment := min(firstSegment, l.end.Segment); segment <= l.end.Segment; segment++ {
		file := vfs.AtomicFile{FS: l.config.FS, Name: formatMirrorName(segment)}
		data, err := file.Load()
		if err != nil || !bytes.HasSuffix(data, expected[segment]) || len(expected[segment]) == 0 && len(data) > 0 {
			data, err = expected[segment], file.Save(expected[segment])
		}
		if l.mirror.segment, l.mirror.sizeBytes = segment, int64(len(data)); errors.Is(err, syscall.ENOSPC) {
			l.mirror.sizeBytes, err = l.reuseMirror(segment)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reuseMirror returns the offset at which to continue a mirror that cannot be rewritten, and may have the only copy of a record.
// That is the next block, because the last may be unreadable. A mirror with records that were rolled back is removed.
func (l *Log) reuseMirror(segment uint32) (sizeBytes int64, err error) {
	existing, err := l.loadMirror(segment)
	if err == nil && segment == l.end.Segment && existing.endOffset > l.end.Offset {
		return 0, errors.Join(l.config.FS.Remove(formatMirrorName(segment)), l.config.FS.SyncDirectory())
	}
	return int64((existing.sizeBytes + blockBytes - 1) / blockBytes * blockBytes), err
}

func removeMirrors(directory vfs.FS, isSelected func(segment uint32) bool) error {
	segments, err := listNumberedFiles(directory, mirrorNameFormat)
	for _, segment := range segments {
		if isSelected(segment) {
			err = errors.Join(err, directory.Remove(formatMirrorName(segment)))
		}
	}
	return err
}

// mirrorWriter belongs to the one background write in progress.
type mirrorWriter struct {
	// file is nil before the first write, and after a failure.
	file      vfs.Writer
	segment   uint32
	sizeBytes int64
}

// writeBatch follows the segment's write of batch.
func (w *mirrorWriter) writeBatch(directory vfs.FS, batch []*record) (err error) {
	if segment := batch[0].location.Segment; segment != w.segment {
		w.closeFile()
		w.segment, w.sizeBytes = segment, 0
	}
	if w.file == nil {
		if w.file, err = directory.OpenWriter(formatMirrorName(w.segment), w.sizeBytes); err != nil {
			return err
		}
		err = directory.SyncDirectory()
	}
	var encoded []byte
	for _, written := range batch {
		encoded = appendMirrorEntry(encoded, Record{written.metadata, written.location})
	}
	if err == nil {
		_, err = w.file.Write(encoded)
	}
	if err == nil {
		err = w.file.Sync()
	}
	if err != nil {
		w.closeFile()
		return err
	}
	w.sizeBytes += int64(len(encoded))
	return nil
}

func (w *mirrorWriter) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // everything in it that matters has been synced
		w.file = nil
	}
}
