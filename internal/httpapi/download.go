package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const contentTypeBytes = "application/octet-stream"

func (r *request) readReply() (any, error) {
	offset, awaitsEnd := r.parseUint("offset", math.MaxInt64), r.parseBool("wait", true)
	info, err := r.authorizeStream(actionRead)
	if err := cmp.Or(r.parameterErr, err, checkOffset(offset, info.ReplySavedBytes)); err != nil {
		return nil, err
	}
	if info.IsTentative && !info.IsEstablished && info.Engineer == r.account.ID && !info.State.IsOutcome() { // The server may speak first.
		attachment, err := r.attachStream(actionRead)
		if err != nil {
			return nil, err
		}
		attachment.Close()
	}
	endOffset := uint64(math.MaxUint64)
	if !awaitsEnd && info.ReplyEnd == custody.EndNone {
		endOffset = info.ReplySavedBytes
	}
	if err := r.prepareHTTP10Body(!awaitsEnd && info.ReplyEnd == custody.EndNone || info.ReplyEnd == custody.EndFIN, info.ReplySavedBytes-offset); err != nil {
		return nil, err
	} else if r.contentLength != "" {
		endOffset = info.ReplySavedBytes
	}
	return nil, r.copyStreamBytes(r.Shards.ReadReply, info.ID, offset, endOffset)
}

func (r *request) readUndelivered() (any, error) {
	offset := r.parseUint("offset", math.MaxInt64)
	info, err := r.authorizeStream(actionRead)
	if err := cmp.Or(r.parameterErr, err, checkOffset(offset, info.SavedBytes)); err != nil {
		return nil, err
	}
	if err := r.prepareHTTP10Body(r.convertStream(info).IsComplete, info.SavedBytes-offset); err != nil {
		return nil, err
	}
	return nil, r.copyStreamBytes(r.Shards.ReadUndelivered, info.ID, offset, math.MaxUint64)
}

// prepareHTTP10Body gives an HTTP/1.0 response a length, or refuses it. That protocol has no chunks, so without a length a cut body looks complete.
func (r *request) prepareHTTP10Body(isLengthKnown bool, byteCount uint64) error {
	if r.incoming.ProtoAtLeast(1, 1) {
		return nil
	}
	if !isLengthKnown {
		return newError(api.CodeInvalidRequest, "these bytes have no FIN, and HTTP/1.0 cannot report a cut response; expected HTTP/1.1 or later")
	}
	r.contentLength = strconv.FormatUint(byteCount, 10)
	return nil
}

func checkOffset(offset, savedBytes uint64) error {
	if offset > savedBytes {
		return newError(api.CodeConflict, "offset is %d, but only %d bytes are saved", offset, savedBytes)
	}
	return nil
}

func (r *request) copyStreamBytes(
	read func(context.Context, fleet.StreamID, uint64) ([]byte, error), id fleet.StreamID, offset, endOffset uint64,
) error {
	for checkedAt, ctx := time.Now(), shard.WithLeaderCheck(r.ctx); offset < endOffset; ctx = r.ctx {
		// read may use the local replica. The leader checks the token even if this gateway has missed its revocation.
		if time.Since(checkedAt) >= revocationCheckInterval {
			if _, err := r.Shards.GetStream(r.ctx, id); err != nil {
				return err
			}
			checkedAt = time.Now()
		}
		data, err := read(ctx, id, offset)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return fmt.Errorf("stream %s at offset %d: %w", id, offset, err)
		}
		if err := r.writeChunk(contentTypeBytes, data); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
	return r.writeChunk(contentTypeBytes, nil)
}

func (r *request) acknowledgeReply() (any, error) {
	var body api.ReplyAcknowledgement
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	attachment, err := r.attachStream(actionFree)
	if err != nil {
		return nil, err
	}
	defer attachment.Close()
	status, _ := attachment.GetStatus()
	if err := checkOffset(body.Offset, status.Readable); err != nil {
		return nil, err
	}
	offset, err := shard.AcknowledgeReply(r.ctx, attachment, body.Offset)
	return api.ReplyAcknowledgement{Offset: offset}, err
}
