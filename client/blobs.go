package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/api"
)

// maxBlobConflictCount limits consecutive attempts that another upload of the same blob ends without progress.
const maxBlobConflictCount = 8

func buildBlobPath(sha256 string) string { return "/v1/blobs/" + escapeSegment(sha256) }

// GetBlob returns what the customer's store has of a blob, which may be nothing.
func (c *Client) GetBlob(ctx context.Context, sha256 string) (api.Blob, error) {
	return callJSON[api.Blob](ctx, c, http.MethodGet, buildBlobPath(sha256), nil)
}

// GetBlobUsage describes the customer's store.
func (c *Client) GetBlobUsage(ctx context.Context) (api.BlobUsage, error) {
	return callJSON[api.BlobUsage](ctx, c, http.MethodGet, "/v1/blobs", nil)
}

// UploadBlob sends what the customer's store lacks of content, and returns how many bytes that took.
// report, unless nil, gets the offset that the upload has reached, on another goroutine.
func (c *Client) UploadBlob(ctx context.Context, sha256 string, content *io.SectionReader, report func(offset int64)) (uploadedBytes int64, _ error) {
	var sentBytes atomic.Int64
	var savedBytes, conflictCount int64
	err := c.retryCall(ctx, c.RetryTimeout, func(ctx context.Context, server *gateway, markProgress func()) error {
		for {
			var stored api.Blob
			if err := c.sendRequest(ctx, server, operation{method: http.MethodGet, path: buildBlobPath(sha256)}, decodeInto(&stored)); err != nil || stored.IsComplete {
				return err
			}
			if stored.SavedBytes > savedBytes {
				savedBytes, conflictCount = stored.SavedBytes, 0
				markProgress()
			}
			offset := min(stored.SavedBytes, content.Size())
			var position atomic.Int64
			path := fmt.Sprintf("%s?offset=%d&bytes=%d", buildBlobPath(sha256), offset, content.Size())
			body := io.TeeReader(io.NewSectionReader(content, offset, content.Size()-offset), writerFunc(func(data []byte) error {
				sentBytes.Add(int64(len(data)))
				if end := offset + position.Add(int64(len(data))); report != nil {
					report(end)
				}
				return nil
			}))
			err := c.sendRequest(ctx, server, operation{method: http.MethodPut, path: path, body: body}, decodeInto(&stored))
			if conflictCount++; err == nil && stored.IsComplete || err != nil && (!HasCode(err, api.CodeConflict) || conflictCount > maxBlobConflictCount) {
				return err
			} else if err == nil {
				return localError{fmt.Errorf("the content ended after %d bytes, expected %d", stored.SavedBytes, content.Size())}
			}
		}
	})
	return sentBytes.Load(), err
}
