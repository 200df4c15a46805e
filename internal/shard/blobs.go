package shard

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// BlobLocation is an offset in a blob.
type BlobLocation struct {
	Customer fleet.CustomerID
	Digest   fleet.Digest
	Offset   uint64
}

// BlobShards takes the calls of package blob to the shard of each customer's store. It is safe for concurrent use.
type BlobShards interface {
	// StartBlobCommand takes ownership of body, and returns at once. wait must be called. Calls with full chunks usually keep their order.
	// A disk without space gives a *RefusalError.
	StartBlobCommand(ctx context.Context, command blobtable.Command, body []byte) (wait func() (blobtable.Result, error))
	// QueryBlobs is linearizable.
	QueryBlobs(ctx context.Context, query blobtable.Query) (blobtable.Answer, error)
	// ReadBlobChunk returns, read-only, the bytes from location to the end of its chunk, or ErrNotFound.
	ReadBlobChunk(ctx context.Context, location BlobLocation) ([]byte, error)
	// ListRecordedBlobs returns the recordtable.Record.Blobs of a customer. It fails unless all shards answer, each linearizably.
	ListRecordedBlobs(ctx context.Context, customer fleet.CustomerID) (map[fleet.Digest]bool, error)
	// ListLedBlobStores returns the customers whose stores this gateway leads.
	ListLedBlobStores(ctx context.Context) ([]fleet.CustomerID, error)
	// CallBlobLeader returns the result of the handler on the gateway that leads a customer's store. It has no timeout, and is repeated to each new leader.
	CallBlobLeader(ctx context.Context, customer fleet.CustomerID, request []byte) ([]byte, error)
	// SetBlobLeaderHandler sets that handler, which has a goroutine for each call.
	SetBlobLeaderHandler(handler func(customer fleet.CustomerID, request []byte) []byte)
}
