package inboxkeeper

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
)

// This file keeps, on board, the receipts of the streams to the inbox.

// maxInboxAnswerBytes exceeds the answer to a query that has ended, together with any result of fleet.EncodeInboxAnswer.
const maxInboxAnswerBytes = 1024

// UpdateReceipt follows a change of stream number, which is nil if it was deleted.
func (k *Keeper) UpdateReceipt(number uint64, stream *custody.Stream) {
	switch receipts := k.receipts; {
	case !k.IsOnBoard() || stream != nil && !stream.Spec.IsToInbox():
	case stream != nil && stream.IsCutBeforeRelease():
		receipts.ClearWaiting(number)
		receipts.SetFinal(stream.Spec.PayloadAddress.Addr(), BuildReceiptKey(stream), receipt.Receipt{State: receipt.StateUnsent})
	case stream == nil || !stream.IsConfirmedByInbox() && !stream.AwaitsInboxAnswer():
		receipts.ClearWaiting(number)
	case stream.IsConfirmedByInbox() && stream.In.Saved == 0:
		k.confirmStream(stream, nil)
	default:
		if receipts.SetWaiting(stream.Spec.PayloadAddress.Addr(), BuildReceiptKey(stream)); hasUnreadAnswer(stream) {
			k.due.Add(number)
		}
	}
}

func BuildReceiptKey(stream *custody.Stream) receipt.Key {
	return receipt.BuildKey(stream.ID, &stream.Spec, stream.OpenedAt)
}

func hasUnreadAnswer(stream *custody.Stream) bool {
	return stream.IsConfirmedByInbox() && stream.In.Saved > 0 && stream.In.Start == 0
}

// confirmStream also takes the answer in place of a payload whose connection has ended.
func (k *Keeper) confirmStream(stream *custody.Stream, answer []byte) {
	k.receipts.SetFinal(stream.Spec.PayloadAddress.Addr(), BuildReceiptKey(stream), receipt.Receipt{State: receipt.StateConfirmed, InboxAnswer: answer})
	if stream.IsDetached && stream.In.Stop == custody.StopNone {
		k.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.MarkDelivered{Offset: stream.In.Saved, IsComplete: true}}, nil, nil)
	}
}
