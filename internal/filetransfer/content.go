package filetransfer

import (
	"bufio"
	"bytes"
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

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer/image"
)

const (
	contentLimitBytes = 8 << 30
	minContentAge     = 4 * 24 * time.Hour
	// A longer file is compressed at a faster level.
	maxBestLevelBytes = 256 << 20
)

func getContentName(digest protocol.Digest) string {
	return path.Join(contentDirectory, digest.String())
}

// getBodyName gives a delta from a signature its own name, because one from a copy of base is shorter.
func (c *Client) getBodyName(digest, base protocol.Digest) string {
	name := getContentName(digest) + "-" + base.String()
	if !base.IsZero() && !c.hasBaseCopy(base) {
		name += "-signature"
	}
	return name
}

func getSignatureName(digest protocol.Digest) string { return getContentName(digest) + ".signature" }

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

func (c *Client) hasBaseCopy(base protocol.Digest) bool {
	info, err := c.state.Stat(getContentName(base))
	return err == nil && info.Size() <= delta.MaxBaseBytes
}

// hasBase reports whether the state directory has a copy or a signature from which to make a delta.
func (c *Client) hasBase(base protocol.Digest) bool {
	_, err := c.state.Stat(getSignatureName(base))
	return err == nil || c.hasBaseCopy(base)
}

// fetchBase is hasBase after it has tried to fetch the signature of the job that pushed base.
func (c *Client) fetchBase(ctx context.Context, jobID string, base protocol.Digest) bool {
	_, err, _ := c.encodings.Do(jobID, func() (any, error) {
		if c.hasBase(base) {
			return nil, nil
		}
		fetched, err := c.api.GetJobSignature(ctx, jobID)
		if err != nil {
			return nil, err
		}
		return nil, protocol.WriteAtomically(c.state, contentDirectory, getSignatureName(base), 0, protocol.CopyFrom(bytes.NewReader(fetched.Signature)))
	})
	return err == nil
}

func (c *Client) computeSignature(file protocol.File) ([]byte, error) {
	content, err := protocol.OpenForReading(c.state, getContentName(file.Digest))
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return delta.ComputeSignature(bufio.NewReader(content), file.Bytes)
}

// selectBody sets request.BodyBytes, and clears request.Base unless the delta saves a tenth of the bytes.
func (c *Client) selectBody(request *protocol.Request) error {
	if !c.hasBase(request.Base) {
		request.Base = protocol.Digest{}
	}
	var err error
	// Compression alone is very unlikely to beat a delta of 1/20 of the file.
	if request.BodyBytes, err = c.encodeBody(request.File, request.Base); err != nil || request.BodyBytes < request.Bytes/20 {
		return err
	}
	fullBytes, err := c.encodeBody(request.File, protocol.Digest{})
	if request.BodyBytes+sha256.Size > fullBytes*9/10 {
		request.Base, request.BodyBytes = protocol.Digest{}, fullBytes
	}
	return err
}

// encodeBody creates a body once for all targets, and returns its length.
func (c *Client) encodeBody(file protocol.File, base protocol.Digest) (int64, error) {
	name := c.getBodyName(file.Digest, base)
	_, err, _ := c.encodings.Do(name, func() (any, error) {
		if c.state.Chtimes(name, time.Time{}, time.Now()) == nil {
			return nil, nil
		}
		c.encoderSlot <- struct{}{}
		defer func() { <-c.encoderSlot }()
		return nil, protocol.WriteAtomically(c.state, contentDirectory, name, 0, func(output io.Writer) error { return c.writeBody(output, file, base) })
	})
	if err != nil {
		return 0, err
	}
	info, err := c.state.Stat(name)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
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

func (c *Client) writeBody(output io.Writer, file protocol.File, base protocol.Digest) error {
	content, err := c.openContent(file.Digest)
	if err != nil {
		return fmt.Errorf("this machine has no copy of the content; repeat the push: %w", err)
	}
	defer content.Close()
	level := zstd.SpeedBestCompression
	if file.Bytes > maxBestLevelBytes {
		level = zstd.SpeedDefault
	}
	return protocol.Compress(output, level, func(encoder *zstd.Encoder) error {
		if base.IsZero() {
			return protocol.CopyFrom(content)(encoder)
		}
		if !c.hasBaseCopy(base) {
			signature, err := c.state.ReadFile(getSignatureName(base))
			if err != nil {
				return err
			}
			return delta.EncodeFromSignature(encoder, signature, content)
		}
		baseContent, err := c.state.ReadFile(getContentName(base))
		if err != nil {
			return err
		}
		return delta.Encode(encoder, baseContent, content)
	})
}
