package bodystore

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/wal"
)

func TestBulkBodiesEvictNoSmallWriteOfALeader(t *testing.T) {
	cache := Cache{CapacityBytes: 1 << 20}
	cache.EvictAll()
	small, large := wal.Location{Length: 100}, wal.Location{Length: 300 << 10}
	cache.AddBody(small, make([]byte, small.Length), true)
	for ; large.Offset < 10; large.Offset++ {
		cache.AddBody(large, make([]byte, large.Length), true)
	}
	if cache.bodies[small] == nil || len(cache.bodies) != 4 {
		t.Errorf("the cache has %d bodies, expected the small one and 3 large ones", len(cache.bodies))
	}
}
