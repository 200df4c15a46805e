package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	testKeyID = 7
	startTime = fleet.Time(1_800_000_000 * time.Second)
)

var testCarrier = &Carrier{Station: "gs-1", Contact: "c1"}

type fixture struct {
	*Store
	t          testing.TB
	scheduler  *loop.Scheduler
	loop       *loop.Virtual
	fs         *vfs.Memory
	limitBytes uint64
	lastNumber uint64
}

func newFixture(t testing.TB, seed, limitBytes uint64) *fixture {
	f := &fixture{t: t, scheduler: loop.NewScheduler(seed), fs: vfs.NewMemory(), limitBytes: limitBytes}
	f.restartStore()
	return f
}

func (f *fixture) restartStore() {
	if f.loop != nil {
		f.loop.Kill()
	}
	f.loop = f.scheduler.NewLoop()
	f.loop.MaxBackgroundDelay = 5 * time.Millisecond
	var err error
	if f.Store, err = Open(Config{Loop: f.loop, FS: f.fs, LimitBytes: f.limitBytes, Logger: slog.New(slog.DiscardHandler)}); err != nil {
		f.t.Fatal(err)
	}
}

// buildSegment returns a segment whose content follows from its label.
func buildSegment(label *segment.Label) []byte {
	return append(label.AppendTo(nil), bytes.Repeat([]byte{byte(label.Number)}, int(label.End-label.Start))...)
}

// addSegment uses the stream's number as its customer.
func (f *fixture) addSegment(stream, start, end uint64, expiry fleet.Time) (number uint64) {
	f.lastNumber++
	label := &segment.Label{
		KeyID: testKeyID, Number: f.lastNumber, Range: segment.Range{Stream: stream, Start: start, End: end}, Customer: fleet.CustomerID(stream), Expiry: expiry,
	}
	f.AddSegment(startTime, 1, testCarrier, label, buildSegment(label))
	return label.Number
}

// addRange adds segments of 10,000 bytes, at 80 Mbit/s.
func (f *fixture) addRange(stream, start, end uint64) {
	for ; start < end; start += 10_000 {
		f.addSegment(stream, start, min(start+10_000, end), 0)
		f.scheduler.RunFor(time.Millisecond)
	}
}

func (f *fixture) finishWrites() { f.scheduler.RunFor(idleTimeout + time.Second) }

func (f *fixture) getStream(number uint64) *Stream {
	if stream := f.GetStream(1, StreamKey{testKeyID, number}); stream != nil {
		return stream
	}
	return &Stream{}
}

// readStream returns, for each position below end, the number of the segment that the store gives for it, or 0.
func (f *fixture) readStream(number, end uint64) []uint64 {
	numbers := make([]uint64, end)
	for position := uint64(0); ; {
		stream := f.getStream(number)
		var exists bool
		if position, _, exists = stream.FindPosition(position); !exists {
			return numbers
		}
		found, isReady := f.PeekSegment(stream, position)
		if !isReady {
			f.scheduler.RunFor(20 * time.Millisecond)
			continue
		}
		label, _, err := segment.ParseLabel(found.Sealed)
		if err != nil || !bytes.Equal(found.Sealed, buildSegment(&label)) || label.Stream != number || position < label.Start || position >= label.End || *found.Carrier != *testCarrier {
			f.t.Fatalf("position %d of stream %d gave the segment %+v (%v) of %v, expected an intact one that contains it", position, number, label, err, found.Carrier)
		}
		for limit := min(label.End, stream.extents[stream.findExtent(position)].end); position < limit; position++ {
			numbers[position] = label.Number
		}
	}
}

func (f *fixture) countDiskBytes() (byteCount uint64) {
	names, _ := f.fs.ListFiles()
	for _, name := range names {
		_, sizeBytes, _ := f.fs.OpenReader(name)
		byteCount += uint64(sizeBytes)
	}
	return byteCount
}

func (f *fixture) requireRanges(stream uint64, bounds ...uint64) {
	f.t.Helper()
	var actual []uint64
	for _, held := range f.getStream(stream).AppendRanges(nil, 0, segment.Finished) {
		actual = append(actual, held.Start, held.End)
	}
	if !slices.Equal(actual, bounds) {
		f.t.Fatalf("the ranges of stream %d have the bounds %v, expected %v", stream, actual, bounds)
	}
}

