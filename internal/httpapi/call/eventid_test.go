package call

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOnlyCopiesOfOneEventShareAnID(t *testing.T) {
	local := custody.Event{Sequence: 1001, Time: 1000, Kind: custody.EventRefused, Reason: api.ReasonNoQuorum, Count: 1}
	committed, laterLocal, otherStream := local, local, local
	committed.Shard, committed.Sequence, laterLocal.Time, otherStream.Stream.Number = 2, 7, 1001, 1
	if localID, committedID := buildEventID(&local), buildEventID(&committed); localID != committedID {
		t.Errorf("the commit changed ID %s to %s", localID, committedID)
	}
	buildEvent := func(shard fleet.GroupID, sequence uint64, eventTime fleet.Time) custody.Event {
		return custody.Event{Shard: shard, Sequence: sequence, Time: eventTime, Kind: custody.EventRefused, Count: 1}
	}
	eventsByID := map[string]string{}
	for _, event := range []custody.Event{local, laterLocal, otherStream, buildEvent(1, 11, 5), buildEvent(1, 12, 5), buildEvent(11, 1, 5), buildEvent(2, 11, 5), buildEvent(1, 11, 6)} {
		id := buildEventID(&event)
		if earlier, isUsed := eventsByID[id]; isUsed {
			t.Errorf("ID %s belongs to both %s and %+v", id, earlier, event)
		}
		eventsByID[id] = fmt.Sprintf("%+v", event)
	}
}

func TestEventIDsAreEqualInEveryRelease(t *testing.T) {
	for reason, expectedID := range map[string]string{"queue_full": "evt_d724812c1af70486e8d1e71d6e942ca9", api.ReasonNoQuorum: "evt_6dab496cebaadb309b0574b7d3f14640"} {
		event := custody.Event{Shard: 2, Sequence: 7, Time: fleet.Time(time.Second), Kind: custody.EventRefused, Reason: reason, Customer: 3, Count: 1}
		if id := buildEventID(&event); id != expectedID {
			t.Errorf("reason %s gives ID %s, expected %s", reason, id, expectedID)
		}
	}
}
