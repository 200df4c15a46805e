package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/spool"
)

func TestSpacecraftGetsItsClockAndPermitsInLinkTime(t *testing.T) {
	for _, offset := range []time.Duration{-30 * time.Minute, 30 * time.Minute} {
		p := newPair(t, 1)
		p.ground.store.TimeOffset = offset
		p.spaceLink.config.GetTimeBounds = func() (earliest, latest fleet.Time) {
			return fleet.Time(p.getTime() - offset), fleet.Time(p.getTime() - offset)
		}
		p.onTime = func(received fleet.Time, maxAge time.Duration) {
			if age := p.getTime() - offset - time.Duration(received); age < 0 || age > maxAge {
				t.Errorf("offset %s: a time that is %s old has maxAge %s", offset, age, maxAge)
			}
		}
		p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 100)
		p.waitUntilDrained(5 * time.Second)
		selected, now := p.spaceLink.selected, fleet.Time(p.getTime())
		if actual, expected := selected.permits[0].End, p.contacts[0].End.Add(permitGrace-offset); actual != expected {
			t.Errorf("offset %s: the permit ends at %s, expected %s", offset, actual, expected)
		}
		selected.state.NextListener = spool.Window{Start: now, End: now.Add(time.Minute)}
		if hasListener, _ := p.spaceLink.updateListener(p.getTime()); !hasListener {
			t.Errorf("offset %s: a receive-only contact at the current cluster time is not in progress", offset)
		}
	}
}
