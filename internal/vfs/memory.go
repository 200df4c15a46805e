package vfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// ErrNoSpace reports a write beyond a Memory's capacity.
var ErrNoSpace = errors.New("no space left on device")

const (
	defaultCapacityBytes = 1 << 40
	sectorBytes          = 512
)

// Operation names a call for an error injector.
type Operation string

// The operations that can fail.
const (
	OperationCreate Operation = "create"
	OperationOpen   Operation = "open"
	OperationRead   Operation = "read"
	OperationWrite  Operation = "write"
	OperationSync   Operation = "sync"
	OperationRename Operation = "rename"
	OperationRemove Operation = "remove"
)

// Memory is a deterministic FS that tracks what is durable.
type Memory struct {
	mutex sync.Mutex
	files map[string]*memoryFile
	// durableFiles is the directory as of the last SyncDirectory, and unsyncedChanges leads from it to files.
	durableFiles    map[string]*memoryFile
	unsyncedChanges []directoryChange
	capacityBytes   uint64
	injectError     func(Operation, string) error
}

// directoryChange atomically unlinks oldName and links file as newName. Either name may be empty.
type directoryChange struct {
	oldName, newName string
	file             *memoryFile
}

func (c directoryChange) applyTo(files map[string]*memoryFile) {
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.file
	}
}

// memoryFile's bytes are never overwritten, so clones share them.
type memoryFile struct {
	content     []byte
	syncedBytes int
}

// NewMemory returns an empty disk of 1 TiB.
func NewMemory() *Memory {
	return &Memory{files: map[string]*memoryFile{}, durableFiles: map[string]*memoryFile{}, capacityBytes: defaultCapacityBytes}
}

// SetCapacity sets the limit on the total size of the files.
func (m *Memory) SetCapacity(capacityBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// SetErrorInjector makes each operation fail, without effect, if inject returns an error. Nil removes it.
func (m *Memory) SetErrorInjector(inject func(operation Operation, name string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.injectError = inject
}

// Clone returns an independent copy in which everything written so far is durable.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.cloneFiles(m.files, func(file *memoryFile) []byte { return file.content })
}

// CrashClone returns the disk as a power loss leaves it: what was synced, and a
// random subset of the other directory changes and sectors.
func (m *Memory) CrashClone(random *rand.Rand) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	files := maps.Clone(m.durableFiles)
	for _, change := range m.unsyncedChanges {
		if random.IntN(2) == 0 {
			change.applyTo(files)
		}
	}
	return m.cloneFiles(files, func(file *memoryFile) []byte {
		unsyncedBytes := len(file.content) - file.syncedBytes
		if unsyncedBytes == 0 {
			return file.content
		}
		switch random.IntN(4) {
		case 0:
			return file.content
		case 1:
			return file.content[:file.syncedBytes]
		case 2:
			return file.content[:file.syncedBytes+random.IntN(unsyncedBytes)]
		}
		content := slices.Clone(file.content)
		for offset := file.syncedBytes; offset < len(content); offset += sectorBytes {
			if random.IntN(2) == 0 {
				clear(content[offset:min(offset+sectorBytes, len(content))])
			}
		}
		return content
	})
}

func (m *Memory) cloneFiles(files map[string]*memoryFile, getContent func(*memoryFile) []byte) *Memory {
	clone := NewMemory()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		content := slices.Clip(getContent(files[name]))
		clone.files[name] = &memoryFile{content, len(content)}
	}
	clone.durableFiles, clone.capacityBytes = maps.Clone(clone.files), m.capacityBytes
	return clone
}

// FlipBit inverts the bit at bitIndex, modulo the size of the named file, and
// reports false if the file is missing or empty.
func (m *Memory) FlipBit(name string, bitIndex uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[name]
	if file == nil || len(file.content) == 0 {
		return false
	}
	file.content = slices.Clone(file.content)
	file.content[bitIndex/8%uint64(len(file.content))] ^= 1 << (bitIndex % 8)
	return true
}

