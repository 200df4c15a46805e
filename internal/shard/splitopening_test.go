package shard

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestStreamIsNotOfferedWithAPartOfItsOpening(t *testing.T) {
	g := startGroundLeader(t)
	side := newOnboardSide(g.findQueueLeader(g.requireOpen("").GetInfo().ID.Spacecraft))
	for _, test := range []struct {
		onBoardBytes, savedBytes uint64
		isDelayExpected          bool
	}{{150, 200, true}, {200, 200, false}, {1500, 1 << 20, true}, {custody.OpeningBytes, 1 << 20, false}} {
		stream := custody.Stream{In: custody.Inbound{Buffer: custody.Buffer{Saved: test.onBoardBytes}, PeerSaved: test.savedBytes}}
		if isDelayed := side.mustDelayOffer(&stream); isDelayed != test.isDelayExpected {
			t.Errorf("%+v gave mustDelayOffer %t", test, isDelayed)
		}
	}
}
