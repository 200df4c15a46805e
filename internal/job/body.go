package job

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file chooses what a push transmits: a delta from the best base, and after a payload has rejected it, the next best.

// baseRank says from which bases the body of a push may be a delta. Each rejection raises it.
type baseRank uint8

const (
	// rankQueued also allows a version that is still on its way, ahead of this one.
	rankQueued baseRank = iota
	rankConfirmed
	rankWhole
	// rankWholeAgain follows a whole body that arrived corrupt, as after a power loss on the payload.
	rankWholeAgain
)

// ErrContentMissing reports a push whose sender must upload its content.
var ErrContentMissing = errors.New("the gateways lack the content of the push")

// bodyLocation says where the gateways have the body of a push, from BodyOffset on.
type bodyLocation struct {
	Blob       fleet.Digest `cbor:",omitzero"`
	BodyOffset int64
	// Stream, unless 0, is the upload of a sender up to release 0.3, in which the body starts at StreamOffset.
	Stream       uint64
	StreamOffset int64
}

// needsBody reports whether the next attempt is to transmit bytes of the body.
func (t *Transfer) needsBody() bool {
	isConfigUpdate := t.isUpdate() && t.Request.Digest.IsZero()
	return t.Request.Operation.IsPush() && !isConfigUpdate && (t.Request.BodyBytes == 0 || t.Request.Offset < t.Request.BodyBytes)
}

func (t *Transfer) hasBody() bool {
	return !t.Body.Blob.IsZero() && t.Body.BodyOffset <= t.Request.Offset
}

func (t *Transfer) freeBody() {
	number := t.Body.Stream
	t.Body = bodyLocation{}
	t.markObsolete(number)
}

// rejectBody makes the next attempt start with the next best body. It returns false if there is none.
func (t *Transfer) rejectBody(isCorrupt bool) bool {
	if t.Request.Base.IsZero() {
		t.BaseRank = max(t.BaseRank, rankWhole)
	} else if isCorrupt {
		t.BaseRank = rankConfirmed
	}
	t.BaseRank++
	t.forgetBody()
	return t.BaseRank <= rankWholeAgain
}

// forgetBody also drops what the agent is known to have of it.
func (t *Transfer) forgetBody() {
	t.freeBody()
	t.Request.Base, t.Request.BodyBytes, t.Request.Offset, t.ResumeOffset = fleet.Digest{}, 0, 0, 0
	t.Request.Archive.OtherBases = protocol.OtherBases{}
}

// prepareBody gives t the body that it needs, without saving t.
func (s *Service) prepareBody(ctx context.Context, t *Transfer) error {
	if t.needsBody() && t.Body.Stream != 0 {
		if err := s.importBody(ctx, t); err != nil {
			return err
		}
	}
	if !t.needsBody() || t.hasBody() {
		return nil
	}
	if err := s.prepareContent(ctx, t); err != nil {
		return err
	}
	body, err := s.encodeBody(ctx, t)
	if errors.Is(err, blob.ErrNotFound) {
		return ErrContentMissing
	} else if err != nil {
		return err
	}
	if body.Base != t.Request.Base || body.Bytes != t.Request.BodyBytes || body.OtherBases != t.Request.Archive.OtherBases { // The agent keeps part of a body under these.
		t.forgetBody()
		t.Request.Base, t.Request.BodyBytes, t.Request.Archive.OtherBases = body.Base, body.Bytes, body.OtherBases
	}
	t.Body = bodyLocation{Blob: body.Blob}
	return nil
}

// touchBlob fails with ErrContentMissing unless the customer's store has the blob, which may be zero.
func (s *Service) touchBlob(ctx context.Context, customer fleet.CustomerID, digest fleet.Digest) error {
	if err := s.Blobs.TouchBlobs(ctx, customer, digest); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	return ErrContentMissing
}

func (s *Service) encodeBody(ctx context.Context, t *Transfer) (body encoder.Body, err error) {
	registry := s.GetRegistry()
	if registry == nil {
		return body, shard.ErrUnavailable
	}
	bases, err := s.listBases(ctx, t, registry)
	if err == nil && t.BaseRank == rankQueued && t.Content.Layers != "" {
		bases, err = s.addOtherImages(ctx, t, registry, bases)
	}
	if err != nil {
		return body, err
	}
	for _, base := range append(bases, rankedBase{rank: max(t.BaseRank, rankWhole)}) {
		// Only a directory can turn out to lack the file. Other bases are older, and so less alike.
		if body, err = s.Encoder.EncodeBody(ctx, t.scope.Customer, t.Content, base.Base); err != nil || !body.Base.IsZero() || base.Entry == "" {
			t.BaseRank = base.rank
			break
		}
	}
	return body, err
}

// importBody moves the body from the stream that its sender uploaded to the store, if that upload is complete.
func (s *Service) importBody(ctx context.Context, t *Transfer) error {
	location, id := t.Body, t.GetStreamID(t.Body.Stream)
	info, err := s.Shards.GetStream(ctx, id)
	if err == nil && info.End == custody.EndFIN {
		expectedBytes := t.Request.BodyBytes - location.BodyOffset
		content := shard.NewStreamReader(ctx, s.Shards.ReadUndelivered, id, uint64(location.StreamOffset))
		location.Blob, _, err = s.Blobs.PutBlob(ctx, t.scope.Customer, io.LimitReader(content, expectedBytes), uint64(expectedBytes))
	}
	if err != nil && !errors.Is(err, shard.ErrNotFound) && !errors.Is(err, shard.ErrFreed) {
		return fmt.Errorf("copy the body of job %s to the blob store: %w", t.JobID, err)
	}
	t.freeBody()
	t.Body = bodyLocation{Blob: location.Blob, BodyOffset: location.BodyOffset}
	return nil
}

// PlanTransfer sets the deadline and the body that t, which is not stored, would have.
func (s *Service) PlanTransfer(ctx context.Context, t *Transfer) error {
	if err := s.startLifetime(t); err != nil {
		return err
	}
	t.Request.Version = s.Clock.Now().ToTime().UnixMicro()
	return s.prepareBody(ctx, t)
}
