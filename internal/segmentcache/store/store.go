// Package store keeps sealed downlink segments by range: in memory, or on a bounded disk behind a write buffer.
//
// It is a cache. Whatever it cannot read, keep or verify is dropped, and the spacecraft sends that again.
// A new segment replaces the positions that it covers, so each position is held once, and a damaged copy is repaired.
//
// A Store is used on its loop, and does disk I/O in the background.
package store

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Config describes a Store.
type Config struct {
	Loop loop.Loop
	// FS is nil for a store in memory, whose user bounds it with DropRange.
	FS vfs.FS
	// LimitBytes bounds the files. With 0, only the free space of FS does.
	LimitBytes uint64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Counters are totals since the process started.
type Counters struct {
	// ReceivedBytes counts all segments, and WrittenBytes those that were not released while they were in the write buffer.
	ReceivedBytes, WrittenBytes uint64
	// EvictedBytes made room for another customer. ExpiredBytes outlived their streams, their key or the retention.
	EvictedBytes, ExpiredBytes uint64
	// DamagedBytes were unreadable, or failed their checksum.
	DamagedBytes     uint64
	FailedWriteCount uint64
}

// Carrier names the pass in which a segment arrived.
type Carrier struct {
	Station string
	Contact fleet.ContactID
}

// StreamKey identifies the segments of one stream of a spacecraft under one key.
type StreamKey struct {
	KeyID  uint32
	Number uint64
}

// Store holds segments.
type Store struct {
	Counters Counters
	// OnChange is called after the ranges of a stream have changed. A stream that IsEmpty is no longer in the store.
	OnChange func(*Stream)
	// OnRead is called when a read that PeekSegment has started is finished.
	OnRead func()

	config     Config
	spacecraft map[fleet.SpacecraftID]*Spacecraft
	// lastArrival numbers the segments, and the runs that were loaded.
	lastArrival uint64
	extentCount int
	memoryBytes int
	disk        *disk
}

// Spacecraft is the part of a store that came from one spacecraft. It is never empty.
type Spacecraft struct {
	Streams map[StreamKey]*Stream
	// HeldBytes counts positions.
	HeldBytes map[Origin]uint64
}

// Origin is one customer's part of a pass, under one key.
type Origin struct {
	KeyID    uint32
	Customer fleet.CustomerID
	Contact  fleet.ContactID
}

// Open loads the index of the files in config.FS, and deletes those that are unusable.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Store{config: config, spacecraft: map[fleet.SpacecraftID]*Spacecraft{}, OnChange: func(*Stream) {}, OnRead: func() {}}
	if config.FS == nil {
		return s, nil
	}
	return s, s.openDisk()
}

// GetSpacecraft returns nil unless the store has segments of the spacecraft.
func (s *Store) GetSpacecraft(id fleet.SpacecraftID) *Spacecraft { return s.spacecraft[id] }

// ListSpacecraft returns the sorted IDs of those of which the store has segments.
func (s *Store) ListSpacecraft() []fleet.SpacecraftID { return slices.Sorted(maps.Keys(s.spacecraft)) }

// GetStream returns nil unless the store has segments of the stream.
func (s *Store) GetStream(id fleet.SpacecraftID, key StreamKey) *Stream {
	if held := s.spacecraft[id]; held != nil {
		return held.Streams[key]
	}
	return nil
}

// ListStreams returns the streams of a spacecraft, by key and number.
func (s *Store) ListStreams(id fleet.SpacecraftID) []*Stream {
	if s.spacecraft[id] == nil {
		return nil
	}
	return slices.SortedFunc(maps.Values(s.spacecraft[id].Streams), func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(a.Key.KeyID, b.Key.KeyID), cmp.Compare(a.Key.Number, b.Key.Number))
	})
}

// CountMemoryBytes returns the size of the segments that are not on disk.
func (s *Store) CountMemoryBytes() int { return s.memoryBytes }

// AddSegment keeps sealed, which starts with label. now is cluster time, from which the retention counts.
func (s *Store) AddSegment(now fleet.Time, id fleet.SpacecraftID, carrier *Carrier, label *segment.Label, sealed []byte) {
	s.Counters.ReceivedBytes += uint64(len(sealed))
	s.lastArrival++
	stream := s.ensureStream(id, StreamKey{label.KeyID, label.Stream}, label.Customer)
	stream.Priority, stream.IsAwaited = label.Priority, label.IsAwaited
	added := extent{start: label.Start, end: label.End, arrival: s.lastArrival, buffered: &bufferedSegment{sealed, carrier}}
	if s.replaceRange(stream, added); s.disk != nil {
		s.disk.queueSegment(now, stream, added, label.Expiry)
	}
}

func (s *Store) ensureStream(id fleet.SpacecraftID, key StreamKey, customer fleet.CustomerID) *Stream {
	if s.spacecraft[id] == nil {
		s.spacecraft[id] = &Spacecraft{Streams: map[StreamKey]*Stream{}, HeldBytes: map[Origin]uint64{}}
	}
	streams := s.spacecraft[id].Streams
	if streams[key] == nil {
		streams[key] = &Stream{Spacecraft: id, Key: key, Customer: customer}
	}
	return streams[key]
}

// DropRange deletes the positions from start up to end, and returns how many the store had.
func (s *Store) DropRange(stream *Stream, start, end uint64) (droppedBytes uint64) {
	if heldBytes := stream.heldBytes; start < end && !stream.IsEmpty() {
		s.replaceRange(stream, extent{start: start, end: end})
		return heldBytes - stream.heldBytes
	}
	return 0
}

// Segment is a sealed segment, which the caller must not modify.
type Segment struct {
	Sealed []byte
	// End is that of its label.
	End     uint64
	Carrier *Carrier
}

// PeekSegment returns the segment that has the first held position from position on, which must exist.
// If that is not in memory, it starts to read it, and isReady is false.
func (s *Store) PeekSegment(stream *Stream, position uint64) (found Segment, isReady bool) {
	next := &stream.extents[stream.findExtent(position)]
	if next.buffered != nil {
		label, _, _ := segment.ParseLabel(next.buffered.sealed) // The caller of AddSegment has parsed it.
		return Segment{next.buffered.sealed, label.End, next.buffered.carrier}, true
	}
	return s.disk.peekSegment(stream, *next, max(position, next.start))
}

// Retention is how long a disk keeps a segment that no gateway releases.
const Retention = 48 * time.Hour
