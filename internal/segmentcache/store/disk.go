package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file keeps the set of files within its limits.

const (
	// Space is freed in whole files, which have about 1/fileCountPerLimit of the limit.
	fileCountPerLimit          = 64
	minFileBytes, maxFileBytes = 64 << 10, 256 << 20
	// The largest customers are refused within 1/headroomDivisor of the limit, so that the segments on their way still fit.
	headroomDivisor  = 32
	maxHeadroomBytes = 1 << 30
	// maxReserveBytes is the memory for Space.HasReserve.
	maxReserveBytes = 32 << 20
	// reservedBytes of the disk stay free for the node's other files.
	reservedBytes = 64 << 20
	// maxExtentCount bounds the index to about 1 GB, even if each extent is a stream.
	maxExtentCount = 2 << 20
)

// disk is the part of a Store that is in files.
type disk struct {
	*Store
	fs    vfs.FS
	files map[uint64]*file
	// usedBytes is the size of the files, and customerBytes that of each customer's.
	usedBytes     uint64
	customerBytes map[fleet.CustomerID]uint64
	// capacityBytes is what the files could take when the free space was last measured.
	capacityBytes  uint64
	isFull         bool
	lastFileNumber uint64
	writer         writer
	chunks         []*chunk
}

// file holds segments of one spacecraft, pass, customer and priority. Those are mostly released in the order of their arrival.
type file struct {
	number uint64
	header fileHeader
	// The segments end at endOffset.
	sizeBytes, endOffset uint32
	expiry               fleet.Time
	// references counts the extents of each stream that are in the file.
	references map[*Stream]int
	isOpen     bool
	// readAt is when a segment was last read from it.
	readAt time.Duration
}

func (s *Store) openDisk() error {
	d := &disk{Store: s, fs: s.config.FS, files: map[uint64]*file{}, customerBytes: map[fleet.CustomerID]uint64{}}
	s.disk, d.writer.timer = d, s.config.Loop.NewTimer(d.startWrites)
	names, err := d.fs.ListFiles()
	if err != nil {
		return err
	}
	for _, name := range names {
		number, isValid := parseFileName(name)
		if !isValid {
			continue
		}
		d.lastFileNumber = max(d.lastFileNumber, number)
		if err := d.loadFile(number); err != nil {
			s.config.Logger.Warn("deleting an unusable segment file", "file", name, "error", err)
			d.deleteFile(name)
		}
	}
	freeBytes, err := d.fs.GetFreeBytes()
	d.updateCapacity(freeBytes)
	loop.StartTicker(s.config.Loop, time.Second, d.runMaintenance)
	return err
}

// loadFile adds a file to the index, and completes it if its writer has crashed.
func (d *disk) loadFile(number uint64) error {
	reader, sizeBytes, err := d.fs.OpenReader(formatFileName(number))
	if err != nil {
		return err
	}
	defer reader.Close()
	if sizeBytes > math.MaxInt32 {
		return fmt.Errorf("its size is %d bytes, expected at most %d", sizeBytes, math.MaxInt32)
	}
	loaded := &file{number: number, sizeBytes: uint32(sizeBytes), references: map[*Stream]int{}}
	var firstOffset uint32
	if loaded.header, firstOffset, err = readHeader(reader, loaded.sizeBytes); err != nil {
		return err
	}
	var index fileIndex
	if index, loaded.endOffset, err = readIndex(reader, loaded.sizeBytes); err != nil {
		index, loaded.endOffset = scanSegments(reader, firstOffset, loaded.sizeBytes)
		// After a failure, the next start scans it again.
		loaded.sizeBytes, _ = appendToFile(d.fs, &writeJob{file: loaded, offset: loaded.endOffset, index: &index})
	}
	if len(index.Runs) == 0 {
		return errors.New("it has no valid segment")
	}
	loaded.expiry, d.files[number] = index.Expiry, loaded
	d.countFileBytes(loaded, 0, loaded.sizeBytes)
	for _, listed := range index.Runs {
		stream := d.ensureStream(loaded.header.Spacecraft, StreamKey{listed.KeyID, listed.Stream}, loaded.header.Customer)
		stream.Priority, stream.IsAwaited = loaded.header.Priority, listed.IsAwaited
		d.lastArrival++
		d.replaceRange(stream, extent{start: listed.Start, end: listed.End, arrival: d.lastArrival, file: loaded, offset: listed.Offset, length: listed.Length})
	}
	return nil
}

func (d *disk) countFileBytes(counted *file, previousBytes, sizeBytes uint32) {
	change := uint64(sizeBytes) - uint64(previousBytes)
	d.usedBytes += change
	if d.customerBytes[counted.header.Customer] += change; d.customerBytes[counted.header.Customer] == 0 {
		delete(d.customerBytes, counted.header.Customer)
	}
}

func (d *disk) countReference(target *file, stream *Stream, sign int) {
	if target.references[stream] += sign; target.references[stream] == 0 {
		delete(target.references, stream)
		d.removeIfUnused(target)
	}
}

func (d *disk) removeIfUnused(target *file) {
	if len(target.references) == 0 && !target.isOpen && d.files[target.number] == target {
		delete(d.files, target.number)
		d.countFileBytes(target, target.sizeBytes, 0)
		d.deleteFile(formatFileName(target.number))
	}
}

// deleteFile ignores a failure: the free space then limits the store, and the next start loads the file again.
func (d *disk) deleteFile(name string) {
	d.config.Loop.RunInBackground(func() { _ = d.fs.Remove(name) }, func() {})
}

