package filetransfer

import (
	"context"
	"errors"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file asks the payload again if an earlier reply cannot be stored, and keeps that reply until a newer one begins.

// recordReserveBytes is taken from the end of the partial file, so that a full disk can hold the record of the new request.
const recordReserveBytes = 1 << 20

var (
	errUnchanged      = errors.New("the payload has the content of the kept reply")
	errReplyStartLost = errors.New("the start of the reply was freed at the downlink limit, so a repeat asks the payload for the rest")
)

// keptReply is the record of an earlier reply in custody that this machine could not store. The first fields are those of pullProgress.
type keptReply struct {
	StreamID     string
	SkippedCount int
	CursorDigest protocol.Digest
	// OpenedAt is in Unix nanoseconds.
	OpenedAt int64
	// Digest is that of the file, or zero for a directory.
	Digest protocol.Digest
}

func describeStorageError(err error) error {
	return fmt.Errorf("%w; the reply is kept, so correct that and repeat the command", err)
}

// keepReply makes the next request a new one.
func (p *pull) keepReply() {
	kept := &keptReply{StreamID: p.progress.StreamID, SkippedCount: p.progress.SkippedCount, CursorDigest: p.progress.CursorDigest, OpenedAt: p.download.Stream.OpenedAt.UnixNano()}
	if info, err := p.partial.Stat(); err == nil && !p.download.IsDirectory {
		kept.Digest = p.download.Digest
		_ = p.partial.Truncate(min(info.Size(), max(p.replyOffset, info.Size()-recordReserveBytes)))
	}
	p.progress.KeptReply, p.progress.StreamID = kept, ""
}

// restoreKeptReply cancels the current request, which has brought no newer reply.
func (p *pull) restoreKeptReply(ctx context.Context) {
	kept := p.progress.KeptReply
	if p.progress.StreamID != "" {
		_, _ = p.api.CancelStream(ctx, p.progress.StreamID) // Otherwise its reply expires.
	}
	p.progress.StreamID, p.progress.SkippedCount, p.progress.CursorDigest, p.progress.KeptReply = kept.StreamID, kept.SkippedCount, kept.CursorDigest, nil
	_ = p.saveRecord(p.recordName, p.progress) // The previous record also has the kept reply.
}

// replaceKeptReply frees any kept reply, whose share of the downlink the reply with receipt may need.
func (p *pull) replaceKeptReply(ctx context.Context, receipt protocol.Receipt) error {
	kept := p.progress.KeptReply
	if kept == nil {
		return nil
	}
	if receipt.Status == protocol.StatusOK && receipt.Digest == kept.Digest {
		return errUnchanged
	}
	p.progress.KeptReply = nil
	_ = p.state.Remove(getSpoolName(kept.StreamID))
	_ = p.saveRecord(p.recordName, p.progress)    // The previous record also has the current stream.
	_, _ = p.api.CancelStream(ctx, kept.StreamID) // Otherwise its reply expires.
	return nil
}
