package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// concurrentCopyCount lets a store that copies 50 MB/s for each request keep up with the fastest downlink.
const concurrentCopyCount = 8

// CanJoinParts implements inbox.PartJoiner.
func (p PartStore) CanJoinParts(fileBytes, partBytes int64) bool {
	return !p.Bucket.isSinglePart && partBytes >= minPartBytes && fileBytes <= min(partBytes, maxFileBytes)*maxPartCount && fileBytes <= maxFileBytes
}

// IsCopyRefused reports whether the store has answered that it does not copy parts.
func (p PartStore) IsCopyRefused() bool {
	return p.Bucket.isSinglePart || p.Bucket.isCopyRefused.Load()
}

// CanRemoveParts reports whether the credentials may delete in the directory. S3 confirms the deletion of a key that does not exist.
func (p PartStore) CanRemoveParts(ctx context.Context) (bool, error) {
	err := p.RemovePart(ctx, "probe")
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode == http.StatusNotFound {
		return true, nil
	} else if response.StatusCode/100 == 4 || response.StatusCode == http.StatusNotImplemented {
		return false, nil
	}
	return err == nil, err
}

// JoinParts implements inbox.PartJoiner. The store copies the pieces that it has, and the others are uploaded.
func (p PartStore) JoinParts(ctx context.Context, name, origin string, header protocol.Receipt, pieces []inbox.Piece) error {
	b := p.Bucket
	return b.wrapError(name, b.uploadMultipart(ctx, b.getKey(name), buildFileOptions(origin, header), func(key, uploadID string) ([]minio.CompletePart, error) {
		parts := make([]minio.CompletePart, len(pieces))
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentCopyCount)
		var retrier partRetrier
		for index := 0; index < len(pieces) && groupCtx.Err() == nil; index++ {
			group.Go(func() error {
				return retrier.runRequest(groupCtx, func() (err error) {
					parts[index], err = p.addPiece(groupCtx, key, uploadID, index+1, pieces[index])
					return err
				})
			})
		}
		return parts, cmp.Or(group.Wait(), ctx.Err())
	}))
}

func (p PartStore) addPiece(ctx context.Context, key, uploadID string, number int, piece inbox.Piece) (part minio.CompletePart, err error) {
	b := p.Bucket
	var refusal error
	if piece.PartName != "" && !p.IsCopyRefused() {
		part, err = b.client.CopyObjectPart(ctx, b.name, p.getKey(piece.PartName), b.name, key, uploadID, number, piece.PartOffset, piece.Bytes, nil)
		switch minio.ToErrorResponse(err).StatusCode {
		case http.StatusNotImplemented, http.StatusMethodNotAllowed, http.StatusForbidden, http.StatusBadRequest:
			refusal = err
		case http.StatusNotFound: // The read reports it.
		default:
			if err != nil || part.ETag != "" {
				return part, err
			}
		}
	}
	err = piece.ReadContent(func(content io.Reader) error {
		body, err := b.prepareBody(content, piece.Bytes)
		if err == nil {
			defer body.release()
			part, err = b.uploadPart(ctx, key, uploadID, number, body, piece.Bytes)
		}
		return err
	})
	// A full quota or an archived part gives the same status, but fails the upload too.
	if refusal != nil && err == nil && !b.isCopyRefused.Swap(true) {
		b.Logger.Warn("the store refuses to copy parts, so large files wait in the inbox", "bucket", b.name, "error", refusal)
	}
	return part, err
}
