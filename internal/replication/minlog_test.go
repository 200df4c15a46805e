package replication

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

func TestRecoveryWaitsOnlyForEntriesThatMayBeCommitted(t *testing.T) {
	const ownID, aheadID, voterIndex, aheadIndex = 1, 9, 260, 267
	for name, test := range map[string]struct {
		members                  raftlog.Members
		lastVoters               []uint64
		maxCommit, expectedIndex uint64
	}{
		"learner":                        {raftlog.Members{Voters: []uint64{1, 2}, Learners: []uint64{9}}, []uint64{1, 2}, 256, voterIndex},
		"learner with committed entries": {raftlog.Members{Voters: []uint64{1, 2}, Learners: []uint64{9}}, []uint64{1, 2}, 261, aheadIndex},
		"demoted voter before the seal":  {raftlog.Members{Voters: []uint64{1, 2}, Learners: []uint64{9}, FormerVoter: 9}, []uint64{1, 2}, 256, aheadIndex},
		"learner being promoted":         {raftlog.Members{Voters: []uint64{1, 2}, Learners: []uint64{9}}, []uint64{1, 2, 9}, 256, aheadIndex},
		"voter being removed":            {raftlog.Members{Voters: []uint64{1, 2, 3, 9}}, []uint64{1, 2, 3}, 256, aheadIndex},
		"removed fourth voter":           {raftlog.Members{Voters: []uint64{1, 2, 3}}, []uint64{1, 2, 3}, 256, voterIndex},
		"removed voter and a silent one": {raftlog.Members{Voters: []uint64{1, 2, 3, 4}}, []uint64{1, 2, 3, 4}, 256, aheadIndex},
		"removed third voter":            {raftlog.Members{Voters: []uint64{1, 2}}, []uint64{1, 2}, 256, aheadIndex},
	} {
		behind := &peerprotocol.Answer{Last: raftlog.Position{Term: 3, Index: voterIndex}}
		state := recoveryState{maxCommit: test.maxCommit, answers: map[uint64]*peerprotocol.Answer{2: behind, 3: behind, aheadID: {Last: raftlog.Position{Term: 3, Index: aheadIndex}}}}
		if actual := state.computeMinLog(&peerprotocol.Answer{Members: test.members, LastVoters: test.lastVoters}, ownID); actual.Index != test.expectedIndex {
			t.Errorf("%s: the required index is %d, expected %d", name, actual.Index, test.expectedIndex)
		}
	}
}
