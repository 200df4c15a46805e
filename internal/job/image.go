package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
)

// This file gives the push of an image from the registry its content, which depends on the payload, and its further bases.

// searchedVersionCount is how many of the paths that were first pushed last to a payload are searched for layers.
const searchedVersionCount = 256

// getSourceBlob returns what a push needs in the store to make any of its bodies.
func (t *Transfer) getSourceBlob() fleet.Digest { return cmp.Or(t.Image.Root.Digest, t.Content.Blob) }

// prepareContent gives t content that the store has, without saving t.
func (s *Service) prepareContent(ctx context.Context, t *Transfer) error {
	err := s.touchBlob(ctx, t.scope.Customer, t.Content.Blob)
	if !errors.Is(err, ErrContentMissing) || t.Image.Root.Digest.IsZero() {
		return err
	}
	request := encoder.ArchiveRequest{Image: t.Image, IsVerbatim: t.IsVerbatim}
	if t.Image.DefaultPlatform != "" {
		platform, err := s.findPlatform(ctx, t)
		if request.Platform = cmp.Or(platform, t.Image.DefaultPlatform); err != nil {
			return err
		}
	}
	content, err := s.Encoder.PackImage(ctx, t.scope.Customer, request)
	if errors.Is(err, blob.ErrNotFound) {
		return ErrContentMissing
	} else if err != nil {
		return err
	}
	if content.Digest != t.Request.Archive.Digest {
		t.forgetBody()
	}
	t.Content, t.Request.Archive.Digest, t.Request.Archive.Bytes, t.Request.Archive.Platform = content, content.Digest, content.Bytes, request.Platform
	return nil
}

// findPlatform returns the one in the payload's latest receipt, or "".
func (s *Service) findPlatform(ctx context.Context, t *Transfer) (string, error) {
	if t.Platform != "" {
		return t.Platform, nil
	}
	recent, err := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: t.scope, LatestCount: recentTransferCount})
	if index := slices.IndexFunc(recent, func(other *Transfer) bool { return other.PayloadAddress == t.PayloadAddress && other.Platform != "" }); index >= 0 {
		return recent[index].Platform, nil
	}
	return "", err
}

// replaceArchive follows a receipt that rejects the archive: it is for another platform, or the payload cannot compress its layers.
func (s *Service) replaceArchive(ctx context.Context, t *Transfer, receipt protocol.Receipt) error {
	t.Message = fmt.Sprintf("%.2000s", receipt.Message)
	isOtherPlatform := t.Request.Archive.Platform != "" && t.Request.Archive.Platform != t.Platform
	switch t.StalledCount++; {
	case t.IsCancelled:
		return s.stopTransfer(ctx, t, api.JobCancelled, "")
	case t.Image.Root.Digest.IsZero() || t.IsVerbatim && !isOtherPlatform || t.StalledCount > maxStalledCount:
		return s.stopTransfer(ctx, t, api.JobFailed, t.Message)
	}
	t.endAttempt(t.DeliveredBytes)
	t.forgetBody()
	t.Content, t.BaseRank, t.IsVerbatim, t.IsAutomatic = encoder.Content{}, rankQueued, t.IsVerbatim || !isOtherPlatform, true
	return s.saveTransfer(ctx, t)
}

// addOtherImages extends the best of bases, if any, by the payload's images that have most of the layers which it lacks. If the payload rejects that, the best alone follows.
func (s *Service) addOtherImages(ctx context.Context, t *Transfer, registry *fleet.Registry, bases []rankedBase) ([]rankedBase, error) {
	var base encoder.Base
	if len(bases) > 0 {
		base = bases[0].Base
	}
	scope := t.scope
	scope.Kind = kindVersion
	records, err := s.Shards.ListRecords(ctx, recordtable.RecordFilter{RecordScope: scope, KeyPrefix: t.PayloadAddress.String() + "/", LatestCount: searchedVersionCount})
	var images []encoder.Content
	for _, record := range records {
		if version, err := decodeVersion(record); err == nil && version.Content.Layers != "" && t.mayUseAsBase(registry, getVersionPath(record.Key), version.Sender) {
			images = append(images, version.Content)
		}
	}
	chosen := slices.DeleteFunc([]encoder.Content{base.Content}, func(content encoder.Content) bool { return content.Blob.IsZero() })
	countNewBytes := func(image encoder.Content) int64 {
		if base.CountBytes()+image.Bytes > delta.MaxBaseBytes {
			return 0
		}
		return t.Content.Layers.CountNewBytes(image.Layers, chosen)
	}
	for len(images) > 0 && len(chosen) <= len(base.Others) {
		best := slices.MaxFunc(images, func(a, b encoder.Content) int { return cmp.Compare(countNewBytes(a), countNewBytes(b)) })
		if countNewBytes(best) == 0 {
			break
		}
		chosen = append(chosen, best)
		base.Content = chosen[0]
		copy(base.Others[:], chosen[1:])
		bases = []rankedBase{{Base: base, rank: rankQueued}}
	}
	return bases, err
}
