package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
)

// Overlay is an FS that only reads its base, and keeps all changes in memory.
type Overlay struct {
	base  FS
	mutex sync.Mutex
	files map[string]*overlayFile
}

// overlayFile is the first baseBytes of the base's file baseName, followed by appended. baseBytes is -1 until the file is opened.
type overlayFile struct {
	owner     *Overlay
	baseName  string
	baseBytes int64
	// appended is only ever appended to or replaced, so readers may share it.
	appended []byte
}

// NewOverlay lists base, which must not change afterwards.
func NewOverlay(base FS) (*Overlay, error) {
	names, err := base.ListFiles()
	overlay := &Overlay{base: base, files: map[string]*overlayFile{}}
	for _, name := range names {
		overlay.files[name] = &overlayFile{owner: overlay, baseName: name, baseBytes: -1}
	}
	return overlay, err
}

// OpenWriter implements FS.
func (o *Overlay) OpenWriter(name string, size int64) (Writer, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.files[name] == nil || size == 0 {
		o.files[name] = &overlayFile{owner: o}
	}
	file := o.files[name]
	reader, _, err := file.openReader()
	if err != nil {
		return nil, err
	}
	file.baseBytes = min(file.baseBytes, size)
	appended := make([]byte, size-file.baseBytes)
	copy(appended, file.appended)
	file.appended = appended
	return file, reader.Close()
}

// OpenReader implements FS.
func (o *Overlay) OpenReader(name string) (Reader, int64, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.files[name] == nil {
		return nil, 0, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return o.files[name].openReader()
}

// ListFiles implements FS.
func (o *Overlay) ListFiles() ([]string, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Sorted(maps.Keys(o.files)), nil
}

// Remove implements FS.
func (o *Overlay) Remove(name string) error { return o.Rename(name, "") }

// Rename implements FS. An empty newName removes the file.
func (o *Overlay) Rename(oldName, newName string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	file := o.files[oldName]
	if file == nil {
		return &fs.PathError{Op: "rename", Path: oldName, Err: fs.ErrNotExist}
	}
	if delete(o.files, oldName); newName != "" {
		o.files[newName] = file
	}
	return nil
}

// SyncDirectory implements FS.
func (*Overlay) SyncDirectory() error { return nil }

// GetFreeBytes implements FS.
func (o *Overlay) GetFreeBytes() (uint64, error) { return o.base.GetFreeBytes() }

func (f *overlayFile) openReader() (_ Reader, size int64, err error) {
	reader := overlayReader{Reader: memoryReader{Reader: bytes.NewReader(nil)}, file: f}
	if f.baseName != "" {
		if reader.Reader, size, err = f.owner.base.OpenReader(f.baseName); err != nil {
			return nil, 0, err
		}
	}
	if f.baseBytes < 0 {
		f.baseBytes = size
	}
	return reader, f.baseBytes + int64(len(f.appended)), nil
}

func (f *overlayFile) Write(data []byte) (int, error) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	f.appended = append(f.appended, data...)
	return len(data), nil
}

func (*overlayFile) Sync() error  { return nil }
func (*overlayFile) Close() error { return nil }

type overlayReader struct {
	// Reader reads the base's file.
	Reader
	file *overlayFile
}

func (r overlayReader) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	r.file.owner.mutex.Lock()
	baseBytes, appended := r.file.baseBytes, r.file.appended
	r.file.owner.mutex.Unlock()
	if offset < baseBytes {
		if byteCount, err = io.ReadFull(io.NewSectionReader(r.Reader, offset, baseBytes-offset), data[:min(int64(len(data)), baseBytes-offset)]); err != nil {
			return byteCount, err
		}
	}
	if byteCount += copy(data[byteCount:], appended[min(max(offset-baseBytes, 0), int64(len(appended))):]); byteCount < len(data) {
		err = io.EOF
	}
	return byteCount, err
}
