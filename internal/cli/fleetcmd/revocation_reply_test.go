package fleetcmd

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestRevocationListsRepliesInDoubt(t *testing.T) {
	all := []api.Stream{
		{ID: "1-1", IsFromPayload: true, State: api.StateFailed, InDoubtBytes: 7},
		{ID: "1-3", IsFromPayload: true, State: api.StateFailed},
		{ID: "1-2", State: api.StateFailed, InDoubtBytes: 7},
	}
	if listed := appendRepliesInDoubt(nil, all); len(listed) != 1 || listed[0].ID != "1-1" {
		t.Errorf("listed %+v, expected only 1-1", listed)
	}
}
