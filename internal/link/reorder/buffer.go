// Package reorder keeps the received bytes of streams that follow a hole, in memory and then on disk.
//
// It is a cache: nothing in it was acknowledged, so losing any of it costs only a retransmission.
// Its types are used on one loop.
package reorder

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

const (
	// pieceOverheadBytes is roughly the memory of a piece apart from its bytes and ExtraBytes.
	pieceOverheadBytes = 256
	// A stream's pieces go to disk together, once they have minBlockBytes.
	minBlockBytes = 64 << 10
	// MaxDiskBytes bounds the blocks. A piece counts as at least minChargedBytes, which also bounds the memory of their index.
	MaxDiskBytes    = 512 << 20
	minChargedBytes = 8 << 10
)

// Piece is bytes of one stream.
type Piece[T any] struct {
	Offset uint64
	Data   []byte
	// Details stays in memory, where it takes ExtraBytes beyond its own size.
	Details    T
	ExtraBytes int

	length int
	// block is nil while Data is in memory.
	block *block[T]
}

func (p *Piece[T]) countMemoryBytes() int { return p.length + p.ExtraBytes + pieceOverheadBytes }

// block is one file, with the bytes of pieces.
type block[T any] struct {
	file         file
	pieces       []*Piece[T]
	chargedBytes int
}

type stream[T any] struct {
	// pieces is sorted by Offset.
	pieces      []*Piece[T]
	memoryBytes int
}

// Buffer holds pieces. The zero value is empty, and uses only memory.
type Buffer[T any] struct {
	// Disk may be nil.
	Disk *Disk

	streams                map[uint64]*stream[T]
	memoryBytes, diskBytes int
	isLoading              bool
}

// IsEmpty reports whether the buffer holds no piece.
func (b *Buffer[T]) IsEmpty() bool { return len(b.streams) == 0 }

// ListStreams returns the streams that have a piece, sorted.
func (b *Buffer[T]) ListStreams() []uint64 { return slices.Sorted(maps.Keys(b.streams)) }

// HasPieceFrom reports whether a stream has a piece at or beyond offset.
func (b *Buffer[T]) HasPieceFrom(number, offset uint64) bool {
	s := b.streams[number]
	return s != nil && s.pieces[len(s.pieces)-1].Offset >= offset
}

// AddPiece copies a piece, unless it is a repeat. It reports false if the buffer already takes over maxMemoryBytes.
func (b *Buffer[T]) AddPiece(number uint64, piece Piece[T], maxMemoryBytes int) (isAccepted bool) {
	s := cmp.Or(b.streams[number], &stream[T]{})
	index, isFound := slices.BinarySearchFunc(s.pieces, piece.Offset, func(other *Piece[T], offset uint64) int { return cmp.Compare(other.Offset, offset) })
	if isFound && s.pieces[index].length >= len(piece.Data) {
		return true
	}
	if b.memoryBytes > maxMemoryBytes/2 {
		b.writeBlock(s)
	}
	if b.memoryBytes > maxMemoryBytes {
		return false
	}
	if b.streams == nil {
		b.streams = map[uint64]*stream[T]{}
	}
	piece.Data, piece.length = bytes.Clone(piece.Data), len(piece.Data)
	b.streams[number], s.pieces = s, slices.Insert(s.pieces, index, &piece)
	b.addMemory(s, piece.countMemoryBytes())
	return true
}

func (b *Buffer[T]) addMemory(s *stream[T], byteCount int) {
	s.memoryBytes, b.memoryBytes = s.memoryBytes+byteCount, b.memoryBytes+byteCount
}

// writeBlock moves the pieces that a stream has in memory to the disk, if that has room.
func (b *Buffer[T]) writeBlock(s *stream[T]) {
	if b.Disk == nil || s.memoryBytes < minBlockBytes || b.diskBytes >= MaxDiskBytes || b.Disk.isBusy() {
		return
	}
	written, data := &block[T]{}, make([]byte, 0, s.memoryBytes)
	for index := len(s.pieces) - 1; s.memoryBytes > 0; index-- {
		if piece := s.pieces[index]; piece.block == nil {
			data, written.pieces = append(data, piece.Data...), append(written.pieces, piece)
			piece.Data, piece.block, written.chargedBytes = nil, written, written.chargedBytes+max(piece.length, minChargedBytes, 32*piece.ExtraBytes)
			b.addMemory(s, -piece.countMemoryBytes())
		}
	}
	written.file, b.diskBytes = b.Disk.writeFile(data), b.diskBytes+written.chargedBytes
}

// TakePiece removes and returns a stream's first piece, if that starts at or before end, and is in memory.
// isOnDisk says that only the last condition fails.
func (b *Buffer[T]) TakePiece(number, end uint64) (piece *Piece[T], isOnDisk bool) {
	s := b.streams[number]
	if s == nil || s.pieces[0].Offset > end {
		return nil, false
	}
	if piece = s.pieces[0]; piece.block != nil {
		return nil, true
	}
	if s.pieces[0], s.pieces = nil, s.pieces[1:]; len(s.pieces) == 0 {
		delete(b.streams, number)
	}
	b.addMemory(s, -piece.countMemoryBytes())
	return piece, false
}

// IsLoading reports whether a LoadPiece is in progress.
func (b *Buffer[T]) IsLoading() bool { return b.isLoading }

// LoadPiece calls done once a stream's first piece, if it has one, is in memory or is lost. IsLoading must be false.
func (b *Buffer[T]) LoadPiece(number uint64, done func()) {
	s := b.streams[number]
	if s == nil || s.pieces[0].block == nil {
		done()
		return
	}
	loaded := s.pieces[0].block
	b.isLoading = true
	b.Disk.readFile(loaded.file, func(data []byte) {
		switch b.isLoading = false; {
		case loaded.pieces == nil:
		case data == nil:
			b.removePieces(number, func(piece *Piece[T]) bool { return piece.block == loaded })
		default:
			for _, piece := range loaded.pieces {
				piece.Data, piece.block, data = data[:piece.length:piece.length], nil, data[piece.length:]
				b.addMemory(s, piece.countMemoryBytes())
			}
			b.removeBlock(loaded)
		}
		done()
	})
}

// RemoveStream drops all pieces of a stream.
func (b *Buffer[T]) RemoveStream(number uint64) {
	b.removePieces(number, func(*Piece[T]) bool { return true })
}

// FreeMemory drops the pieces that are not on disk.
func (b *Buffer[T]) FreeMemory() {
	for number, s := range b.streams {
		if s.memoryBytes > 0 {
			b.removePieces(number, func(piece *Piece[T]) bool { return piece.block == nil })
		}
	}
}

// removePieces requires that isSelected is the same for all pieces of a block.
func (b *Buffer[T]) removePieces(number uint64, isSelected func(*Piece[T]) bool) {
	s := b.streams[number]
	if s == nil {
		return
	}
	s.pieces = slices.DeleteFunc(s.pieces, func(piece *Piece[T]) bool {
		switch {
		case !isSelected(piece):
			return false
		case piece.block == nil:
			b.addMemory(s, -piece.countMemoryBytes())
		case piece.block.pieces != nil:
			b.removeBlock(piece.block)
		}
		return true
	})
	if len(s.pieces) == 0 {
		delete(b.streams, number)
	}
}

func (b *Buffer[T]) removeBlock(removed *block[T]) {
	b.Disk.removeFile(removed.file)
	removed.pieces, b.diskBytes = nil, b.diskBytes-removed.chargedBytes
}
