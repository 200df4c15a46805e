package filetransfer

import (
	"context"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// UploadFile sends what the caller's blob store lacks of a file, and adds that to uploadedBytes.
func (c *Client) UploadFile(ctx context.Context, path string, uploadedBytes *int64) (*api.JobContent, error) {
	protocol.PruneDirectory(c.state, contentDirectory, contentLimitBytes, minContentAge)
	file, _, err := c.storeContent([]string{path}, protocol.OperationPush)
	if err != nil {
		return nil, err
	}
	return c.uploadContent(ctx, file.Digest, file.Bytes, uploadedBytes)
}
