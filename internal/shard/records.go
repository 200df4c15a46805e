package shard

import (
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	files "github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ErrRecordLimit reports that a scope has too many pending records.
var ErrRecordLimit = errors.New("the customer has too many unfinished jobs on the spacecraft")

// RecordStore is the state of the services that the gateways run for customers. It is safe for concurrent use.
type RecordStore interface {
	// PutRecord fails with ErrConflict if the record has changed, which a repeat of this call may have done.
	PutRecord(ctx context.Context, put custody.PutRecord) error
	// ListRecords is linearizable.
	ListRecords(ctx context.Context, filter recordtable.RecordFilter) ([]recordtable.Record, error)
	// FillStream admits and saves the whole content of an empty stream, and does nothing with another stream.
	// A *RefusalError has failed the stream, and each repeat gets one too.
	FillStream(ctx context.Context, id fleet.StreamID, fill custody.Fill) error
	// SetExportHandler has the shards that this gateway leads offer handler the inbox streams of customers with a bucket, instead
	// of storing them. It runs on several loops at once, so it must not block.
	SetExportHandler(handler func(BufferedStream))
	// SetTransferQueryHandler has those shards pass handler the queries of file agents. It must not block either.
	SetTransferQueryHandler(handler func(TransferQuery))
	// ListLeaderWork describes the shards that this gateway leads, or has just led. It makes no call.
	ListLeaderWork(ctx context.Context) (LeaderWork, error)
}

// BufferedStream is a complete inbox stream whose end is only in its leader's memory.
type BufferedStream struct {
	// Info.ReplySavedBytes is the stream's length.
	Info custody.StreamInfo
	// Chunks are read-only, and start at Offset. Service.ReadReply has the earlier bytes.
	Offset uint64
	Chunks [][]byte
	// Finish must be called once, and does not block. If isExported, the spacecraft may free the stream. Otherwise the replicas get it.
	Finish func(isExported bool)
}

// TransferQuery is a file agent's query for the state of its transfers.
type TransferQuery struct {
	// Info describes the stream that has the query.
	Info      custody.StreamInfo
	Transfers []files.Transfer
	// Finish must be called once, and does not block. The inbox streams with renewedNumbers get a new retention before the agent gets states.
	Finish func(states []files.TransferState, renewedNumbers []uint64)
}

// LeaderWork is what a gateway's services have to do.
type LeaderWork struct {
	PendingRecords []recordtable.Record
	// DownlinkScopes, without Kind, has each customer with a bucket and each spacecraft from which it has bytes in custody.
	DownlinkScopes []recordtable.RecordScope
}