func (f *fixture) requireEmpty() {
	f.t.Helper()
	f.finishWrites()
	if len(f.spacecraft) > 0 || f.extentCount != 0 || f.memoryBytes != 0 || f.disk.usedBytes != 0 || len(f.disk.customerBytes)+len(f.disk.files)+len(f.disk.writer.tracks) > 0 || f.countDiskBytes() != 0 {
		f.t.Fatalf("the store has %d extents, %d bytes in memory, %d files and %d bytes on disk, expected none", f.extentCount, f.memoryBytes, len(f.disk.files), f.countDiskBytes())
	}
}

func TestStoreHoldsEachPositionOnceAndKeepsItThroughARestart(t *testing.T) {
	const streamCount, streamBytes = 3, 100_000
	for seed := range uint64(30) {
		f, random := newFixture(t, seed, 64<<20), rand.New(rand.NewPCG(seed, 0))
		var isHeld [streamCount + 1][streamBytes]bool
		var ends [streamCount + 1]uint64
		requireModel := func(mayHaveReleased bool) {
			for number := uint64(1); number <= streamCount; number++ {
				var heldBytes uint64
				for position, found := range f.readStream(number, streamBytes) {
					if expected := isHeld[number][position]; expected && found == 0 || !expected && found != 0 && !mayHaveReleased {
						t.Fatalf("seed %d: position %d of stream %d has segment %d, expected held to be %t", seed, position, number, found, expected)
					}
					heldBytes += min(found, 1)
				}
				if counted := f.getStream(number).CountHeldBytes(); counted != heldBytes {
					t.Fatalf("seed %d: stream %d counts %d positions, expected %d", seed, number, counted, heldBytes)
				}
			}
		}
		for range 300 {
			number := 1 + random.Uint64N(streamCount)
			start := []uint64{ends[number] % streamBytes, ends[number] % streamBytes, random.Uint64N(streamBytes)}[random.IntN(3)]
			end, isAdded := min(start+1+random.Uint64N(9000), streamBytes), random.IntN(8) > 0
			if isAdded {
				f.addSegment(number, start, end, 0)
				ends[number] = end
			} else {
				start *= random.Uint64N(2)
				f.DropRange(f.getStream(number), start, end)
			}
			for position := start; position < end; position++ {
				isHeld[number][position] = isAdded
			}
			if f.scheduler.RunFor(time.Duration(random.IntN(40)) * time.Millisecond); random.IntN(100) == 0 {
				requireModel(false)
			}
		}
		f.finishWrites()
		if requireModel(false); f.CountMemoryBytes() != 0 || f.disk.usedBytes != f.countDiskBytes() {
			t.Fatalf("seed %d: %d bytes are in memory and %d counted on disk, expected 0 and %d", seed, f.CountMemoryBytes(), f.disk.usedBytes, f.countDiskBytes())
		}
		f.restartStore()
		requireModel(true)
		for _, stream := range f.ListStreams(1) {
			f.DropRange(stream, 0, segment.Finished)
		}
		f.requireEmpty()
	}
}

func TestNewSegmentReplacesAnOldOne(t *testing.T) {
	f := newFixture(t, 1, 0)
	old := f.addSegment(1, 0, 30, 0)
	f.finishWrites()
	repeat := f.addSegment(1, 10, 20, 0)
	for _, step := range []func(){func() {}, f.finishWrites, f.restartStore} {
		step()
		if numbers := f.readStream(1, 30); numbers[9] != old || numbers[10] != repeat || numbers[19] != repeat || numbers[20] != old {
			t.Fatalf("the positions have the segments %v, expected %d from 10 to 20, and otherwise %d", numbers, repeat, old)
		}
	}
}

func TestSegmentThatIsReleasedInTimeIsNeverWritten(t *testing.T) {
	f := newFixture(t, 1, 0)
	for start := uint64(0); start < 1e6; start += 10_000 {
		f.addSegment(1, start, start+10_000, 0)
		f.scheduler.RunFor(50 * time.Millisecond)
		f.DropRange(f.getStream(1), 0, max(start, 50_000)-50_000)
	}
	f.DropRange(f.getStream(1), 0, segment.Finished)
	if f.requireEmpty(); f.Counters.WrittenBytes != 0 {
		t.Errorf("%d bytes were written, expected none", f.Counters.WrittenBytes)
	}
}