// dropFile deletes the extents that are in a file, and returns how many positions they had.
func (d *disk) dropFile(target *file) (droppedBytes uint64) {
	streams := slices.SortedFunc(maps.Keys(target.references), func(a, b *Stream) int { return cmp.Compare(a.extents[0].arrival, b.extents[0].arrival) })
	for _, stream := range streams {
		droppedBytes += d.dropExtents(stream, func(held *extent) bool { return held.file == target })
	}
	return droppedBytes
}

func (d *disk) runMaintenance() {
	d.dropIdleChunks()
	var freeBytes uint64
	var err error
	usedBytes := d.usedBytes
	d.config.Loop.RunInBackground(func() { freeBytes, err = d.fs.GetFreeBytes() }, func() {
		if err == nil {
			d.updateCapacity(freeBytes - min(freeBytes, d.usedBytes-min(usedBytes, d.usedBytes)))
		}
	})
}

func (d *disk) updateCapacity(freeBytes uint64) {
	d.capacityBytes = max(d.usedBytes+freeBytes, reservedBytes) - reservedBytes
}

func (d *disk) getLimitBytes() uint64 {
	return min(cmp.Or(d.config.LimitBytes, d.capacityBytes), d.capacityBytes)
}

func (d *disk) getFileBytes() uint32 {
	return uint32(min(max(d.getLimitBytes()/fileCountPerLimit, minFileBytes), maxFileBytes))
}

func (d *disk) getHeadroomBytes() uint64 {
	return min(d.getLimitBytes()/headroomDivisor, maxHeadroomBytes)
}

func (d *disk) findLargestCustomer() (largest fleet.CustomerID) {
	for _, customer := range slices.Sorted(maps.Keys(d.customerBytes)) {
		if d.customerBytes[customer] > d.customerBytes[largest] {
			largest = customer
		}
	}
	return largest
}

// makeRoom evicts files of larger customers until customer can add byteCount bytes, and reports whether it can.
// It takes the newest, which would be handed over last, and none that is being handed over.
func (d *disk) makeRoom(customer fleet.CustomerID, byteCount uint64) bool {
	for d.usedBytes+byteCount > d.getLimitBytes() {
		largest, now := d.findLargestCustomer(), d.config.Loop.Now()
		var victim *file
		for _, candidate := range d.files {
			isRequested := candidate.readAt != 0 && now-candidate.readAt < chunkLifetime
			if candidate.header.Customer == largest && !candidate.isOpen && !isRequested && (victim == nil || candidate.number > victim.number) {
				victim = candidate
			}
		}
		if victim == nil || d.customerBytes[largest] <= d.customerBytes[customer]+byteCount {
			return false
		}
		d.Counters.EvictedBytes += d.dropFile(victim)
	}
	return true
}

// Space says what a store on disk can take.
type Space struct {
	UsedBytes, LimitBytes uint64
	// BufferBytes is what can be added before the disk has caught up.
	BufferBytes int
	// ExcessBytes must be freed to keep the disk from becoming nearly full.
	ExcessBytes uint64
	// HasReserve says that even a full disk leaves memory for some segments, in which they wait for a gateway or for space.
	HasReserve bool
	// IsRefusingAll says that the disk fails, or is too small, or that the index is at its limit.
	IsRefusingAll bool
	// RefusedCustomers is empty unless the disk is nearly full. Other customers evict their files.
	RefusedCustomers []fleet.CustomerID
}

// GetSpace returns the state of a store on disk.
func (s *Store) GetSpace() Space {
	d := s.disk
	limitBytes, headroomBytes := d.getLimitBytes(), d.getHeadroomBytes()
	space := Space{UsedBytes: d.usedBytes, LimitBytes: limitBytes, BufferBytes: max(maxBufferBytes-s.memoryBytes, 0)}
	space.IsRefusingAll = limitBytes < 2*minFileBytes || s.extentCount >= maxExtentCount || d.writer.hasFailed
	// The second threshold keeps a disk that drains slowly from changing its state with each file.
	neededBytes := d.usedBytes + uint64(s.memoryBytes) + headroomBytes
	space.ExcessBytes, space.HasReserve = max(neededBytes+3*headroomBytes, limitBytes)-limitBytes, !space.IsRefusingAll && s.memoryBytes < maxReserveBytes
	if d.isFull = neededBytes > limitBytes || d.isFull && neededBytes+headroomBytes > limitBytes; !d.isFull {
		return space
	}
	customerBytes := maps.Clone(d.customerBytes)
	for _, active := range d.writer.tracks {
		customerBytes[active.header.Customer] += uint64(active.queuedBytes)
	}
	var largestBytes uint64
	for _, byteCount := range customerBytes {
		largestBytes = max(largestBytes, byteCount)
	}
	for _, customer := range slices.Sorted(maps.Keys(customerBytes)) {
		if customerBytes[customer]+2*uint64(d.getFileBytes()) >= largestBytes {
			space.RefusedCustomers = append(space.RefusedCustomers, customer)
		}
	}
	return space
}

// IsOverloaded reports whether segments must be dropped, because far more were added than Space has allowed.
func (s *Store) IsOverloaded() bool {
	return s.memoryBytes >= 2*maxBufferBytes || s.extentCount >= 2*maxExtentCount
}

// DropExpired deletes the files whose segments have all expired, and those that are older than Retention.
func (s *Store) DropExpired(now fleet.Time) {
	var expired []*file
	for _, held := range s.disk.files {
		if !held.isOpen && (now > held.expiry || now.Sub(held.header.CreatedAt) > Retention) {
			expired = append(expired, held)
		}
	}
	slices.SortFunc(expired, func(a, b *file) int { return cmp.Compare(a.number, b.number) })
	for _, held := range expired {
		s.Counters.ExpiredBytes += s.disk.dropFile(held)
	}
}
