package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const testStreamCount = 3

// testLog numbers each stream's records from 0, and derives their bodies from their metadata.
type testLog struct {
	*Log
	*loop.Scheduler
	t                               *testing.T
	disk                            *vfs.Memory
	process                         *loop.Virtual
	isOnlyCopy                      bool
	mayRollBack                     bool
	appendedCounts, completedCounts [testStreamCount]uint16
}

func newTestLog(t *testing.T, seed uint64) *testLog {
	l := &testLog{Scheduler: loop.NewScheduler(seed), t: t, disk: vfs.NewMemory()}
	if _, err := l.restartProcess(); err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *testLog) restartProcess() (recovered Recovered, err error) {
	if l.process != nil {
		l.process.Kill()
	}
	l.disk, l.process = l.disk.CloneAfterCrash(l.Random), l.NewLoop()
	l.Log, recovered, err = Open(Config{
		Loop: l.process, FS: l.disk, SegmentBytes: 4096, OnFatal: func(err error) { l.t.Fatal(err) },
		IsOnlyCopy: l.isOnlyCopy, MayRollBack: l.mayRollBack,
	})
	return recovered, err
}

func buildBody(metadata []byte, byteCount int) []byte {
	return bytes.Repeat(append([]byte{0xff}, metadata...), byteCount/4+1)[:byteCount]
}

func (l *testLog) appendRecord(stream byte, bodyBytes int) {
	metadata := binary.BigEndian.AppendUint16([]byte{stream}, l.appendedCounts[stream])
	l.appendedCounts[stream]++
	l.Append(uint64(stream), metadata, buildBody(metadata, bodyBytes), func(Location) { l.completedCounts[stream]++ })
}

