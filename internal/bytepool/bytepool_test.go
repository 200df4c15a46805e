package bytepool

import (
	"bytes"
	"testing"
)

func TestSliceIsIntactUntilLastRelease(t *testing.T) {
	data := AllocateBytes(minBytes + 1)
	copy(data, bytes.Repeat([]byte{1}, len(data)))
	shared := NewShared(data)
	shared.AddUser().Release()
	if count := bytes.Count(data, []byte{1}); count != len(data) {
		t.Fatalf("%d of %d bytes are intact while a user remains", count, len(data))
	}
	shared.Release()
	if count := bytes.Count(data, []byte{poisonByte}); count != len(data) {
		t.Fatalf("%d of %d bytes are poisoned after the last release", count, len(data))
	}
	defer func() {
		if recover() == nil {
			t.Fatal("a further Release did not panic")
		}
	}()
	shared.Release()
}

func TestSliceOfAnyCapacityCanBeReleased(t *testing.T) {
	for _, byteCount := range []int{0, 1, minBytes - 1, minBytes, minBytes + 1, minBytes + pageBytes - 1, maxBytes, maxBytes + 1} {
		NewShared(make([]byte, byteCount)).Release()
		for _, requested := range []int{byteCount, byteCount + 1} {
			if length := len(AllocateBytes(requested)); length != requested {
				t.Fatalf("AllocateBytes(%d) returned %d bytes", requested, length)
			}
		}
	}
}
