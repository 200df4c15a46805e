package client

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// PutRecord implements RecordStore.
func (s recordService) PutRecord(ctx context.Context, put custody.PutRecord) error {
	put.Record.LostAt = 0
	spacecraft, group := put.Record.Spacecraft, s.FindShard(put.Record.Spacecraft)
	if spacecraft == recordtable.NoSpacecraft {
		spacecraft, group = 0, s.FindBlobShard(put.Record.Customer)
	}
	command, options := custody.Command{Stream: fleet.StreamID{Spacecraft: spacecraft}, Operation: &put}, s.getCallOptions()
	options.Credential = rpc.GetCredential(ctx)
	host := s.GetHost(group)
	_, err := loop.Await(ctx, host.config.Loop, func(done func(struct{}, error)) func() {
		return protocol.MethodCommand.Call(host.router, group, command, options, func(reply protocol.StreamReply, _ []byte, err error) {
			done(struct{}{}, reply.GetError(err))
		})
	})
	return err
}

// FillStream implements RecordStore.
func (s recordService) FillStream(ctx context.Context, id fleet.StreamID, fill custody.Fill) error {
	call := protocol.FillCall{Stream: id, Fill: fill}
	reply, err := protocol.MethodFill.Invoke(ctx, s.GetSpacecraftHost(id.Spacecraft).router, s.FindShard(id.Spacecraft), call, s.getCallOptions())
	return reply.GetError(err)
}

// ListRecords implements RecordStore.
func (s recordService) ListRecords(ctx context.Context, filter recordtable.RecordFilter) ([]recordtable.Record, error) {
	return gatherFromShards(ctx, s.hostSet, s.ListShards(filter.Customer, filter.Spacecraft), protocol.MethodListRecords, filter)
}