// requirePrefix restarts, and checks that each stream is gapless and includes every completed record.
func (l *testLog) requirePrefix() {
	l.t.Helper()
	recovered, err := l.restartProcess()
	var counts [testStreamCount]uint16
	if err == nil && recovered.State != nil {
		_, err = binary.Decode(recovered.State, binary.BigEndian, &counts)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	for _, replayed := range recovered.Records {
		stream, number := replayed.Metadata[0], binary.BigEndian.Uint16(replayed.Metadata[1:])
		body, err := ReadBody(l.disk, replayed.Body)
		if err != nil || number != counts[stream] || !bytes.Equal(body, buildBody(replayed.Metadata, len(body))) {
			l.t.Fatalf("stream %d replayed record %d, expected %d with its body: %v", stream, number, counts[stream], err)
		}
		counts[stream]++
	}
	for stream, count := range counts {
		if count < l.completedCounts[stream] || count > l.appendedCounts[stream] {
			l.t.Fatalf("stream %d has %d records, expected %d to %d", stream, count, l.completedCounts[stream], l.appendedCounts[stream])
		}
	}
	l.appendedCounts, l.completedCounts = counts, counts
}

func TestCrashKeepsEveryCompletedRecord(t *testing.T) {
	for seed := range uint64(100) {
		l := newTestLog(t, seed)
		for range 20 {
			checkpointStep := l.Random.IntN(20)
			for step := range l.Random.IntN(12) {
				l.appendRecord(byte(l.Random.IntN(testStreamCount)), l.Random.IntN(2000))
				if state, _ := binary.Append(nil, binary.BigEndian, l.completedCounts); step == checkpointStep {
					l.StartCheckpoint(func(uint32) bool { return false })(buildEncoders(state), func(err error) {
						if err != nil {
							t.Fatal(err)
						}
					})
				}
				l.RunFor(time.Duration(l.Random.IntN(800)) * time.Microsecond)
			}
			l.requirePrefix()
		}
	}
}

func TestEveryBitFlipBeforeTheLastBatchIsDetected(t *testing.T) {
	const bodyBytes, recordBytes = 20, headerBytes + 3 + 20
	for bitIndex := range 2 * recordBytes * 8 {
		l := newTestLog(t, 1)
		for range 3 {
			l.appendRecord(0, bodyBytes)
			l.RunFor(time.Second)
		}
		l.disk.ModifyFile(formatSegmentName(1), func(data []byte) []byte {
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
			return data
		})
		recovered, err := l.restartProcess()
		for _, replayed := range recovered.Records {
			_, readErr := ReadBody(l.disk, replayed.Body)
			err = errors.Join(err, readErr)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a flip of bit %d gave error %v, expected ErrCorrupt", bitIndex, err)
		}
	}
}

func TestMissingSegmentIsCorruptionUntilErased(t *testing.T) {
	l := newTestLog(t, 1)
	for range 3 {
		l.appendRecord(0, 5000)
		l.RunFor(time.Second)
	}
	if err := errors.Join(l.disk.Remove(formatSegmentName(2)), l.disk.SyncDirectory()); err != nil {
		t.Fatal(err)
	}
	if _, err := l.restartProcess(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open returned %v, expected ErrCorrupt", err)
	}
	eraseErr := Erase(l.disk)
	if recovered, err := l.restartProcess(); eraseErr != nil || err != nil || len(recovered.Records) > 0 {
		t.Fatalf("Erase returned %v, then Open %d records and %v", eraseErr, len(recovered.Records), err)
	}
}

func TestSmallRecordOvertakesAnotherStreamsBacklog(t *testing.T) {
	l := newTestLog(t, 1)
	for range 16 {
		l.appendRecord(0, maxBatchBytes/4)
	}
	l.appendRecord(1, 10)
	if !l.RunUntil(time.Second, func() bool { return l.completedCounts[1] == 1 }) || l.completedCounts[0] > 4 {
		t.Fatalf("the completed counts are %v, expected the small record in the first batch", l.completedCounts)
	}
}

func TestSmallRecordTakesItsPredecessorsIntoTheNextBatch(t *testing.T) {
	l := newTestLog(t, 1)
	for range 6 {
		l.appendRecord(0, maxBatchBytes/8)
		l.appendRecord(1, maxBatchBytes/8)
	}
	l.appendRecord(1, 10)
	if l.RunUntil(time.Second, func() bool { return l.completedCounts[1] > 0 }); l.completedCounts[1] != 7 || l.completedCounts[0] == 0 {
		t.Fatalf("the first batch completed %v records, expected some of stream 0 and all 7 of stream 1", l.completedCounts)
	}
}

func TestAppendWaitsForSpaceOnAFullDisk(t *testing.T) {
	l := newTestLog(t, 1)
	l.appendRecord(0, 1000)
	for expectedCount, capacityBytes := range []uint64{500, 5000} {
		l.disk.SetCapacity(capacityBytes)
		if l.RunFor(time.Second); int(l.completedCounts[0]) != expectedCount {
			t.Fatalf("%d records completed with capacity %d, expected %d", l.completedCounts[0], capacityBytes, expectedCount)
		}
	}
	l.requirePrefix()
}

type failingWriter struct{ vfs.Writer }

func (failingWriter) Sync() error { return syscall.EIO }

func TestFailedSyncStopsTheLog(t *testing.T) {
	l := newTestLog(t, 1)
	var fatalErrors []error
	l.config.OnFatal = func(err error) { fatalErrors = append(fatalErrors, err) }
	for range 3 {
		l.appendRecord(0, 10)
		l.RunFor(time.Second)
		l.writer.file = failingWriter{l.writer.file}
	}
	if len(fatalErrors) != 1 || !errors.Is(fatalErrors[0], syscall.EIO) || l.completedCounts[0] != 1 {
		t.Fatalf("%d records completed with fatal errors %v, expected 1 and one EIO", l.completedCounts[0], fatalErrors)
	}
}

func FuzzOpenIsRepeatable(f *testing.F) {
	f.Add(append(header{metadataBytes: 1}.encode(Position{Segment: 1}, []byte{7}), 7), []byte(nil))
	f.Add([]byte(recordMagic), []byte(checkpointMagic+"000000000000"))
	f.Fuzz(func(t *testing.T, segment, checkpoint []byte) {
		config := Config{Loop: loop.NewScheduler(1).NewLoop(), FS: vfs.NewMemory(), SegmentBytes: 4096}
		for name, content := range map[string][]byte{formatSegmentName(1): segment, checkpointName: checkpoint} {
			if len(content) > 0 && (vfs.AtomicFile{FS: config.FS, Name: name}).Save(content) != nil {
				t.Fatalf("cannot write %s", name)
			}
		}
		_, first, err := Open(config)
		if err != nil {
			return
		}
		isSame := func(a, b Record) bool { return a.Body == b.Body && bytes.Equal(a.Metadata, b.Metadata) }
		if _, second, err := Open(config); err != nil || !slices.EqualFunc(first.Records, second.Records, isSame) {
			t.Fatalf("a second Open returned %v and %v, expected %v", second.Records, err, first.Records)
		}
	})
}

func flipFirstBit(data []byte) []byte {
	data[0] ^= 1
	return data
}

func TestOnlyCopySurvivesADamagedCheckpoint(t *testing.T) {
	for _, name := range []string{checkpointName, checkpointCopyName} {
		l := newTestLog(t, 1)
		l.isOnlyCopy = true
		l.requirePrefix()
		for range 3 {
			l.appendRecord(0, 5000)
			l.RunFor(time.Second)
		}
		state, _ := binary.Append(nil, binary.BigEndian, l.completedCounts)
		l.StartCheckpoint(func(uint32) bool { return false })(buildEncoders(state), func(error) {})
		l.RunFor(time.Second)
		l.disk.ModifyFile(name, flipFirstBit)
		l.requirePrefix()
	}
}

func TestRollbackKeepsTheRecordsBeforeTheDamage(t *testing.T) {
	l := newTestLog(t, 1)
	for range 4 {
		l.appendRecord(0, 5000)
		l.RunFor(time.Second)
	}
	l.disk.ModifyFile(formatSegmentName(3), flipFirstBit)
	l.mayRollBack = true
	l.appendedCounts[0], l.completedCounts[0] = 2, 2
	l.requirePrefix()
	l.appendRecord(0, 100)
	l.RunFor(time.Second)
	l.requirePrefix()
}

func buildEncoders(state []byte) []func() []byte {
	return []func() []byte{func() []byte { return state[:len(state)/2] }, func() []byte { return state[len(state)/2:] }}
}

// unsyncedWriter is the file of a process that is killed between its write and its fsync.
type unsyncedWriter struct{ vfs.Writer }

func (unsyncedWriter) Sync() error { return nil }

func TestRecordsReplayedAfterAKillSurviveAPowerLoss(t *testing.T) {
	l := newTestLog(t, 1)
	for range 2 {
		l.appendRecord(0, 1000)
		l.RunFor(time.Second)
		l.writer.file = unsyncedWriter{l.writer.file}
	}
	if _, recovered, err := Open(l.config); err != nil || len(recovered.Records) != 2 {
		t.Fatalf("Open returned %d records and %v, expected 2", len(recovered.Records), err)
	}
	l.requirePrefix()
}