// TruncateFile shortens the named file, if it exists, to at most size bytes.
func (m *Memory) TruncateFile(name string, size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file := m.files[name]; file != nil && size < len(file.content) {
		file.content, file.syncedBytes = file.content[:size:size], min(file.syncedBytes, size)
	}
}

// runOperation runs action under the lock, unless the injector fails the operation.
func (m *Memory) runOperation(operation Operation, name string, action func() error) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.injectError != nil {
		err = m.injectError(operation, name)
	}
	if err == nil {
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (m *Memory) changeDirectory(change directoryChange) error {
	if change.file == nil {
		return fs.ErrNotExist
	}
	change.applyTo(m.files)
	m.unsyncedChanges = append(m.unsyncedChanges, change)
	return nil
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) {
	handle := &memoryHandle{m, name, &memoryFile{}}
	return handle, m.runOperation(OperationCreate, name, func() error {
		return m.changeDirectory(directoryChange{"", name, handle.file})
	})
}

// Open implements FS.
func (m *Memory) Open(name string) (File, error) {
	handle := &memoryHandle{disk: m, name: name}
	return handle, m.runOperation(OperationOpen, name, func() error {
		if handle.file = m.files[name]; handle.file == nil {
			return fs.ErrNotExist
		}
		return nil
	})
}

// Rename implements FS.
func (m *Memory) Rename(oldName, newName string) error {
	return m.runOperation(OperationRename, oldName, func() error {
		return m.changeDirectory(directoryChange{oldName, newName, m.files[oldName]})
	})
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	return m.runOperation(OperationRemove, name, func() error {
		return m.changeDirectory(directoryChange{name, "", m.files[name]})
	})
}

// ListFiles implements FS.
func (m *Memory) ListFiles() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory() error {
	return m.runOperation(OperationSync, ".", func() error {
		for _, change := range m.unsyncedChanges {
			change.applyTo(m.durableFiles)
		}
		m.unsyncedChanges = nil
		return nil
	})
}

// GetFreeBytes implements FS.
func (m *Memory) GetFreeBytes() (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countFreeBytes(), nil
}

// GetUsedBytes returns the total size of the files.
func (m *Memory) GetUsedBytes() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countUsedBytes()
}

func (m *Memory) countUsedBytes() (usedBytes uint64) {
	for _, file := range m.files {
		usedBytes += uint64(len(file.content))
	}
	return usedBytes
}

func (m *Memory) countFreeBytes() uint64 {
	return m.capacityBytes - min(m.countUsedBytes(), m.capacityBytes)
}

type memoryHandle struct {
	disk *Memory
	name string
	file *memoryFile
}

func (h *memoryHandle) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	err = h.disk.runOperation(OperationRead, h.name, func() error {
		readBytes = copy(buffer, h.file.content[min(offset, int64(len(h.file.content))):])
		return nil
	})
	if err == nil && readBytes < len(buffer) {
		err = io.EOF
	}
	return readBytes, err
}

func (h *memoryHandle) Append(parts ...[]byte) error {
	return h.disk.runOperation(OperationWrite, h.name, func() error {
		freeBytes := h.disk.countFreeBytes()
		for _, part := range parts {
			h.file.content = append(h.file.content, part[:min(uint64(len(part)), freeBytes)]...)
			if uint64(len(part)) > freeBytes {
				return ErrNoSpace
			}
			freeBytes -= uint64(len(part))
		}
		return nil
	})
}

func (h *memoryHandle) Sync() error {
	return h.disk.runOperation(OperationSync, h.name, func() error {
		h.file.syncedBytes = len(h.file.content)
		return nil
	})
}

func (h *memoryHandle) GetSize() (int64, error) {
	h.disk.mutex.Lock()
	defer h.disk.mutex.Unlock()
	return int64(len(h.file.content)), nil
}

func (h *memoryHandle) Close() error { return nil }
