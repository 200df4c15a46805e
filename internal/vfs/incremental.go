package vfs

import "slices"

// maxUnsyncedBytes takes a disk of 1 MB/s half a second.
const maxUnsyncedBytes = 512 << 10

// IncrementalWriter syncs a large file as it grows, so that another file's sync never waits for more than maxUnsyncedBytes of it.
type IncrementalWriter struct {
	Writer
	unsyncedBytes int
}

// Write implements io.Writer.
func (w *IncrementalWriter) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, maxUnsyncedBytes) {
		if w.unsyncedBytes+len(chunk) > maxUnsyncedBytes {
			if err := w.Sync(); err != nil {
				return writtenBytes, err
			}
			w.unsyncedBytes = 0
		}
		count, err := w.Writer.Write(chunk)
		writtenBytes, w.unsyncedBytes = writtenBytes+count, w.unsyncedBytes+count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
