package fileservice

import (
	"context"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// dependencyShards has every stream in one state.
type dependencyShards struct {
	recordingShards
	state custody.State
}

func (s *dependencyShards) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: s.state}, nil
}

func TestBackupDropsOnlyADeliveredDependency(t *testing.T) {
	for state, expected := range map[custody.State]uint64{custody.StateDelivered: 0, custody.StateQueued: 2, custody.StateFailed: 2} {
		service := &Service{Config: Config{Shards: &dependencyShards{state: state}}}
		stored := &Transfer{StreamOptions: StreamOptions{After: 2}, Outcome: Outcome{State: api.JobExpired}, scope: custody.RecordScope{Kind: kindTransfer}}
		if err := service.saveTransfer(t.Context(), stored); err != nil {
			t.Fatal(err)
		}
		records, err := service.ExportJobs(t.Context())
		if err != nil || len(records) != 1 {
			t.Fatalf("ExportJobs = %+v, %v; expected one job", records, err)
		}
		if exported, err := decodeTransfer(records[0].Job.Record); err != nil || exported.After != expected {
			t.Errorf("with a %s dependency, After is %d with error %v, expected %d", state, exported.After, err, expected)
		}
	}
}
