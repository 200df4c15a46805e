package vfs

import (
	"errors"
	"io"
	"os"
	"sync"
	"unsafe"
)

// Large transfers bypass the page cache, which costs more CPU than the disk does
// (journal/storage-speed.md). Only whole blocks can, so the partial blocks at both
// ends of a write go through the cache, and a file has no padding.

const (
	blockBytes          = 4 << 10
	minDirectBytes      = 32 << 10
	transferBufferBytes = 1 << 20
)

type transferBuffer = [transferBufferBytes]byte

// transferBuffers holds buffers whose address is a multiple of blockBytes.
var transferBuffers = sync.Pool{New: func() any {
	memory := make([]byte, transferBufferBytes+blockBytes)
	return (*transferBuffer)(memory[-uintptr(unsafe.Pointer(&memory[0]))%blockBytes:])
}}

// fileWriter collects writes until Sync or Close.
type fileWriter struct {
	file *os.File
	// The pendingBytes that belong at offset start at buffer[offset%blockBytes].
	offset       int64
	buffer       *transferBuffer
	pendingBytes int
}

func (w *fileWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		if w.buffer == nil {
			w.buffer = transferBuffers.Get().(*transferBuffer)
		}
		count := copy(w.buffer[int(w.offset%blockBytes)+w.pendingBytes:], data[writtenBytes:])
		if w.pendingBytes, writtenBytes = w.pendingBytes+count, writtenBytes+count; writtenBytes < len(data) {
			err = w.flushBuffer()
		}
	}
	return writtenBytes, err
}

func (w *fileWriter) flushBuffer() error {
	if w.buffer == nil {
		return nil
	}
	defer transferBuffers.Put(w.buffer)
	pending := w.buffer[w.offset%blockBytes:][:w.pendingBytes]
	if w.buffer, w.pendingBytes = nil, 0; len(pending) < minDirectBytes {
		return w.appendBytes(pending)
	}
	start := int(-w.offset & (blockBytes - 1))
	end := start + (len(pending)-start)/blockBytes*blockBytes
	if err := w.appendBytes(pending[:start]); err != nil {
		return err
	}
	setDirectIO(w.file, true)
	err := w.appendBytes(pending[start:end])
	if setDirectIO(w.file, false); err != nil {
		return err
	}
	return w.appendBytes(pending[end:])
}

func (w *fileWriter) appendBytes(data []byte) error {
	count, err := w.file.WriteAt(data, w.offset)
	w.offset += int64(count)
	return err
}

func (w *fileWriter) Sync() error { return errors.Join(w.flushBuffer(), w.file.Sync()) }

func (w *fileWriter) Close() error { return errors.Join(w.flushBuffer(), w.file.Close()) }

// fileReader has a mutex because direct I/O is a mode of the open file.
type fileReader struct {
	mutex sync.Mutex
	file  *os.File
	// sizeBytes is the size when the file was opened.
	sizeBytes int64
}

func (r *fileReader) ReadAt(data []byte, offset int64) (readBytes int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if directBytes := min(int64(len(data)), r.sizeBytes/blockBytes*blockBytes-offset); directBytes >= minDirectBytes {
		if err := r.readDirect(data[:directBytes], offset); err != nil {
			return 0, err
		}
		readBytes = int(directBytes)
	}
	count, err := r.file.ReadAt(data[readBytes:], offset+int64(readBytes))
	return readBytes + count, err
}

// readDirect fills data, which lies within the file's whole blocks.
func (r *fileReader) readDirect(data []byte, offset int64) error {
	buffer := transferBuffers.Get().(*transferBuffer)
	defer transferBuffers.Put(buffer)
	setDirectIO(r.file, true)
	defer setDirectIO(r.file, false)
	for len(data) > 0 {
		skippedBytes := int(offset & (blockBytes - 1))
		blocks := buffer[:min((skippedBytes+len(data)+blockBytes-1)/blockBytes*blockBytes, len(buffer))]
		if _, err := r.file.ReadAt(blocks, offset-int64(skippedBytes)); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		count := copy(data, blocks[skippedBytes:])
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}

func (r *fileReader) Close() error { return r.file.Close() }