func TestIndexHasOneExtentForEachRun(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addRange(1, 0, 30e6)
	for _, step := range []func(){f.finishWrites, f.restartStore} {
		if step(); f.extentCount != 4 {
			t.Errorf("3,000 consecutive segments have %d extents, expected 4 of up to %d bytes", f.extentCount, maxRunBytes)
		}
	}
	if found, isReady := f.PeekSegment(f.getStream(1), 25e6); isReady {
		t.Errorf("segment %v was in memory after a restart", found.End)
	}
	f.DropRange(f.getStream(1), 0, 29e6)
	f.requireRanges(1, 29e6, 30e6)
	if numbers := f.readStream(1, 30e6); numbers[29e6] != 2901 {
		t.Errorf("the middle of a run gave segment %d, expected 2901", numbers[29e6])
	}
}

func TestDamagedDiskLosesOnlyPartOfTheSegments(t *testing.T) {
	const streamBytes = 400_000
	for seed := range uint64(60) {
		f, random := newFixture(t, seed, 8<<20), rand.New(rand.NewPCG(seed, 0))
		f.addRange(1, 0, streamBytes)
		f.scheduler.RunFor(time.Second) // The last file stays incomplete.
		names, _ := f.fs.ListFiles()
		name := names[random.IntN(len(names))]
		_, sizeBytes, _ := f.fs.OpenReader(name)
		offset := []int{random.IntN(int(sizeBytes)), random.IntN(60), int(sizeBytes) - 1 - random.IntN(60)}[random.IntN(3)]
		switch seed % 4 {
		case 0:
			f.fs.ModifyFile(name, func(data []byte) []byte { return data[:offset] })
		case 1:
			f.fs.ModifyFile(name, func(data []byte) []byte { return slices.Replace(data, offset, offset+1, data[offset]^0x10) })
		case 2:
			f.fs.SetUnreadable(name, offset)
		case 3:
			_ = f.fs.SyncDirectory()
			f.fs = f.fs.CloneAfterCrash(random)
		}
		if seed%4 == 3 || random.IntN(2) == 0 {
			f.restartStore()
		}
		f.readStream(1, streamBytes)
		if heldBytes, minBytes := f.getStream(1).CountHeldBytes(), streamBytes-uint64(f.disk.getFileBytes())-10_000; heldBytes < minBytes {
			t.Errorf("seed %d: %d positions remain after damage to one of %d files, expected at least %d", seed, heldBytes, len(names), minBytes)
		}
		f.addRange(1, 0, streamBytes)
		if f.finishWrites(); slices.Contains(f.readStream(1, streamBytes), 0) {
			t.Errorf("seed %d: a repeat did not repair the stream", seed)
		}
		f.DropRange(f.getStream(1), 0, segment.Finished)
		f.requireEmpty()
	}
}

func TestFullDiskRefusesItsLargestCustomerAndEvictsItsNewestFiles(t *testing.T) {
	const limitBytes = 8 << 20
	f, end := newFixture(t, 1, limitBytes), uint64(0)
	for ; len(f.GetSpace().RefusedCustomers) == 0; end += 10_000 {
		f.addRange(1, end, end+10_000)
	}
	if f.finishWrites(); end < limitBytes*9/10 || f.CountMemoryBytes() > 0 {
		t.Fatalf("the store refused after %d bytes, and could not write %d of them; expected nearly %d and 0", end, f.CountMemoryBytes(), limitBytes)
	}
	f.addRange(2, 0, 2e6)
	f.finishWrites()
	if space := f.GetSpace(); !slices.Equal(space.RefusedCustomers, []fleet.CustomerID{1}) || space.IsRefusingAll || f.countDiskBytes() > limitBytes {
		t.Errorf("the space is %+v with %d bytes on disk, expected only customer 1 refused, and at most %d", space, f.countDiskBytes(), limitBytes)
	}
	f.requireRanges(2, 0, 2e6)
	if f.requireRanges(1, 0, end-f.Counters.EvictedBytes); f.Counters.EvictedBytes == 0 || f.Counters.EvictedBytes > 2e6 || f.CountMemoryBytes() > 0 {
		t.Errorf("%d bytes were evicted and %d not written, expected up to the 2,000,000 of customer 2, and 0", f.Counters.EvictedBytes, f.CountMemoryBytes())
	}
	if f.DropRange(f.getStream(1), 0, 1e6); len(f.GetSpace().RefusedCustomers) > 0 {
		t.Errorf("the space is %+v after a release, expected no refusal", f.GetSpace())
	}
}

