package server

import (
	"context"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file serves the blob stores in a shard.

type blobChangeCall = rpc.Incoming[blobtable.Command, protocol.BlobReply]

// chunkQueues has, for each replica, the calls whose chunks wait for a lagging follower, in their order.
type chunkQueues map[*replica][]*blobChangeCall

func (h *Host) registerBlobHandlers() {
	handleMethod(h, protocol.MethodChangeBlobs, chunkQueues{}.handleChangeBlobs)
	handleMethod(h, protocol.MethodQueryBlobs, withBarrier((*replica).handleQueryBlobs))
	handleMethod(h, protocol.MethodReadBlob, (*replica).handleReadBlob)
	handleMethod(h, protocol.MethodCallBlobLeader, (*replica).handleCallBlobLeader)
	handleMethod(h, protocol.MethodListRecordedBlobs, withBarrier((*replica).handleListRecordedBlobs))
	handleMethod(h, protocol.MethodFill, (*replica).handleFill)
}

func (queues chunkQueues) handleChangeBlobs(r *replica, call *blobChangeCall) {
	if len(call.Body) == 0 {
		r.proposeBlobCommand(call, func(*custody.Result) {})
	} else if queues[r] = append(queues[r], call); len(queues[r]) == 1 {
		queues.requestCredit(r)
	}
}

// requestCredit admits chunks to the log as a bulk.Proposer does the bytes of uploads.
func (queues chunkQueues) requestCredit(r *replica) {
	if r.IsServing() && r.group.IsThrottled(true) {
		r.host.config.Loop.NewTimer(func() { queues.requestCredit(r) }).Reset(bulk.RetryInterval)
		return
	}
	calls := queues[r]
	delete(queues, r)
	for _, call := range calls {
		transfer := &credit.Transfer{Customer: call.Request.Customer, ByteCount: int64(len(call.Body))}
		transfer.OnStart = func() {
			inFlightBytes := r.writeWindow.CountInFlightBytes()
			r.proposeBlobCommand(call, func(result *custody.Result) {
				if result != nil {
					r.writeWindow.RecordBulkDelay(len(call.Body), inFlightBytes, true)
				}
				transfer.Finish()
			})
		}
		r.writeWindow.AddBulkTransfer(transfer)
	}
}

// proposeBlobCommand always calls done, with nil unless the command is applied under this leadership.
func (r *replica) proposeBlobCommand(call *blobChangeCall, done func(*custody.Result)) {
	command := call.Request
	command.QuotaBytes = r.host.getQuota(command.Customer).BlobBytes
	switch {
	case !call.IsPending():
		done(nil)
	case command.Append != nil && r.countNewBlobBytes(&command, len(call.Body)) > uint64(r.countUnpromisedDiskBytes(command.Customer)):
		r.host.Counters.Refusals.Add(1)
		call.Reply(protocol.BlobReply{Refusal: &shard.RefusalError{Reason: shard.ReasonDiskFull, RetryAt: r.host.config.Clock.Now().Add(defaultRetryDelay)}}, nil)
		done(nil)
	default:
		r.SubmitProposal(custody.Command{Operation: &custody.ChangeBlobs{Command: command}}, call.Body, func(result *custody.Result) {
			if result != nil {
				call.Reply(protocol.BlobReply{Result: result.Blob}, nil)
			}
			done(result)
		})
	}
}

// countNewBlobBytes returns the disk space that an Append needs, with the rest of its upload.
func (r *replica) countNewBlobBytes(command *blobtable.Command, bodyBytes int) uint64 {
	savedBytes := r.machine.GetBlobTable().AnswerQuery(blobtable.Query{Customer: command.Customer, UploadID: command.Append.UploadID}).Bytes
	return max(uint64(bodyBytes), max(command.Append.ExpectedBytes, savedBytes)-savedBytes)
}

func (r *replica) handleQueryBlobs(call *rpc.Incoming[blobtable.Query, blobtable.Answer]) {
	customer, view := call.Request.Customer, r.machine.GetBlobTable().GetView()
	usedBytes, quotaBytes := r.machine.GetBlobTable().GetUsedBytes()[customer], r.host.getQuota(customer).BlobBytes
	freeBytes := min(quotaBytes-min(usedBytes, quotaBytes), uint64(r.countUnpromisedDiskBytes(customer)))
	call.ReplyInBackground(func() blobtable.Answer {
		answer := view.AnswerQuery(call.Request)
		answer.UsedBytes, answer.QuotaBytes, answer.FreeBytes = usedBytes, quotaBytes, freeBytes
		return answer
	})
}

func (r *replica) findBlob(location shard.BlobLocation) *blobtable.Blob {
	if blob := r.machine.GetBlobTable().GetBlob(location.Customer, location.Digest); blob != nil && location.Offset < blob.Chunks.CountBytes() {
		return blob
	}
	return nil
}

// ReadBlob implements client.LocalReplica. A leader removes a blob of which no replica can read a chunk.
func (r *replica) ReadBlob(location shard.BlobLocation, done func(data []byte)) {
	blob := r.findBlob(location)
	if blob == nil || r.isStaleFollower() {
		done(nil)
		return
	}
	chunk, start := blob.Chunks.FindChunk(location.Offset)
	r.log.ReadBodies([]commandlog.Body{{Reference: chunk.Reference, Length: int(chunk.End - start)}}, func(parts [][]byte, mayRetry bool) {
		if !mayRetry && r.observeRead(chunk.Reference, parts[0] != nil) {
			loss := &blobtable.Command{Customer: location.Customer, Lose: &blobtable.Lose{Digest: location.Digest, Reference: chunk.Reference}}
			r.ProposeCommand(custody.Command{Operation: &custody.ChangeBlobs{Command: *loss}}, nil, nil)
		}
		if parts[0] == nil {
			done(nil)
		} else {
			done(parts[0][location.Offset-start:])
		}
	})
}

func (r *replica) handleReadBlob(call *rpc.Incoming[shard.BlobLocation, protocol.Failure]) {
	r.ReadBlob(call.Request, func(data []byte) {
		if data != nil {
			call.Reply(0, data)
			return
		}
		r.runAfterBarrier(func() {
			if r.findBlob(call.Request) == nil {
				call.Reply(protocol.ReplyNotFound.Failure, nil)
			} else if call.IsPending() {
				r.host.config.Loop.NewTimer(func() { r.handleReadBlob(call) }).Reset(leader.ReadRetryDelay)
			}
		})
	})
}

func (r *replica) handleListRecordedBlobs(call *rpc.Incoming[fleet.CustomerID, []fleet.Digest]) {
	view, now, registry := r.machine.GetRecordView(), r.host.config.Clock.Now(), r.host.config.GetRegistry()
	isCustomerRemoved := registry.GetTombstone(fleet.TombstoneKey{Customer: call.Request}).Name != ""
	call.ReplyInBackground(func() []fleet.Digest {
		return view.ListBlobs(call.Request, now, func(id fleet.SpacecraftID, address netip.Addr) bool {
			present := registry.GetPayloadByAddress(address) // Another payload can have got the address.
			isPayloadRemoved := registry.GetTombstone(fleet.TombstoneKey{Spacecraft: id, PayloadAddress: address}).Name != "" && (present == nil || present.Customer != call.Request)
			return isCustomerRemoved || registry.IsSpacecraftRemoved(id) || isPayloadRemoved
		})
	})
}

// SetBlobLeaderHandler implements shard.BlobShards.
func (n *Node) SetBlobLeaderHandler(handler func(fleet.CustomerID, []byte) []byte) {
	n.blobHandler.Store(&handler)
}

func (r *replica) handleCallBlobLeader(call *rpc.Incoming[protocol.BlobLeaderCall, []byte]) {
	target := r.host.config.Loop
	if handler := r.host.Node.blobHandler.Load(); handler != nil {
		go func() {
			reply := (*handler)(call.Request.Customer, call.Request.Request)
			target.Post(func() { call.Reply(reply, nil) })
		}()
	} else if call.IsPending() { // The gateway is starting.
		target.NewTimer(func() { r.handleCallBlobLeader(call) }).Reset(leader.ReadRetryDelay)
	}
}

// ListLedBlobStores implements shard.BlobShards.
func (n *Node) ListLedBlobStores(ctx context.Context) (customers []fleet.CustomerID, _ error) {
	for _, host := range n.hosts {
		led, err := loop.Call(ctx, host.config.Loop, func() (led []fleet.CustomerID) {
			for _, shard := range host.replicas {
				if shard.IsServing() {
					led = append(led, shard.machine.GetBlobTable().ListCustomers()...)
				}
			}
			return led
		})
		if err != nil {
			return nil, err
		}
		customers = append(customers, led...)
	}
	return customers, nil
}

var _ shard.BlobShards = (*Node)(nil)
