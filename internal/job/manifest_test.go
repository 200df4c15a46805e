package job

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestEarlierListingDoesNotReplaceALaterOne(t *testing.T) {
	for requestedAt, expectedPutCount := range map[fleet.Time]int{99: 1, 100: 1, 101: 2} {
		shards := &recordingShards{}
		service := &Service{Config: Config{Shards: shards, Clock: shards}}
		for _, latest := range []listing{{RequestedAt: 100, ListedAt: 200}, {RequestedAt: requestedAt, ListedAt: 200}} {
			if err := service.saveListing(t.Context(), &Transfer{}, latest); err != nil {
				t.Fatal(err)
			}
		}
		if len(shards.puts) != expectedPutCount {
			t.Errorf("%d listings were stored with a second one of time %d, expected %d", len(shards.puts), requestedAt, expectedPutCount)
		}
	}
}

func TestManifestHasTheStoredListingAndLaterJobsSeparately(t *testing.T) {
	shards, payload := &recordingShards{}, &fleet.Payload{}
	service := &Service{Config: Config{Shards: shards, Clock: shards}}
	var compressed bytes.Buffer
	_ = protocol.WriteListing(&compressed, func(addFile func(protocol.Receipt) error) error {
		return addFile(protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "data/listed"}})
	})
	_ = service.saveListing(t.Context(), &Transfer{}, listing{RequestedAt: 100, ListedAt: 200, Compressed: compressed.Bytes()})
	for index, job := range []struct {
		id, path  string
		operation protocol.Operation
		state     api.JobState
		endedAt   fleet.Time
	}{
		{"earlier", "data/earlier", protocol.OperationPush, api.JobInstalled, 99},
		{"concurrent", "data/undone", protocol.OperationPush, api.JobInstalled, 150},
		{"deletion", "data/listed", protocol.OperationDelete, api.JobCompleted, 300},
		{"other-path", "logs", protocol.OperationPush, api.JobInstalled, 300},
		{"running", protocol.RootPath, protocol.OperationPushDirectory, "", 0},
	} {
		transfer := NewTransfer(job.id, payload, Sender{}, protocol.Request{File: protocol.File{Path: job.path}, Operation: job.operation, Version: int64(index + 1)})
		transfer.State, transfer.EndedAt, transfer.IsAutomatic = job.state, job.endedAt, true
		_ = service.saveTransfer(t.Context(), transfer)
	}
	manifest, err := service.GetManifest(t.Context(), payload, newOpenFilter("data"))
	if err != nil || len(manifest.Files) != 1 || manifest.Files[0].Path != "data/listed" {
		t.Errorf("the files are %+v with error %v, expected only data/listed", manifest.Files, err)
	}
	if expected := []string{"concurrent", "deletion", "running"}; !slices.EqualFunc(manifest.LaterJobs, expected, func(job api.LaterJob, id string) bool { return job.ID == id }) {
		t.Errorf("the later jobs are %+v, expected %v", manifest.LaterJobs, expected)
	}
}

func TestManifestSaysThatLaterJobsMayBeEvicted(t *testing.T) {
	shards, payload := &recordingShards{}, &fleet.Payload{}
	service := &Service{Config: Config{Shards: shards, Clock: shards}}
	var compressed bytes.Buffer
	_ = protocol.WriteListing(&compressed, func(func(protocol.Receipt) error) error { return nil })
	_ = service.saveListing(t.Context(), &Transfer{}, listing{RequestedAt: 100, ListedAt: 200, Compressed: compressed.Bytes()})
	for _, isEvicted := range []bool{true, false} {
		if manifest, err := service.GetManifest(t.Context(), payload, newOpenFilter("")); err != nil || (manifest.Message != "") != isEvicted {
			t.Errorf("isEvicted=%t: got the message %q and error %v", isEvicted, manifest.Message, err)
		}
		transfer := NewTransfer("listing", payload, Sender{}, protocol.Request{Operation: protocol.OperationList})
		transfer.State, transfer.EndedAt = api.JobCompleted, 201
		_ = service.saveTransfer(t.Context(), transfer)
	}
}

// answeredShards has delivered every stream, and got reply.
type answeredShards struct {
	recordingShards
	reply []byte
}

func (*answeredShards) WaitForOutcome(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: custody.StateDelivered}, nil
}

func (s *answeredShards) ReadReply(_ context.Context, _ fleet.StreamID, offset uint64) ([]byte, error) {
	if offset > 0 {
		return nil, io.EOF
	}
	return s.reply, nil
}

func TestListingThatArrivesDuringASuspensionWaits(t *testing.T) {
	shards := &answeredShards{reply: protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK})}
	service := &Service{Config: Config{Shards: shards, Clock: shards, GetRegistry: func() *fleet.Registry { return nil }}}
	err := service.settleAttempt(t.Context(), &Transfer{Request: protocol.Request{Operation: protocol.OperationList}})
	if !errors.Is(err, shard.ErrUnavailable) || len(shards.puts) > 0 {
		t.Errorf("the error is %v after %d writes, expected %v and none", err, len(shards.puts), shard.ErrUnavailable)
	}
}

func newOpenFilter(remotePath string) ManifestFilter {
	acceptPath := func(string) bool { return true }
	return ManifestFilter{Path: remotePath, CanSeePath: acceptPath, CanListPath: acceptPath, CanSeeJobsOf: func(fleet.EngineerID) bool { return true }}
}
