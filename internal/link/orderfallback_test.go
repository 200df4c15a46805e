package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestStagedOpeningSkipsReleasedPredecessorsThatExpireBeforeLOS(t *testing.T) {
	const lasting, staged, contactEnd = 2, 8, fleet.Time(time.Hour)
	store := linktest.NewStore(t, nil)
	for index, margin := range []time.Duration{time.Minute, -time.Second, -time.Minute, time.Minute} {
		number := uint64(lasting + 2*index)
		store.OpenStream(number, 1, fleet.PriorityNormal, 1)
		stream := store.Streams[number]
		stream.IsReleased, stream.SendLimit, stream.Report.After, stream.Report.Spec.ConnectDeadline = true, 1, number-2, contactEnd.Add(margin)
	}
	sender, builder := newOutbox(store, contactEnd, func(*custody.LinkStream) bool { return false }), &chunk.Builder{LastOrder: new(uint64)}
	sender.updateStream(staged, readStream(store, staged))
	sender.cursors[staged].requested = 1
	sender.addPiece(builder, sender.cursors[staged], 1)
	decoded, err := chunk.DecodeSegment(builder.Plaintext)
	expected := custody.OrderFallback{Deadline: contactEnd.Add(-time.Second), After: lasting}
	if err != nil || len(decoded.Reports) != 1 || decoded.Reports[0].Fallback != expected {
		t.Errorf("the segment has the reports %+v and error %v, expected one with %+v", decoded.Reports, err, expected)
	}
}

func TestStagedOpeningNeverPostponesTheFallbackOfCustody(t *testing.T) {
	const released, unstaged, staged, contactEnd = 2, 4, 6, fleet.Time(time.Hour)
	deadline := contactEnd.Add(-time.Minute)
	for margin, expectedAfter := range map[time.Duration]uint64{-time.Second: 0, time.Second: released} {
		store := linktest.NewStore(t, nil)
		for number, connectDeadline := range map[uint64]fleet.Time{released: deadline.Add(margin), unstaged: deadline, staged: contactEnd.Add(time.Minute)} {
			store.OpenStream(number, 1, fleet.PriorityNormal, 1)
			stream := store.Streams[number]
			stream.IsReleased, stream.Report.After, stream.Report.Spec.ConnectDeadline = true, number-2, connectDeadline
		}
		store.Streams[staged].Report.Fallback = custody.OrderFallback{Deadline: deadline, After: released}
		sender := newOutbox(store, contactEnd, func(*custody.LinkStream) bool { return false })
		sender.updateStream(staged, readStream(store, staged))
		expected := custody.OrderFallback{Deadline: deadline, After: expectedAfter}
		if actual := sender.buildReport(sender.cursors[staged]).Fallback; actual != expected {
			t.Errorf("with margin %s, the fallback is %+v, expected %+v", margin, actual, expected)
		}
	}
}
