package payloadstore

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/wal"
)

func TestBulkPayloadsEvictNoSmallWriteOfALeader(t *testing.T) {
	cache := Cache{CapacityBytes: 1 << 20}
	cache.EvictAll()
	small, large := wal.Location{Length: 100}, wal.Location{Length: 300 << 10}
	cache.AddPayload(small, make([]byte, small.Length), true)
	for ; large.Offset < 10; large.Offset++ {
		cache.AddPayload(large, make([]byte, large.Length), true)
	}
	if cache.payloads[small] == nil || len(cache.payloads) != 4 {
		t.Errorf("the cache has %d payloads, expected the small one and 3 large ones", len(cache.payloads))
	}
}
