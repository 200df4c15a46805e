package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

// memoryBootStore commits at once.
type memoryBootStore struct {
	id                    uint64
	isNeeded, isCommitted bool
}

func (s *memoryBootStore) NeedsPreviousBoot() bool         { return s.isNeeded }
func (s *memoryBootStore) GetPreviousBoot() (uint64, bool) { return s.id, s.isCommitted }
func (s *memoryBootStore) SavePreviousBoot(id uint64)      { s.id, s.isNeeded = id, false }

func TestPreviousBootIsRequestedUntilTheGroundHasCommittedThisOne(t *testing.T) {
	spaceStore, groundStore, twoWay := &memoryBootStore{isNeeded: true}, &memoryBootStore{id: 1 << 63}, path{rates: airtime.Rates{Send: 1e6, Receive: 1e6}}
	space, ground := &bootExchange{store: spaceStore}, &bootExchange{store: groundStore}
	exchangeSegments := func(now time.Duration) {
		for _, ends := range [][2]*bootExchange{{space, ground}, {ground, space}} {
			var builder segmentBuilder
			ends[0].fillSegment(now, twoWay, &builder)
			received, err := decodeSegment(builder.plaintext)
			if err != nil {
				t.Fatal(err)
			}
			ends[1].receiveContent(&received)
		}
	}
	if exchangeSegments(0); !spaceStore.isNeeded || space.getDeadline(twoWay) != minBootRequestInterval {
		t.Fatalf("before the commit, the spacecraft has %+v, and repeats its request at %s", spaceStore, space.getDeadline(twoWay))
	}
	groundStore.isCommitted = true
	if exchangeSegments(minBootRequestInterval); spaceStore.id != groundStore.id || min(space.getDeadline(twoWay), ground.getDeadline(twoWay)) != airtime.Never {
		t.Errorf("the spacecraft has %+v, expected boot %d and no further segment", spaceStore, groundStore.id)
	}
}
