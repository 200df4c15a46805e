package wal

import (
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestDamageToOneFileOfAMirroredLogLosesNoRecord(t *testing.T) {
	t.Run("spacecraft", func(t *testing.T) { checkDamageToOneFile(t, true) })
	t.Run("single gateway", func(t *testing.T) { checkDamageToOneFile(t, false) })
}

func checkDamageToOneFile(t *testing.T, mayRollBack bool) {
	damages := map[string]func(disk *vfs.Memory, name string, offset int){
		"inverted bit": func(disk *vfs.Memory, name string, offset int) {
			disk.ModifyFile(name, func(data []byte) []byte { return append(data[:offset], flipFirstBit(data[offset:])...) })
		},
		"truncation": func(disk *vfs.Memory, name string, offset int) {
			disk.ModifyFile(name, func(data []byte) []byte { return data[:offset] })
		},
		"unreadable block": (*vfs.Memory).SetUnreadable,
		"deletion":         func(disk *vfs.Memory, name string, _ int) { _, _ = disk.Remove(name), disk.SyncDirectory() },
	}
	l := newTestLog(t, 1)
	l.isOnlyCopy, l.mayRollBack = true, mayRollBack
	l.requirePrefix()
	for index, bodyBytes := range []int{100, 0, 5000, 20, 0, 4500, 100, 0, 100} {
		l.appendRecord(0, bodyBytes)
		if l.RunFor(time.Second); index == 0 {
			l.StartCheckpoint(func(uint32) bool { return true })(buildEncoders([]byte("state")), func(error) {})
		}
	}
	expected, _ := l.restartProcess()
	intact := l.disk
	names, _ := intact.ListFiles()
	for description, damage := range damages {
		for _, name := range names {
			_, size, _ := intact.OpenReader(name)
			for offset := 0; offset < int(size); offset += 13 {
				l.disk = intact.CloneAfterCrash(l.Random)
				damage(l.disk, name, offset)
				for appendedCount := range 3 {
					actual, err := l.restartProcess()
					if count := len(expected.Records); err != nil || len(actual.Records) != count+appendedCount || !reflect.DeepEqual(actual.Records[:count], expected.Records) {
						t.Fatalf("%s in %s at offset %d: %d records and error %v, expected %d", description, name, offset, len(actual.Records), err, count+appendedCount)
					}
					l.appendRecord(1, 100)
					l.RunFor(time.Second)
				}
			}
		}
	}
}

func TestDamagedMirrorIsKeptOnAFullDisk(t *testing.T) {
	l := newTestLog(t, 1)
	l.isOnlyCopy, l.mayRollBack = true, true
	l.requirePrefix()
	for range 3 {
		l.appendRecord(0, 0)
		l.RunFor(time.Second)
	}
	l.disk.ModifyFile(formatSegmentName(1), flipFirstBit)
	l.disk.ModifyFile(formatMirrorName(1), func(data []byte) []byte { return data[:len(data)-1] })
	l.disk.SetCapacity(0)
	l.requirePrefix()
	l.disk.SetCapacity(1 << 30)
	l.appendRecord(0, 0)
	l.RunFor(time.Second)
	l.requirePrefix()
}

// exhaustedFS opens no file for writing while isExhausted.
type exhaustedFS struct {
	vfs.FS
	isExhausted bool
}

func (f *exhaustedFS) OpenWriter(name string, size int64) (vfs.Writer, error) {
	if f.isExhausted {
		return nil, syscall.EMFILE
	}
	return f.FS.OpenWriter(name, size)
}

func TestAppendWaitsForAFileDescriptor(t *testing.T) {
	l := newTestLog(t, 1)
	directory := &exhaustedFS{l.disk, true}
	l.config.FS = directory
	l.appendRecord(0, 100)
	l.RunFor(time.Second)
	directory.isExhausted = false
	if l.RunFor(time.Second); l.completedCounts[0] != 1 {
		t.Fatalf("%d records completed, expected 1", l.completedCounts[0])
	}
	l.requirePrefix()
}

func TestLogWithPeersRemovesItsMirrors(t *testing.T) {
	l := newCheckpointedLog(t)
	l.isOnlyCopy = false
	if _, err := l.restartProcess(); err != nil {
		t.Fatal(err)
	}
	if segments, err := listNumberedFiles(l.disk, mirrorNameFormat); len(segments) > 0 || err != nil {
		t.Errorf("the segments %v have mirrors (%v), expected none", segments, err)
	}
}
