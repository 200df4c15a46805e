package shard

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestRefusedConnectionIsNotListed(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		stream := custody.Stream{IsEstablished: true, State: custody.StateCancelled, IsRefused: isRefused}
		if isListed := (StreamFilter{}).MatchesStream(&stream); isListed == isRefused {
			t.Errorf("with IsRefused %t, MatchesStream is %t", isRefused, isListed)
		}
	}
}
