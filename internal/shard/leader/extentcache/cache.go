// Package extentcache reads a queue's outbound bytes from the log, ahead of its link.
package extentcache

import (
	"slices"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const (
	minReadAheadBytes   = 32 << 10
	MaxReadAheadBytes   = 4 << 20
	maxReadAheadExtents = 256
	// Released bytes are read only while the cache has less than this. A fast link releases hundreds of megabytes ahead.
	MaxPrefetchBytes = 48 << 20
	SweepInterval    = 2 * time.Second
)

// Cache holds the outbound bytes that the link is about to transmit.
type Cache struct {
	*leader.Context
	mayTransmit func(*custody.Stream) bool

	streams map[uint64]*streamCache
	sweeps  *loop.WorkQueue[uint64]
	// byteCount is that of all ranges. prefetches wait for it to fall, in the order of their release.
	byteCount  uint64
	prefetches []prefetch
}

type prefetch struct{ number, start, end uint64 }

type streamCache struct {
	// ranges are sorted, and do not overlap.
	ranges  []*cachedRange
	wasUsed bool
	// readEnd follows the bytes that ReadStream returned last.
	readEnd uint64
	// IsUnreadable says that a read has failed since ReadStream last returned bytes.
	isUnreadable bool
}

// cachedRange is part of one extent, or a run of small ones.
type cachedRange struct {
	start, end uint64
	data       []byte // nil while loading
	// hasReadAhead says that the ranges after it were requested.
	hasReadAhead bool
}

// New returns no bytes of a stream while mayTransmit is false for it.
func New(context *leader.Context, mayTransmit func(*custody.Stream) bool) *Cache {
	e := &Cache{Context: context, mayTransmit: mayTransmit, streams: map[uint64]*streamCache{}}
	e.sweeps = loop.NewWorkQueue(e.Loop, SweepInterval, e.sweepStream)
	return e
}

// findRange returns the index of the range that holds offset, or else of the first one after it.
func (c *streamCache) findRange(offset uint64) (index int, isFound bool) {
	index = sort.Search(len(c.ranges), func(index int) bool { return c.ranges[index].end > offset })
	return index, index < len(c.ranges) && c.ranges[index].start <= offset
}

func (e *Cache) removeRanges(cache *streamCache, isRemoved func(*cachedRange) bool) {
	cache.ranges = slices.DeleteFunc(cache.ranges, func(cached *cachedRange) bool {
		if !isRemoved(cached) {
			return false
		}
		e.byteCount -= cached.end - cached.start
		return true
	})
}

func (e *Cache) removeRange(cache *streamCache, removed *cachedRange) {
	e.removeRanges(cache, func(cached *cachedRange) bool { return cached == removed })
}

// PrefetchRange reads a stream's bytes from start to end once the cache has room.
func (e *Cache) PrefetchRange(number, start, end uint64) {
	e.prefetches = append(e.prefetches, prefetch{number, start, end})
	e.resumePrefetches()
}

func (e *Cache) resumePrefetches() {
	for ; len(e.prefetches) > 0 && e.byteCount < MaxPrefetchBytes; e.prefetches = e.prefetches[1:] {
		next := e.prefetches[0]
		if cache := e.streams[next.number]; cache != nil {
			next.start = max(next.start, cache.readEnd)
		}
		if stream := e.Queue.GetStream(next.number); stream != nil {
			e.loadRanges(stream, max(next.start, stream.Out.Start), next.end)
		}
	}
}

// ReadStream implements link.Store.
func (e *Cache) ReadStream(number, offset uint64, maxBytes int) []byte {
	stream := e.Queue.GetStream(number)
	if stream == nil || offset < stream.Out.Start || offset >= stream.Out.Saved || !e.mayTransmit(stream) {
		return nil
	}
	cache := e.loadRanges(stream, offset, offset+1)
	index, _ := cache.findRange(offset)
	current := cache.ranges[index]
	if !current.hasReadAhead {
		current.hasReadAhead = true
		// Other ranges behind it stay, since another spool may be waiting for them.
		e.removeRanges(cache, func(cached *cachedRange) bool { return cached.end <= min(stream.Out.Durable, offset) })
		e.loadRanges(stream, current.end, max(stream.Out.SendLimit, current.end+minReadAheadBytes))
	}
	if current.data == nil {
		return nil
	}
	cache.isUnreadable = false
	data := current.data[offset-current.start:]
	if cache.readEnd = offset + uint64(min(len(data), maxBytes)); len(data) <= maxBytes {
		e.removeRange(cache, current)
		e.resumePrefetches()
	}
	return slices.Clip(data[:min(len(data), maxBytes)])
}

// loadRanges starts to read the bytes from start to end.
func (e *Cache) loadRanges(stream *custody.Stream, start, end uint64) *streamCache {
	number := stream.ID.Number
	cache := e.streams[number]
	if cache == nil {
		cache = &streamCache{}
		e.streams[number] = cache
		e.sweeps.Add(number)
	}
	cache.wasUsed = true
	for offset, count := start, 0; offset < min(end, start+MaxReadAheadBytes) && count < maxReadAheadExtents; {
		index, isFound := cache.findRange(offset)
		if isFound {
			offset, count = cache.ranges[index].end, count+1
			continue
		}
		extents := leader.SelectRead(stream.Out.FindExtents(offset), offset)
		if extents == nil {
			break
		}
		cached := &cachedRange{start: offset, end: extents[len(extents)-1].End}
		if index < len(cache.ranges) {
			cached.end = min(cached.end, cache.ranges[index].start)
		}
		cache.ranges, offset, count = slices.Insert(cache.ranges, index, cached), cached.end, count+len(extents)
		e.byteCount += cached.end - cached.start
		e.readRange(number, cache, cached, extents)
	}
	return cache
}

func (e *Cache) readRange(number uint64, cache *streamCache, cached *cachedRange, extents []custody.Extent) {
	e.Shard.ReadExtents(e.BuildID(number), extents, cached.start, func(data []byte) {
		if data != nil {
			cached.data = data[:cached.end-cached.start]
			e.Changes.NotifyLink(number)
			return
		}
		e.HostLoop.NewTimer(func() {
			e.removeRange(cache, cached)
			cache.isUnreadable = true
			e.Changes.NotifyLink(number)
		}).Reset(leader.ReadRetryDelay)
	})
}

// CountCached returns the number of streams that have a cache, and the bytes of all ranges.
func (e *Cache) CountCached() (streamCount int, byteCount uint64) {
	return len(e.streams), e.byteCount
}

// IsUnreadable reports whether a read has failed since ReadStream last returned bytes of the stream.
func (e *Cache) IsUnreadable(number uint64) bool {
	cache := e.streams[number]
	return cache != nil && cache.isUnreadable
}

func (e *Cache) sweepStream(number uint64) {
	if cache := e.streams[number]; cache.wasUsed {
		cache.wasUsed = false
		e.sweeps.Add(number)
	} else {
		delete(e.streams, number)
		e.removeRanges(cache, func(*cachedRange) bool { return true })
		e.resumePrefetches()
	}
}
