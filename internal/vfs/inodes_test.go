package vfs

import "testing"

func TestInodeCountOfZeroIsIgnoredIfAFileCanBeCreated(t *testing.T) {
	for _, laterCount := range []uint64{0, 1} {
		directory, callCount := &Directory{path: t.TempDir()}, uint64(0)
		readCount := func(string) (uint64, bool) {
			callCount++
			return min(callCount-1, laterCount), true
		}
		for range 2 {
			if freeCount, isLimited := directory.verifyInodeCount(readCount); freeCount != laterCount || isLimited != (laterCount > 0) {
				t.Errorf("freeCount is %d and isLimited is %t, after counts of 0 and %d", freeCount, isLimited, laterCount)
			}
		}
		if names, err := directory.ListFiles(); err != nil || len(names) > 0 {
			t.Errorf("ListFiles returned %v and %v, expected no file", names, err)
		}
	}
}
