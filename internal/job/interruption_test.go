package job

import (
	"context"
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

// No leader repeats the open of a deletion, which has no record before it.
func TestInterruptedDeletionRecordsItsStream(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	shards, transfer := &interruptingShards{cancelRequest: cancel}, NewTransfer("job", &fleet.Payload{}, Sender{}, protocol.Request{Operation: protocol.OperationDelete})
	service := &Service{Config: Config{Shards: shards, Clock: shards}}
	if err := service.createDeletion(ctx, transfer); err != nil {
		t.Errorf("the deletion gave %v, expected the record of its stream", err)
	} else if stored, err := decodeTransfer(shards.puts[len(shards.puts)-1].Record); err != nil || stored.Stream != 7 {
		t.Errorf("the deletion recorded stream %d with error %v, expected stream 7", stored.Stream, err)
	}
}
