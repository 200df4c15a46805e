package filetransfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer/image"
)

const (
	contentLimitBytes = 8 << 30
	minContentAge     = 4 * 24 * time.Hour
)

func getContentName(digest protocol.Digest) string {
	return path.Join(contentDirectory, digest.String())
}

// storeContent copies a file, image or directory to the state directory, so that a later edit cannot change a transfer.
func (c *Client) storeContent(sourcePaths []string, operation protocol.Operation) (file protocol.File, imageID string, err error) {
	source, err := os.Open(sourcePaths[0])
	if err != nil {
		return file, "", err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return file, "", err
	}
	hash, name := sha256.New(), path.Join(contentDirectory, rand.Text())
	err = protocol.WriteAtomically(c.state, contentDirectory, name, 0, func(output io.Writer) (err error) {
		switch output = io.MultiWriter(output, hash); operation {
		case protocol.OperationPushImage:
			imageID, err = image.Pack(output, sourcePaths[0])
			return err
		case protocol.OperationPushDirectory:
			return packTree(output, sourcePaths)
		default:
			return protocol.CopyFrom(source)(output)
		}
	})
	if err != nil {
		return file, "", fmt.Errorf("%.200s: %w", strings.Join(sourcePaths, " "), err)
	}
	stored, err := c.state.Stat(name)
	if err != nil {
		return file, "", err
	}
	file = protocol.File{Bytes: stored.Size(), Mode: info.Mode().Perm(), Digest: protocol.Digest(hash.Sum(nil))}
	return file, imageID, c.state.Rename(name, getContentName(file.Digest))
}

// openContent opens the copy with digest that any token has stored.
func (c *Client) openContent(digest protocol.Digest) (_ *os.File, firstErr error) {
	for tokenState := range c.iterateTokenStates {
		content, err := protocol.OpenForReading(tokenState.state, getContentName(digest))
		if err == nil {
			return content, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, firstErr
}

// openCompressed opens the compressed form of a stored copy, which it keeps for a repeat.
func (c *Client) openCompressed(digest protocol.Digest, byteCount int64) (*os.File, error) {
	name := getContentName(digest) + ".zst"
	if c.state.Chtimes(name, time.Time{}, time.Now()) != nil {
		content, err := c.openContent(digest)
		if err != nil {
			return nil, fmt.Errorf("neither the gateways nor this machine have the content; repeat the push: %w", err)
		}
		defer content.Close()
		if err := protocol.WriteAtomically(c.state, contentDirectory, name, 0, func(output io.Writer) error {
			return protocol.CompressFile(output, io.NewSectionReader(content, 0, byteCount))
		}); err != nil {
			return nil, err
		}
	}
	return protocol.OpenForReading(c.state, name)
}

// uploadContent sends what the customer's blob store lacks of a stored copy, and adds that to uploadedBytes.
func (c *Client) uploadContent(ctx context.Context, digest protocol.Digest, byteCount int64, uploadedBytes *int64) (*api.JobContent, error) {
	compressed, err := c.openCompressed(digest, byteCount)
	if err != nil {
		return nil, err
	}
	defer compressed.Close()
	blobDigest, blobBytes, err := protocol.CopyWithDigest(io.Discard, compressed)
	if err != nil {
		return nil, err
	}
	sentBytes, err := c.api.UploadBlob(ctx, blobDigest.String(), io.NewSectionReader(compressed, 0, blobBytes), func(offset int64) { c.ReportUpload(offset, blobBytes) })
	*uploadedBytes += sentBytes
	return &api.JobContent{Blob: blobDigest.String(), IsCompressed: true, SHA256: digest.String(), Bytes: byteCount}, err
}
