package vfs

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

const sectorBytes = 512

// Memory is an FS that can simulate power loss, damage and a full disk.
type Memory struct {
	mutex         sync.Mutex
	capacityBytes uint64
	files         map[string]*memoryFile
	syncedFiles   map[string]*memoryFile
}

type memoryFile struct {
	owner *Memory
	// data is only ever appended to or replaced, so readers and clones may share it.
	data        []byte
	syncedBytes int
	// unreadableOffsets has the start of each block that gives EIO. It is only ever replaced.
	unreadableOffsets []int64
}

type memoryReader struct {
	*bytes.Reader
	unreadableOffsets []int64
}

func (r memoryReader) ReadAt(data []byte, offset int64) (int, error) {
	if slices.ContainsFunc(r.unreadableOffsets, func(start int64) bool { return max(start, offset) < min(start+blockBytes, offset+int64(len(data))) }) {
		return 0, syscall.EIO
	}
	return r.Reader.ReadAt(data, offset)
}

func (memoryReader) Close() error { return nil }

// NewMemory returns an empty directory of 1 TiB.
func NewMemory() *Memory { return &Memory{capacityBytes: 1 << 40, files: map[string]*memoryFile{}} }

// SetCapacity sets the size of the disk.
func (m *Memory) SetCapacity(capacityBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// CloneAfterCrash returns the disk as a power loss could leave it: everything
// synced, and of the rest a random prefix with random sectors zeroed.
func (m *Memory) CloneAfterCrash(random *rand.Rand) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone, source := &Memory{capacityBytes: m.capacityBytes, files: map[string]*memoryFile{}}, m.syncedFiles
	if random.IntN(2) == 0 {
		source = m.files
	}
	for _, name := range slices.Sorted(maps.Keys(source)) {
		file := source[name]
		data := slices.Clip(file.data[:file.syncedBytes+random.IntN(len(file.data)-file.syncedBytes+1)])
		if len(data) > file.syncedBytes && random.IntN(2) == 0 {
			data = slices.Clone(data)
			start := file.syncedBytes + random.IntN(len(data)-file.syncedBytes)
			clear(data[start:min(start+sectorBytes, len(data))])
		}
		clone.files[name] = &memoryFile{clone, data, len(data), file.unreadableOffsets}
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

// ModifyFile replaces a file's content with what modify makes of a copy of it.
func (m *Memory) ModifyFile(name string, modify func([]byte) []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[name]
	file.data = modify(slices.Clone(file.data))
	file.syncedBytes = min(file.syncedBytes, len(file.data))
}

// SetUnreadable makes reads of the block at offset fail with EIO, and appends to it too, until the file is cut before that block.
func (m *Memory) SetUnreadable(name string, offset int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[name]
	file.unreadableOffsets = append(slices.Clip(file.unreadableOffsets), int64(offset-offset%blockBytes))
}

// ClearUnreadable undoes SetUnreadable for every file, except in the readers that are open.
func (m *Memory) ClearUnreadable() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, file := range m.files {
		file.unreadableOffsets = nil
	}
}

// OpenWriter implements FS.
func (m *Memory) OpenWriter(name string, size int64) (Writer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] == nil {
		m.files[name] = &memoryFile{owner: m}
	}
	file := m.files[name]
	if slices.ContainsFunc(file.unreadableOffsets, func(start int64) bool { return start < size && size < start+blockBytes }) {
		return nil, syscall.EIO
	}
	file.unreadableOffsets = slices.DeleteFunc(slices.Clone(file.unreadableOffsets), func(start int64) bool { return start >= size })
	kept := slices.Clip(file.data[:min(int(size), len(file.data))])
	file.data, file.syncedBytes = append(kept, make([]byte, int(size)-len(kept))...), min(file.syncedBytes, len(kept))
	return file, nil
}

// OpenReader implements FS.
func (m *Memory) OpenReader(name string) (Reader, int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file := m.files[name]; file != nil {
		return memoryReader{bytes.NewReader(file.data), file.unreadableOffsets}, int64(len(file.data)), nil
	}
	return nil, 0, fs.ErrNotExist
}

// ListFiles implements FS.
func (m *Memory) ListFiles() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.files, name)
	return nil
}

// Rename implements FS.
func (m *Memory) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[oldName] == nil {
		return fs.ErrNotExist
	}
	m.files[newName] = m.files[oldName]
	delete(m.files, oldName)
	return nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncedFiles = maps.Clone(m.files)
	return nil
}

// GetFreeBytes implements FS.
func (m *Memory) GetFreeBytes() (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countFreeBytes(), nil
}

func (m *Memory) countFreeBytes() uint64 {
	freeBytes := m.capacityBytes
	for _, file := range m.files {
		freeBytes -= min(freeBytes, uint64(len(file.data)))
	}
	return freeBytes
}

func (f *memoryFile) Write(data []byte) (int, error) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	count := int(min(uint64(len(data)), f.owner.countFreeBytes()))
	if f.data = append(f.data, data[:count]...); count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func (f *memoryFile) Sync() error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	f.syncedBytes = len(f.data)
	return nil
}

func (f *memoryFile) Close() error { return nil }
