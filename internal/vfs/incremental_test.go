package vfs

import (
	"bytes"
	"testing"
)

// syncRecorder notes the most bytes that were written without a sync.
type syncRecorder struct {
	FS
	Writer
	unsyncedBytes, peakBytes int
}

func (r *syncRecorder) OpenWriter(name string, offset int64) (_ Writer, err error) {
	r.Writer, err = r.FS.OpenWriter(name, offset)
	return r, err
}

func (r *syncRecorder) Write(data []byte) (int, error) {
	r.unsyncedBytes += len(data)
	r.peakBytes = max(r.peakBytes, r.unsyncedBytes)
	return r.Writer.Write(data)
}

func (r *syncRecorder) Sync() error {
	r.unsyncedBytes = 0
	return r.Writer.Sync()
}

func TestLargeAtomicFileIsSyncedAsItGrows(t *testing.T) {
	recorder, expected := &syncRecorder{FS: NewMemory()}, bytes.Repeat([]byte("content"), maxUnsyncedBytes)
	file := AtomicFile{FS: recorder, Name: "file"}
	if err := file.Save(expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := file.Load(); err != nil || !bytes.Equal(actual, expected) || recorder.peakBytes > maxUnsyncedBytes {
		t.Errorf("loaded %d of %d bytes with the error %v, and %d were unsynced, expected at most %d", len(actual), len(expected), err, recorder.peakBytes, maxUnsyncedBytes)
	}
}
