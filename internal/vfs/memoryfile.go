package vfs

import "bytes"

// MemoryFile is a simulated file with random access. Its zero value is empty.
type MemoryFile struct{ data []byte }

// ReadAt implements io.ReaderAt.
func (f *MemoryFile) ReadAt(data []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(data, offset)
}

// WriteAt implements io.WriterAt.
func (f *MemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.data = append(f.data, make([]byte, max(int(offset)+len(data)-len(f.data), 0))...)
	return copy(f.data[offset:], data), nil
}
