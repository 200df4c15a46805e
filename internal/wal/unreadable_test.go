package wal

import (
	"errors"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// TestUnreadableBlockIsRolledBack makes each block of each file unreadable in turn, for each position of the checkpoint.
func TestUnreadableBlockIsRolledBack(t *testing.T) {
	bodySizes := []int{100, 9000, 3000, 100, 7000, 100, 100}
	for checkpointCount := range len(bodySizes) + 1 {
		for _, name := range []string{checkpointName, checkpointCopyName, formatSegmentName(1), formatSegmentName(2), formatSegmentName(3)} {
			for offset := 0; offset < 3*blockBytes; offset += blockBytes {
				l := newTestLog(t, 1)
				l.isOnlyCopy, l.mayRollBack = true, true
				l.requirePrefix()
				// readableCount is the number of records that precede the unreadable block, or the checkpoint.
				readableCount := checkpointCount
				for index, bodyBytes := range bodySizes {
					l.appendRecord(0, bodyBytes)
					if l.RunFor(time.Second); index+1 == checkpointCount {
						l.StartCheckpoint(func(uint32) bool { return true })(buildEncoders([]byte("state")), func(error) {})
						l.RunFor(time.Second)
					}
					if current := formatSegmentName(l.end.Segment); current < name || current == name && int(l.end.Offset) <= offset {
						readableCount = max(readableCount, index+1)
					}
				}
				if _, size, err := l.disk.OpenReader(name); err != nil || int(size) <= offset {
					continue
				}
				l.disk.SetUnreadable(name, offset)
				first, err := l.restartProcess()
				if count := checkpointCount + len(first.Records); err != nil || count < readableCount {
					t.Fatalf("%s at offset %d, checkpoint after %d: %d records and error %v, expected at least %d", name, offset, checkpointCount, count, err, readableCount)
				}
				l.appendRecord(1, 100)
				l.RunFor(time.Second)
				if second, err := l.restartProcess(); err != nil || len(second.Records) != len(first.Records)+1 || (checkpointCount > 0) != (string(second.State) == "state") {
					t.Fatalf("%s at offset %d, checkpoint after %d: the second Open returned %+v and %v, expected one more record than %+v", name, offset, checkpointCount, second, err, first)
				}
			}
		}
	}
}

func TestOnlyCopyWithoutRollbackKeepsAnUnreadableTail(t *testing.T) {
	l := newCheckpointedLog(t)
	l.disk.SetUnreadable(formatSegmentName(3), 0)
	l.disk.SetUnreadable(formatMirrorName(3), 0)
	if _, err := l.restartProcess(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open returned %v, expected ErrCorrupt", err)
	}
}

// failingFS fails every read of the files that isFailing selects.
type failingFS struct {
	vfs.FS
	isFailing func(name string) bool
}

type failingReader struct{ vfs.Reader }

func (failingReader) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (f failingFS) OpenReader(name string) (vfs.Reader, int64, error) {
	reader, size, err := f.FS.OpenReader(name)
	if err == nil && f.isFailing(name) {
		reader = failingReader{reader}
	}
	return reader, size, err
}

func TestRollbackWaitsForReadErrorsToEnd(t *testing.T) {
	for description, test := range map[string]struct {
		isSelected        func(name string) bool
		expectedWaitCount int
	}{
		"all files":           {func(string) bool { return true }, 3},
		"segments and mirror": {func(name string) bool { return name != checkpointName }, 3},
		"one segment":         {func(name string) bool { return name == formatSegmentName(3) }, 0},
	} {
		l := newCheckpointedLog(t)
		expected, _ := l.restartProcess()
		config, waitCount := l.config, 0
		config.FS, config.MayRollBack = failingFS{l.disk, func(name string) bool { return waitCount < 3 && test.isSelected(name) }}, true
		config.WaitForDisk = func(error) (bool, error) {
			waitCount++
			return true, nil
		}
		_, actual, err := Open(config)
		if err != nil || waitCount != test.expectedWaitCount || !reflect.DeepEqual(actual.State, expected.State) || !reflect.DeepEqual(actual.Records, expected.Records) {
			t.Errorf("%s: %d records and error %v after %d waits, expected %d records after %d", description, len(actual.Records), err, waitCount, len(expected.Records), test.expectedWaitCount)
		}
	}
}

func TestRollbackFollowsOnlyATimeoutOfTheWait(t *testing.T) {
	l := newCheckpointedLog(t)
	intact, _ := l.restartProcess()
	l.disk.SetUnreadable(formatSegmentName(3), 0)
	l.disk.SetUnreadable(formatMirrorName(3), 0)
	config := l.config
	config.MayRollBack = true
	for _, expectedErr := range []error{syscall.EINTR, nil} {
		config.WaitForDisk = func(error) (bool, error) { return false, expectedErr }
		if _, recovered, err := Open(config); !errors.Is(err, expectedErr) || len(recovered.Records) >= len(intact.Records) {
			t.Errorf("Open returned %d records and the error %v, expected fewer than %d and %v", len(recovered.Records), err, len(intact.Records), expectedErr)
		}
	}
}
