package reorder

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const pieceBytes, maxMemoryBytes = 10_000, 400_000

type fixture struct {
	Buffer[uint64]
	scheduler *loop.Scheduler
	fs        *vfs.Memory
}

func newFixture() *fixture {
	f := &fixture{scheduler: loop.NewScheduler(1), fs: vfs.NewMemory()}
	f.Disk = NewDisk(f.scheduler.NewLoop(), f.fs)
	return f
}

func buildData(number, index uint64) []byte {
	return bytes.Repeat([]byte{byte(number), byte(index)}, pieceBytes/2)
}

func (f *fixture) addPiece(number, index uint64) bool {
	defer f.scheduler.RunFor(time.Second)
	return f.AddPiece(number, Piece[uint64]{Offset: index * pieceBytes, Data: buildData(number, index), Details: index}, maxMemoryBytes)
}

// takePieces checks and counts all pieces of a stream.
func (f *fixture) takePieces(t *testing.T, number uint64) (pieceCount int) {
	for nextIndex := uint64(0); ; {
		piece, isOnDisk := f.TakePiece(number, 1<<40)
		switch {
		case isOnDisk:
			f.LoadPiece(number, func() {})
			f.scheduler.RunFor(time.Second)
		case piece == nil:
			return pieceCount
		case piece.Details < nextIndex || piece.Offset != piece.Details*pieceBytes || !bytes.Equal(piece.Data, buildData(number, piece.Details)):
			t.Fatalf("piece %d of stream %d is at offset %d, out of order, or has other bytes", piece.Details, number, piece.Offset)
		default:
			nextIndex, pieceCount = piece.Details+1, pieceCount+1
		}
	}
}

func (f *fixture) requireEmpty(t *testing.T) {
	t.Helper()
	f.scheduler.RunFor(time.Second)
	if names, _ := f.fs.ListFiles(); len(names) > 0 || !f.IsEmpty() || f.memoryBytes != 0 || f.diskBytes != 0 {
		t.Errorf("files %v, %d streams, %d bytes of memory and %d of disk remain, expected none", names, len(f.streams), f.memoryBytes, f.diskBytes)
	}
}

func TestShuffledAndRepeatedPiecesReturnOnceAndInOrder(t *testing.T) {
	const pieceCount = 200
	for seed := range uint64(5) {
		f := newFixture()
		for _, value := range rand.New(rand.NewPCG(seed, 0)).Perm(6 * pieceCount) {
			if !f.addPiece(uint64(value%3), uint64(value/6)) || f.memoryBytes > maxMemoryBytes {
				t.Fatalf("seed %d: a piece was refused, or memoryBytes is %d", seed, f.memoryBytes)
			}
		}
		if actual, expected := [2]int{f.takePieces(t, 0), f.takePieces(t, 1)}, [2]int{pieceCount, pieceCount}; actual != expected {
			t.Errorf("seed %d: the streams returned %v pieces, expected %v", seed, actual, expected)
		}
		f.LoadPiece(2, func() {})
		f.RemoveStream(2)
		f.requireEmpty(t)
	}
}

func TestDamagedOrUnwrittenBlockIsDropped(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		f := newFixture()
		if isDiskFull {
			f.fs.SetCapacity(minFreeBytes - 1)
		}
		for index := range uint64(30) { // The first 20 make a block.
			f.addPiece(1, index)
		}
		if !isDiskFull {
			f.fs.ModifyFile(filePrefix+"1", func(data []byte) []byte { return append(data[1:], 0xff) })
		}
		if pieceCount := f.takePieces(t, 1); pieceCount != 10 {
			t.Errorf("%d pieces returned with isDiskFull %t, expected 10", pieceCount, isDiskFull)
		}
		f.requireEmpty(t)
	}
}

func TestFullBufferRefusesPiecesAndANewProcessRemovesItsFiles(t *testing.T) {
	f, pieceCount := newFixture(), uint64(0)
	for f.diskBytes = MaxDiskBytes - 1; f.addPiece(1, pieceCount) && pieceCount < 100; pieceCount++ {
	}
	if names, _ := f.fs.ListFiles(); pieceCount != 60 || len(names) != 1 {
		t.Errorf("the buffer took %d pieces and has files %v, expected 60 and one file", pieceCount, names)
	}
	f.Buffer = Buffer[uint64]{Disk: NewDisk(f.scheduler.NewLoop(), f.fs)}
	f.requireEmpty(t)
}
