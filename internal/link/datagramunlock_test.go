package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

type memoryUnlockStore struct {
	requestID, receivedID             uint64
	isRequired, isGround, isCommitted bool
}

func (s *memoryUnlockStore) GetUnlockRequest() (uint64, bool) { return s.requestID, s.isRequired }
func (s *memoryUnlockStore) IsUnlockCommitted(uint64) bool    { return s.isCommitted }

func (s *memoryUnlockStore) ReceiveUnlock(unlockID uint64) bool {
	s.receivedID = unlockID
	return s.isGround
}

func TestUnlockIsEchoedOnlyAfterItsCommit(t *testing.T) {
	spaceStore, groundStore, twoWay := &memoryUnlockStore{requestID: 7}, &memoryUnlockStore{isGround: true}, path{rates: airtime.Rates{Send: 1e6, Receive: 1e6}}
	space, ground := &unlockExchange{store: spaceStore}, &unlockExchange{store: groundStore}
	sendSegment := func(now time.Duration, from, to *unlockExchange) {
		var builder segmentBuilder
		from.fillSegment(now, twoWay, &builder)
		received, err := decodeSegment(builder.plaintext)
		if err != nil {
			t.Fatal(err)
		}
		to.receiveContent(&received)
	}
	for now := time.Duration(0); now < maxOptionalUnlockRequests*minBootRequestInterval; now += minBootRequestInterval {
		sendSegment(now, space, ground)
		sendSegment(now, ground, space)
	}
	if groundStore.receivedID != 7 || spaceStore.receivedID != 0 || space.getDeadline(twoWay) != airtime.Never {
		t.Fatalf("the ground has %+v and the spacecraft %+v with deadline %s, expected no echo and no further request", groundStore, spaceStore, space.getDeadline(twoWay))
	}
	if spaceStore.isRequired = true; space.getDeadline(twoWay) == airtime.Never {
		t.Error("a required request is not repeated")
	}
	groundStore.isCommitted = true
	if sendSegment(time.Minute, ground, space); spaceStore.receivedID != 7 || ground.getDeadline(twoWay) != airtime.Never {
		t.Errorf("after the commit, the spacecraft has %+v, expected one echo of 7", spaceStore)
	}
}
