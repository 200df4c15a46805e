package job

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

func TestInterruptedRequestRecordsItsStream(t *testing.T) {
	for _, operation := range []protocol.Operation{protocol.OperationDelete, protocol.OperationPush} {
		ctx, cancel := context.WithCancel(t.Context())
		shards, transfer := &interruptingShards{cancelRequest: cancel}, NewTransfer("job", &fleet.Payload{}, Sender{}, protocol.Request{Operation: operation})
		service := &Service{Config: Config{Shards: shards, Clock: shards}, tasks: newStoppedRunner()}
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
