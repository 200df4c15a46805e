package inboxkeeper

import (
	"bytes"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	files "github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file answers, on the ground, an agent's query for the state of its transfers.

// maxQueryBytes includes the length of the message.
const maxQueryBytes = 4 + files.MaxTransferMessageBytes

func mayAwaitAnswer(stream *custody.Stream) bool {
	return isReportStream(stream) && (stream.In.IsReceiving() || stream.In.End == custody.EndFIN) && stream.In.Start == 0 && stream.In.Saved > 0 &&
		stream.Out.Saved == 0 && stream.Out.End == custody.EndNone && stream.Out.IsSending()
}

// handleQuery gives a malformed query an empty answer. A payload has one query in progress at a time.
func (k *Keeper) handleQuery(stream *custody.Stream, data []byte) {
	number, payload, handler := stream.ID.Number, stream.Spec.PayloadAddress.Addr(), k.queryHandler.Load()
	transfers, err := files.ReadTransferMessage[files.Transfer](bytes.NewReader(data))
	if isQuery := files.IsTransferQuery(data); !isQuery || files.IsTruncated(err) {
		hasUnreadBytes := isQuery && stream.In.Saved > uint64(len(data))
		if !hasUnreadBytes && k.Machine.GetInboxAnswer(stream) != nil {
			k.proposeFIN(stream, func(*custody.Result) { k.finishWork(number) })
		} else if delete(k.isBusy, number); hasUnreadBytes || !stream.In.IsReceiving() {
			k.due.Add(number)
		}
		return
	}
	if handler == nil || k.isQuerying[payload] {
		k.finishWork(number)
		return
	}
	k.isQuerying[payload] = true
	(*handler)(shard.TransferQuery{Info: stream.BuildInfo(), Transfers: transfers, Finish: func(states []files.TransferState, renewedNumbers []uint64) {
		k.HostLoop.Post(func() {
			delete(k.isQuerying, payload)
			if stream := k.Queue.GetStream(number); stream != nil && stream.In.End == custody.EndFIN {
				states = files.LimitMissingIndexes(states)
			}
			k.renewStreams(number, renewedNumbers, files.EncodeTransferMessage(states))
		})
	}})
}

// renewStreams appends answer to stream number once each of renewedNumbers is renewed. If one has ended meanwhile, the query is handled again.
func (k *Keeper) renewStreams(number uint64, renewedNumbers []uint64, answer []byte) {
	remainingCount, hasFailed := len(renewedNumbers)+1, false
	finishRenewal := func(result *custody.Result) {
		if remainingCount, hasFailed = remainingCount-1, hasFailed || result.Failure != custody.FailureNone; remainingCount > 0 || k.IsStopped {
			return
		}
		if stream := k.Queue.GetStream(number); hasFailed || stream == nil || !mayAwaitAnswer(stream) {
			k.finishWork(number)
		} else {
			k.ProposeCommand(number, custody.Command{OwnerEpoch: stream.OwnerEpoch, Operation: &custody.Append{}}, answer, func(*custody.Result) { k.finishWork(number) })
		}
	}
	for _, renewed := range renewedNumbers {
		k.ProposeCommand(renewed, custody.Command{Operation: &custody.RenewInbox{}}, nil, finishRenewal)
	}
	finishRenewal(&custody.Result{})
}
