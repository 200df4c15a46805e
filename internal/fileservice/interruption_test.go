package fileservice

import (
	"context"
	"strconv"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// interruptingShards cancels the request during OpenStream.
type interruptingShards struct {
	recordingShards
	cancelRequest func()
	streamState   custody.State
}

type emptyAttachment struct{ shard.Attachment }

func (emptyAttachment) Close() {}

func (emptyAttachment) GetInfo() custody.StreamInfo {
	return custody.StreamInfo{ID: fleet.StreamID{Number: 7}}
}

func (s *interruptingShards) OpenStream(context.Context, shard.OpenRequest) (shard.Attachment, error) {
	s.cancelRequest()
	return emptyAttachment{}, nil
}

func (s *interruptingShards) PutRecord(ctx context.Context, put custody.PutRecord) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.recordingShards.PutRecord(ctx, put)
}

func (s *interruptingShards) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: s.streamState}, nil
}

func TestInterruptedRequestRecordsItsStream(t *testing.T) {
	for _, operation := range []protocol.Operation{protocol.OperationDelete, protocol.OperationPush} {
		ctx, cancel := context.WithCancel(t.Context())
		shards, transfer := &interruptingShards{cancelRequest: cancel}, NewTransfer("job", &fleet.Payload{}, Sender{}, protocol.Request{Operation: operation})
		service := &Service{Config: Config{Shards: shards, Clock: shards}, tasks: map[taskKey]*task{{scope: transfer.scope, version: 1}: {}}}
		transfer.IsAutomatic = operation == protocol.OperationDelete
		err := service.CreateTransfer(ctx, transfer)
		if err == nil && operation == protocol.OperationPush {
			_, err = service.StartAttempt(ctx, transfer, AttemptOptions{BuildKey: strconv.Itoa})
		}
		if err != nil {
			t.Errorf("%s gave %v, expected the record of its stream", operation.GetName(), err)
		} else if stored, err := decodeTransfer(shards.puts[len(shards.puts)-1].Record); err != nil || stored.Stream != 7 {
			t.Errorf("%s recorded stream %d with error %v, expected stream 7", operation.GetName(), stored.Stream, err)
		}
	}
}

func TestManifestNamesARunningJobInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		streamState                  custody.State
		listedPath                   string
		isInDoubt, isMessageExpected bool
	}{
		"unconfirmed":  {custody.StateUnconfirmed, "", false, true},
		"resumed":      {custody.StateQueued, "", true, true},
		"queued":       {custody.StateQueued, "", false, false},
		"another path": {custody.StateUnconfirmed, "logs", false, false},
	} {
		shards, payload := &interruptingShards{streamState: test.streamState}, &fleet.Payload{}
		service := &Service{Config: Config{Shards: shards, Clock: shards}}
		transfer := NewTransfer("job", payload, Sender{}, protocol.Request{File: protocol.File{Path: "table"}, Operation: protocol.OperationPush, Version: 1})
		transfer.Stream, transfer.IsInDoubt = 7, test.isInDoubt
		_ = service.saveTransfer(t.Context(), transfer)
		if manifest, err := service.GetManifest(t.Context(), payload, test.listedPath); err != nil || (manifest.Message != "") != test.isMessageExpected {
			t.Errorf("%s: got the message %q and error %v, expected a message: %t", name, manifest.Message, err, test.isMessageExpected)
		}
	}
}

func (s *interruptingShards) ListStreams(_ context.Context, filter shard.StreamFilter) ([]custody.StreamInfo, error) {
	if filter.State != s.streamState {
		return nil, nil
	}
	return []custody.StreamInfo{{ID: fleet.StreamID{Number: 7}, State: s.streamState}}, nil
}

// streamCountingShards counts stream queries. Its streams from 1 to unconfirmedCount are unconfirmed, and the others are queued.
type streamCountingShards struct {
	recordingShards
	unconfirmedCount uint64
	queryCount       int
}

func (s *streamCountingShards) GetStream(_ context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	if s.queryCount++; id.Number <= s.unconfirmedCount {
		return custody.StreamInfo{State: custody.StateUnconfirmed}, nil
	}
	return custody.StreamInfo{State: custody.StateQueued}, nil
}

func (s *streamCountingShards) ListStreams(_ context.Context, filter shard.StreamFilter) (infos []custody.StreamInfo, err error) {
	s.queryCount++
	for number := s.unconfirmedCount; number > 0 && len(infos) < filter.Limit; number-- {
		infos = append(infos, custody.StreamInfo{ID: fleet.StreamID{Number: number}})
	}
	return infos, nil
}

func TestManifestQueriesStreamsOnce(t *testing.T) {
	// With 5,000, the list is truncated before the streams of the jobs.
	for unconfirmedCount, expectedQueryCount := range map[uint64]int{0: 1, 1: 1, 5000: 2} {
		shards, payload := &streamCountingShards{unconfirmedCount: unconfirmedCount}, &fleet.Payload{}
		service := &Service{Config: Config{Shards: shards, Clock: shards}}
		for index := range uint64(20) {
			name := strconv.FormatUint(index, 10)
			transfer := NewTransfer(name, payload, Sender{}, protocol.Request{File: protocol.File{Path: name}, Operation: protocol.OperationDelete, Version: 1})
			transfer.Stream = index + 1
			_ = service.saveTransfer(t.Context(), transfer)
		}
		manifest, err := service.GetManifest(t.Context(), payload, "")
		if err != nil || (manifest.Message != "") != (unconfirmedCount > 0) || shards.queryCount != expectedQueryCount {
			t.Errorf("%d unconfirmed streams gave message %q and error %v in %d queries, expected %d", unconfirmedCount, manifest.Message, err, shards.queryCount, expectedQueryCount)
		}
	}
}
