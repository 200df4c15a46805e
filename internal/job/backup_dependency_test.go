package job

import (
	"context"
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// dependencyShards has every stream in one state.
type dependencyShards struct {
	recordingShards
	state custody.State
	// jobID, unless empty, is the job of every stream.
	jobID string
}

func (s *dependencyShards) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	info := custody.StreamInfo{State: s.state, Label: s.jobID}
	if s.jobID != "" {
		info.Spec.PayloadAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), protocol.Port)
	}
	return info, nil
}

func TestBackupDropsOnlyADeliveredDependency(t *testing.T) {
	for state, expected := range map[custody.State]uint64{custody.StateDelivered: 0, custody.StateQueued: 2, custody.StateFailed: 2} {
		service := &Service{Config: Config{Shards: &dependencyShards{state: state}}}
		stored := &Transfer{StreamOptions: StreamOptions{After: 2}, Outcome: Outcome{State: api.JobExpired}, scope: recordtable.RecordScope{Kind: kindTransfer}}
		if err := service.saveTransfer(t.Context(), stored); err != nil {
			t.Fatal(err)
		}
		records, err := service.ExportJobs(t.Context(), 0)
		if err != nil || len(records) != 1 {
			t.Fatalf("ExportJobs = %+v, %v; expected one job", records, err)
		}
		if exported, err := decodeTransfer(records[0].Job.Record); err != nil || exported.After != expected {
			t.Errorf("with a %s dependency, After is %d with error %v, expected %d", state, exported.After, err, expected)
		}
	}
}

func TestBackupDropsOnlyADependencyWhoseJobHasSucceeded(t *testing.T) {
	for state, expected := range map[api.JobState]uint64{api.JobInstalled: 0, api.JobInterrupted: 2, api.JobFailed: 2, api.JobCommandFailed: 2} {
		service := &Service{Config: Config{Shards: &dependencyShards{state: custody.StateDelivered, jobID: "first"}}}
		if err := service.saveTransfer(t.Context(), &Transfer{JobID: "first", Outcome: Outcome{State: state}, scope: recordtable.RecordScope{Kind: kindTransfer}}); err != nil {
			t.Fatal(err)
		}
		dependent := &Transfer{JobID: "second", StreamOptions: StreamOptions{After: 2}}
		if err := service.dropSatisfiedDependency(t.Context(), dependent); err != nil || dependent.After != expected {
			t.Errorf("with a %s dependency, After is %d with error %v, expected %d", state, dependent.After, err, expected)
		}
	}
}
