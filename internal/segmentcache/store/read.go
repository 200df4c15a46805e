package store

import (
	"cmp"
	"slices"
	"time"
)

// This file reads segments from files, in chunks that are cached until they have been sent.

const (
	// maxChunkCount lets each customer of a site have a chunk.
	maxChunkCount = 128
	chunkLifetime = 2 * time.Second
)

type chunk struct {
	file   *file
	offset uint32
	// records is empty while the read is in progress.
	records []record
	usedAt  time.Duration
}

// findRecord returns the index of the record at offset, or -1. A read in progress has the one at its own offset.
func (c *chunk) findRecord(offset uint32) int {
	index, exists := slices.BinarySearchFunc(c.records, offset, func(read record, offset uint32) int { return cmp.Compare(read.offset, offset) })
	if exists || offset == c.offset {
		return index
	}
	return -1
}

// peekSegment returns the first record of source that ends beyond position.
func (d *disk) peekSegment(stream *Stream, source extent, position uint64) (found Segment, isReady bool) {
	offset, endOffset, now := source.offset, source.offset+source.length, d.config.Loop.Now()
	if stream.readFile == source.file && stream.readOffset >= offset && stream.readOffset < endOffset && stream.readPosition <= position {
		offset = stream.readOffset
	}
	source.file.readAt = now
	for offset < endOffset {
		stream.readFile, stream.readOffset, stream.readPosition = source.file, offset, position
		index := slices.IndexFunc(d.chunks, func(cached *chunk) bool { return cached.file == source.file && cached.findRecord(offset) >= 0 })
		if index < 0 {
			d.startRead(stream, source, offset)
			return found, false
		}
		cached := d.chunks[index]
		if cached.usedAt = now; len(cached.records) == 0 {
			return found, false
		}
		for _, read := range cached.records[cached.findRecord(offset):] {
			if read.label.End > position && read.offset < endOffset {
				stream.readOffset = read.offset
				return Segment{read.sealed, read.label.End, &source.file.header.Carrier}, true
			}
			offset = read.getNextOffset()
		}
		d.chunks = slices.Delete(d.chunks, index, index+1)
	}
	// The records are valid, but not those that the index names.
	d.config.Loop.Post(func() { d.finishFailedRead(stream, source, errDamagedRecord) })
	return found, false
}

func (d *disk) startRead(stream *Stream, source extent, offset uint32) {
	if len(d.chunks) >= maxChunkCount {
		oldest := slices.MinFunc(d.chunks, func(a, b *chunk) int { return cmp.Compare(a.usedAt, b.usedAt) })
		d.chunks = slices.DeleteFunc(d.chunks, func(cached *chunk) bool { return cached == oldest })
	}
	started, endOffset := &chunk{file: source.file, offset: offset, usedAt: d.config.Loop.Now()}, source.file.endOffset
	d.chunks = append(d.chunks, started)
	var records []record
	var err error
	d.config.Loop.RunInBackground(func() {
		reader, _, openErr := d.fs.OpenReader(formatFileName(source.file.number))
		if err = openErr; err == nil {
			defer reader.Close()
			if records, err = readChunk(reader, offset, endOffset); err != nil { // The failure may lie beyond this run.
				records, err = readChunk(reader, offset, min(source.offset+source.length, offset+recordHeaderBytes+MaxSegmentBytes))
			}
		}
	}, func() {
		if started.records, started.usedAt = records, d.config.Loop.Now(); err == nil {
			d.OnRead()
			return
		}
		d.chunks = slices.DeleteFunc(d.chunks, func(cached *chunk) bool { return cached == started })
		d.finishFailedRead(stream, source, err)
	})
}

// finishFailedRead drops the run of source, because the records after a damaged one cannot be found.
func (d *disk) finishFailedRead(stream *Stream, source extent, err error) {
	droppedBytes := d.dropExtents(stream, func(held *extent) bool { return held.file == source.file && held.offset == source.offset })
	if d.Counters.DamagedBytes += droppedBytes; droppedBytes > 0 {
		d.config.Logger.Warn("segments are unreadable; the spacecraft will send them again", "file", formatFileName(source.file.number), "byte_count", droppedBytes, "error", err)
	}
	d.OnRead()
}

func (d *disk) dropIdleChunks() {
	now := d.config.Loop.Now()
	d.chunks = slices.DeleteFunc(d.chunks, func(cached *chunk) bool { return len(cached.records) > 0 && now-cached.usedAt > chunkLifetime })
}
