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
	// A tool that exits closes both directions. Its last bytes and FIN get this long after a write to it has failed.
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
func (c *Client) Relay(ctx context.Context, id string, source io.Reader, destination io.WriteCloser, options ...UploadOption) error {
	var writtenBytes atomic.Uint64
	var uploadErr error
	group, groupCtx := errgroup.WithContext(ctx)
	go c.acknowledgePeriodically(groupCtx, id, &writtenBytes)
	uploadCtx, endUpload := context.WithCancel(groupCtx)
	defer endUpload()
	group.Go(func() error {
		defer endUpload()
		if _, uploadErr = c.Upload(groupCtx, id, 0, source, options...); HasCode(uploadErr, api.CodeStreamCut) {
			return nil // The saved part of the reply comes before the error.
		}
		return uploadErr
	})
	group.Go(func() error {
		_, err := c.ReadReply(groupCtx, id, 0, writerFunc(func(data []byte) error {
			byteCount, err := destination.Write(data)
			if writtenBytes.Add(uint64(byteCount)); err != nil {
				_ = sleep.For(uploadCtx, uploadDrainTimeout)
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
