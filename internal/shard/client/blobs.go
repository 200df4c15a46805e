package client

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// GetBlobHost returns the host of a customer's blob store.
func (s *hostSet) GetBlobHost(customer fleet.CustomerID) *Host {
	return s.GetHost(s.FindBlobShard(customer))
}

// StartBlobCommand implements shard.BlobShards.
func (s recordService) StartBlobCommand(ctx context.Context, command blobtable.Command, body []byte) (wait func() (blobtable.Result, error)) {
	host := s.GetBlobHost(command.Customer)
	return loop.Start(ctx, host.config.Loop, func(done func(blobtable.Result, error)) func() {
		return host.StartBlobCall(command, body, rpc.GetCredential(ctx), done)
	})
}

// StartBlobCall is StartBlobCommand for code on the loop. A body waits for its turn for as long as the shard commits.
func (h *Host) StartBlobCall(command blobtable.Command, body []byte, credential rpc.Credential, done func(blobtable.Result, error)) (cancel func()) {
	options := h.getCallOptions()
	options.Credential, options.Body, options.IsUplink = credential, body, len(body) > 0
	stopProbes := func() {}
	cancelCall := protocol.MethodChangeBlobs.Call(h.router, h.FindBlobShard(command.Customer), command, options, func(reply protocol.BlobReply, _ []byte, err error) {
		stopProbes()
		done(reply.Result, (&protocol.StreamReply{Refusal: reply.Refusal}).GetError(err))
	})
	if options.IsUplink {
		stopProbes = h.startCommitProbes(command.Customer, func(err error) {
			cancelCall()
			done(blobtable.Result{}, err)
		})
	}
	return func() {
		stopProbes()
		cancelCall()
	}
}

// startCommitProbes calls onStall once the shard of a customer's blobs has committed nothing for SlowLeaderTimeout.
// The probe is a query, which waits for a commit, but not behind bodies.
func (h *Host) startCommitProbes(customer fleet.CustomerID, onStall func(error)) (stop func()) {
	options, cancelProbe := rpc.Options{Timeout: SlowLeaderTimeout - callTimeout}, func() {}
	var timer loop.Timer
	timer = h.config.Loop.NewTimer(func() {
		cancelProbe = protocol.MethodQueryBlobs.Call(h.router, h.FindBlobShard(customer), blobtable.Query{Customer: customer}, options, func(_ blobtable.Answer, _ []byte, err error) {
			if err != nil {
				onStall(err)
			} else {
				timer.Reset(callTimeout)
			}
		})
	})
	timer.Reset(callTimeout)
	return func() {
		timer.Stop()
		cancelProbe()
	}
}

// QueryBlobs implements shard.BlobShards.
func (s recordService) QueryBlobs(ctx context.Context, query blobtable.Query) (blobtable.Answer, error) {
	return protocol.MethodQueryBlobs.Invoke(ctx, s.GetBlobHost(query.Customer).router, s.FindBlobShard(query.Customer), query, s.getCallOptions())
}

// CallBlobLeader implements shard.BlobShards.
func (s recordService) CallBlobLeader(ctx context.Context, customer fleet.CustomerID, request []byte) ([]byte, error) {
	call := protocol.BlobLeaderCall{Customer: customer, Request: request}
	return protocol.MethodCallBlobLeader.Invoke(ctx, s.GetBlobHost(customer).router, s.FindBlobShard(customer), call, rpc.Options{IsLongPoll: true})
}

// ListRecordedBlobs implements shard.BlobShards. It asks every shard, because the registry may have lost a payload.
func (s recordService) ListRecordedBlobs(ctx context.Context, customer fleet.CustomerID) (map[fleet.Digest]bool, error) {
	digests, err := gatherFromShards(ctx, s.hostSet, s.ListShards(0, 0), protocol.MethodListRecordedBlobs, customer)
	isListed := map[fleet.Digest]bool{}
	for _, digest := range digests {
		isListed[digest] = true
	}
	return isListed, err
}

// ReadBlobChunk implements shard.BlobShards.
func (s recordService) ReadBlobChunk(ctx context.Context, location shard.BlobLocation) ([]byte, error) {
	host := s.GetBlobHost(location.Customer)
	return loop.Await(ctx, host.config.Loop, func(done func([]byte, error)) func() {
		host.StartBlobRead(location, done)
		return nil
	})
}

// StartBlobRead is ReadBlobChunk on the loop of GetBlobHost. A digest has one content, so any replica that has the blob will do, however old.
func (h *Host) StartBlobRead(location shard.BlobLocation, done func([]byte, error)) {
	local := h.config.FindReplica(h.FindBlobShard(location.Customer))
	if local == nil {
		h.readBlobFromLeader(location, done)
		return
	}
	timeout := h.config.Loop.NewTimer(func() { h.readBlobFromLeader(location, done) })
	timeout.Reset(LocalReadTimeout)
	local.ReadBlob(location, func(data []byte) {
		hasTimedOut := !timeout.IsArmed()
		switch timeout.Stop(); {
		case hasTimedOut:
		case data == nil:
			h.readBlobFromLeader(location, done)
		default:
			done(data, nil)
		}
	})
}

func (h *Host) readBlobFromLeader(location shard.BlobLocation, done func([]byte, error)) {
	group, transfer := h.FindBlobShard(location.Customer), &credit.Transfer{Customer: location.Customer, ByteCount: blobtable.MaxChunkBytes}
	transfer.OnStart = func() {
		protocol.MethodReadBlob.Call(h.router, group, location, h.getCallOptions(), func(failure protocol.Failure, data []byte, err error) {
			transfer.Finish()
			done(data, (&protocol.StreamReply{Failure: failure}).GetError(err))
		})
	}
	h.getReadWindow(h.router.GetLeader(group)).AddTransfer(transfer)
}
