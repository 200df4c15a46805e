package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	acknowledgementInterval = time.Second
	// A tool that exits closes both directions. The source gets this long to end after a write to the tool has failed.
	uploadDrainTimeout = time.Second
)

// AcknowledgeReply frees the reply bytes below offset from custody.
func (c *Client) AcknowledgeReply(ctx context.Context, id string, offset uint64) error {
	_, err := callJSON[api.ReplyAcknowledgement](ctx, c, http.MethodPost,
		buildStreamPath(id)+"/reply/acknowledge", api.ReplyAcknowledgement{Offset: offset})
	return err
}

// Relay runs a newly opened stream in full duplex, like a TCP connection, until
// both directions have ended. It closes destination only after the payload's
// FIN, and frees what it has written there. On failure it aborts the stream.
// If destination fails and source has ended, the last bytes and the FIN first get RetryTimeout to be saved.
func (c *Client) Relay(ctx context.Context, id string, source io.Reader, destination io.WriteCloser, options ...UploadOption) error {
	var writtenBytes atomic.Uint64
	var uploadErr error
	group, groupCtx := errgroup.WithContext(ctx)
	go c.acknowledgePeriodically(groupCtx, id, &writtenBytes)
	uploadCtx, endUpload := context.WithCancel(groupCtx)
	defer endUpload()
	upload := c.newUploader(id, newSendBuffer(source, 0, nil), options)
	group.Go(func() error {
		defer endUpload()
		if _, uploadErr = upload.runUpload(groupCtx); HasCode(uploadErr, api.CodeStreamCut) {
			return nil // The saved part of the reply comes before the error.
		}
		return uploadErr
	})
	group.Go(func() error {
		_, err := c.ReadReply(groupCtx, id, 0, writerFunc(func(data []byte) error {
			byteCount, err := destination.Write(data)
			if writtenBytes.Add(uint64(byteCount)); err != nil {
				if sleep.For(uploadCtx, uploadDrainTimeout) == nil && upload.buffer.hasSourceEnded() {
					_ = sleep.For(uploadCtx, c.RetryTimeout)
				}
			}
			return err
		}))
		if err != nil {
			return err
		}
		return destination.Close()
	})
	err := group.Wait()
	err = cmp.Or(err, uploadErr)

	// If these calls fail, the stream's deadline frees it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_ = c.AcknowledgeReply(ctx, id, writtenBytes.Load())
	_, _ = c.AbortStream(ctx, id) // After a FIN, this only records that the client has gone.
	return err
}

func (c *Client) acknowledgePeriodically(ctx context.Context, id string, writtenBytes *atomic.Uint64) {
	for acknowledgedBytes := uint64(0); sleep.For(ctx, acknowledgementInterval) == nil; {
		if offset := writtenBytes.Load(); offset > acknowledgedBytes && c.AcknowledgeReply(ctx, id, offset) == nil {
			acknowledgedBytes = offset
		}
	}
}
