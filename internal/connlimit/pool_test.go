package connlimit

import (
	"net/netip"
	"slices"
	"testing"
)

func TestPoolEvictsTheOldestConnectionOfTheLargestHost(t *testing.T) {
	var pool Pool[int]
	for key, source := range []string{"192.0.2.1", "2001:db8::1", "192.0.2.2", "2001:db8::2", "::ffff:192.0.2.2", "2001:db8::3", "192.0.2.3"} {
		pool.AddConnection(key, netip.MustParseAddr(source))
	}
	pool.RemoveConnection(6)
	pool.RemoveConnection(6)
	var evicted []int
	for pool.CountConnections() > 0 {
		evicted = append(evicted, pool.EvictConnection())
	}
	if expected := []int{1, 2, 3, 0, 4, 5}; !slices.Equal(evicted, expected) {
		t.Errorf("the order of eviction is %v, expected %v", evicted, expected)
	}
}
