package streamapi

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
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const contentTypeBytes = "application/octet-stream"

func ReadReply(r *call.Request) (any, error) {
	offset, awaitsEnd := r.ParseUint("offset", math.MaxInt64), r.ParseBool("wait", true)
	info, err := r.AuthorizeStream(call.ActionRead)
	if err := cmp.Or(r.ParameterErr, err, checkOffset(offset, info.ReplySavedBytes)); err != nil {
		return nil, err
	}
	if info.IsTentative && !info.IsEstablished && info.Engineer == r.Account.ID && !info.State.IsOutcome() { // The server may speak first.
		attachment, err := attachStream(r, call.ActionRead)
		if err != nil {
			return nil, err
		}
		attachment.Close()
	}
	endOffset := uint64(math.MaxUint64)
	if !awaitsEnd && info.ReplyEnd == custody.EndNone {
		endOffset = info.ReplySavedBytes
	}
	if err := prepareHTTP10Body(r, !awaitsEnd && info.ReplyEnd == custody.EndNone || info.ReplyEnd == custody.EndFIN, info.ReplySavedBytes-offset); err != nil {
		return nil, err
	} else if r.ContentLength != "" {
		endOffset = info.ReplySavedBytes
	}
	r.Context = shard.WithReadableEnd(r.Context, info.ReplySavedBytes)
	return nil, copyStreamBytes(r, r.Shards.ReadReply, true, &info, offset, endOffset)
}

func ReadUndelivered(r *call.Request) (any, error) {
	offset := r.ParseUint("offset", math.MaxInt64)
	info, err := r.AuthorizeStream(call.ActionRead)
	if err := cmp.Or(r.ParameterErr, err, checkOffset(offset, info.SavedBytes)); err != nil {
		return nil, err
	}
	if err := prepareHTTP10Body(r, r.ConvertStream(info).IsComplete, info.SavedBytes-offset); err != nil {
		return nil, err
	}
	return nil, copyStreamBytes(r, r.Shards.ReadUndelivered, false, &info, offset, math.MaxUint64)
}

// prepareHTTP10Body gives an HTTP/1.0 response a length, or refuses it. That protocol has no chunks, so without a length a cut body looks complete.
func prepareHTTP10Body(r *call.Request, isLengthKnown bool, byteCount uint64) error {
	if r.Incoming.ProtoAtLeast(1, 1) {
		return nil
	}
	if !isLengthKnown {
		return call.NewError(api.CodeInvalidRequest, "these bytes have no FIN, and HTTP/1.0 cannot report a cut response; expected HTTP/1.1 or later")
	}
	r.ContentLength = strconv.FormatUint(byteCount, 10)
	return nil
}

func checkOffset(offset, savedBytes uint64) error {
	if offset > savedBytes {
		return call.NewError(api.CodeConflict, "offset is %d, but only %d bytes are saved", offset, savedBytes)
	}
	return nil
}

// copyStreamBytes releases a byte only if the leader has accepted the token since that byte was saved, and within call.RevocationCheckInterval.
// read may wait for hours, or use the local replica, on a gateway that has missed the token's revocation. The leader has returned info to this request.
func copyStreamBytes(
	r *call.Request, read func(context.Context, fleet.StreamID, uint64) ([]byte, error), isReply bool,
	info *custody.StreamInfo, offset, endOffset uint64,
) error {
	getSavedBytes := func(info *custody.StreamInfo) uint64 {
		if isReply {
			return info.ReplySavedBytes
		}
		return info.SavedBytes
	}
	id, checkedEnd := info.ID, getSavedBytes(info)
	for checkedAt, ctx := time.Now(), shard.WithLeaderCheck(r.Context); offset < endOffset; ctx = r.Context {
		data, err := read(ctx, id, offset)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return fmt.Errorf("stream %s at offset %d: %w", id, offset, err)
		}
		if end, isCheckDue := offset+uint64(len(data)), time.Since(checkedAt) >= call.RevocationCheckInterval; end > checkedEnd || isCheckDue {
			checkContext := r.Context
			if isReply && !isCheckDue {
				checkContext = shard.WithReceivedReplyEnd(r.Context, end)
			} else {
				checkedAt = time.Now()
			}
			latest, err := r.RecheckStream(checkContext, id)
			if err != nil {
				return err
			}
			checkedEnd = getSavedBytes(&latest)
		}
		if err := r.WriteChunk(contentTypeBytes, data); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
	return r.WriteChunk(contentTypeBytes, nil)
}

func AcknowledgeReply(r *call.Request) (any, error) {
	var body api.ReplyAcknowledgement
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	attachment, err := attachStream(r, call.ActionFree)
	if err != nil {
		return nil, err
	}
	defer attachment.Close()
	status, _ := attachment.GetStatus()
	if err := checkOffset(body.Offset, status.Readable); err != nil {
		return nil, err
	}
	offset, err := shard.AcknowledgeReply(r.Context, attachment, body.Offset)
	return api.ReplyAcknowledgement{Offset: offset}, err
}
