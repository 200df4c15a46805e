package shard

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// AcknowledgeReply frees the far side's bytes below offset from custody, and returns the committed offset.
func AcknowledgeReply(ctx context.Context, attachment Attachment, offset uint64) (uint64, error) {
	status, _ := attachment.GetStatus()
	return attachment.SaveDelivered(ctx, offset, status.ReadEnd == custody.EndFIN && offset == status.Readable)
}

// SaveDelivered implements Attachment. It does not wait for the status, which omits a change of Delivered alone during a download.
func (h *Handle) SaveDelivered(ctx context.Context, offset uint64, isComplete bool) (uint64, error) {
	command := custody.Command{Stream: h.info.ID, OwnerEpoch: h.ownerEpoch, MarkDelivered: &custody.MarkDelivered{Offset: offset, IsComplete: isComplete}}
	info, err := loop.Await(ctx, h.host.config.Loop, func(done func(custody.StreamInfo, error)) func() {
		return startFetchInfo(h.host, h.info.ID, methodChangeStream, changeRequest{Command: command}, buildOptions(h.info.Spec.Customer), done)
	})
	return info.ReplyDeliveredBytes, err
}