func TestFailingDiskRefusesAllAndKeepsTheBufferedSegments(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addRange(1, 0, 100_000)
	f.scheduler.RunFor(time.Second)
	f.addRange(1, 100_000, 200_000)
	f.fs.SetCapacity(150_000)
	if f.finishWrites(); !f.GetSpace().IsRefusingAll || f.Counters.FailedWriteCount == 0 || slices.Contains(f.readStream(1, 200_000), 0) {
		t.Fatalf("the space is %+v after %d failed writes, expected a refusal and every segment readable", f.GetSpace(), f.Counters.FailedWriteCount)
	}
	f.fs.SetCapacity(1 << 40)
	if f.finishWrites(); f.GetSpace().IsRefusingAll || f.CountMemoryBytes() > 0 {
		t.Errorf("the space is %+v with %d bytes in memory after the repair, expected no refusal and 0", f.GetSpace(), f.CountMemoryBytes())
	}
	f.restartStore()
	f.requireRanges(1, 0, 200_000)
}

func TestFilesEndWithTheirSegmentsOrTheRetention(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.addSegment(1, 0, 10, startTime.Add(time.Minute))
	f.addSegment(1, 10, 20, startTime.Add(time.Hour))
	f.addSegment(2, 0, 10, 0)
	f.finishWrites()
	f.restartStore()
	f.DropExpired(startTime.Add(time.Hour))
	f.requireRanges(1, 0, 20)
	f.DropExpired(startTime.Add(Retention))
	f.requireRanges(1)
	f.requireRanges(2, 0, 10)
	f.DropExpired(startTime.Add(Retention + time.Second))
	f.requireEmpty()
}

func FuzzLoadFile(f *testing.F) {
	source := newFixture(f, 1, 0)
	source.addSegment(1, 0, 10, 0)
	source.addSegment(1, 10, 20, 0)
	source.finishWrites()
	content, _ := vfs.AtomicFile{FS: source.fs, Name: formatFileName(1)}.Load()
	f.Add(content)
	f.Add(content[:len(content)-20])
	f.Fuzz(func(t *testing.T, content []byte) {
		loaded := newFixture(t, 1, 0)
		_ = vfs.AtomicFile{FS: loaded.fs, Name: formatFileName(1)}.Save(content)
		loaded.restartStore()
		loaded.readStream(1, 20)
		loaded.DropExpired(neverExpires)
		loaded.requireEmpty()
	})
}

// BenchmarkDisk writes, and then reads, 1 GB for each iteration in the temporary directory.
func BenchmarkDisk(b *testing.B) {
	const segmentBytes, streamBytes = 64 << 10, 1 << 30
	directory, err := vfs.OpenDirectory(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	nodeLoop := loop.NewReal()
	s, _ := Open(Config{Loop: nodeLoop, FS: directory})
	go nodeLoop.Run(b.Context())
	runSteps := func(name string, runStep func() (isFinished bool)) {
		startedAt, finished := time.Now(), make(chan struct{})
		nodeLoop.Post(func() {
			var timer loop.Timer
			timer = nodeLoop.NewTimer(func() {
				if timer.Reset(time.Millisecond); runStep() {
					s.OnRead = func() {}
					timer.Stop()
					close(finished)
				}
			})
			s.OnRead = func() { timer.Reset(0) }
			timer.Reset(0)
		})
		<-finished
		b.ReportMetric(8*streamBytes/1e9/time.Since(startedAt).Seconds(), fmt.Sprintf("%s-Gbit/s", name))
	}
	for number := uint64(1); b.Loop(); number++ {
		var end, position uint64
		runSteps("write", func() bool {
			for ; end < streamBytes && s.GetSpace().BufferBytes > 0; end += segmentBytes {
				label := &segment.Label{KeyID: testKeyID, Range: segment.Range{Stream: number, Start: end, End: end + segmentBytes}}
				s.AddSegment(startTime, 1, testCarrier, label, buildSegment(label))
			}
			return end == streamBytes && s.CountMemoryBytes() < eagerBufferBytes
		})
		runSteps("read", func() bool {
			stream := s.GetStream(1, StreamKey{testKeyID, number})
			for isReady := true; isReady && position < streamBytes; {
				var found Segment
				if found, isReady = s.PeekSegment(stream, position); isReady {
					position = found.End
					s.DropRange(stream, 0, position)
				}
			}
			return position == streamBytes
		})
	}
}
