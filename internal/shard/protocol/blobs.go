package protocol

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// The calls of blob stores, and of the streams that refer to them.
const (
	MethodChangeBlobs       rpc.Method[blobtable.Command, BlobReply]      = "change_blobs"
	MethodQueryBlobs        rpc.Method[blobtable.Query, blobtable.Answer] = "query_blobs"
	MethodReadBlob          rpc.Method[shard.BlobLocation, Failure]       = "read_blob"
	MethodCallBlobLeader    rpc.Method[BlobLeaderCall, []byte]            = "call_blob_leader"
	MethodListRecordedBlobs rpc.Method[fleet.CustomerID, []fleet.Digest]  = "list_recorded_blobs"
	MethodFill              rpc.Method[FillCall, StreamReply]             = "fill"
)

// BlobReply has a Refusal if the command was not proposed.
type BlobReply struct {
	blobtable.Result
	Refusal *shard.RefusalError `cbor:",omitempty"`
}

// BlobLeaderCall has the arguments of shard.BlobShards.CallBlobLeader.
type BlobLeaderCall struct {
	Customer fleet.CustomerID
	Request  []byte
}

// FillCall has the arguments of shard.RecordStore.FillStream.
type FillCall struct {
	Stream fleet.StreamID
	Fill   custody.Fill
}

// FindBlobShard returns the shard of a customer's blob store, which no later shard changes.
func (v RegistryView) FindBlobShard(customer fleet.CustomerID) fleet.GroupID {
	return fleet.GroupID(int(customer)%max(v.GetRegistry().CountOriginalShards(), 1) + 1)
}
