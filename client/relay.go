package client

import (
	"cmp"
	"context"
	"errors"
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
	// InputDrainTimeout is how long Relay reads its source after a write has failed: a tool that exits closes both directions.
	InputDrainTimeout = time.Second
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
// Unless ctx ends, it returns only once the FIN or the abort is saved.
//
// A tool that is blocked in a write reads nothing. So once source has bytes that a cut
// stream refuses, Relay abandons a Write to destination that has lasted for RetryTimeout.
func (c *Client) Relay(ctx context.Context, id string, source io.Reader, destination io.WriteCloser, options ...UploadOption) error {
	u := c.newUploader(id, newSendBuffer(source, 0, nil), options)
	var stopUpload context.CancelCauseFunc
	u.stop, stopUpload = context.WithCancelCause(u.stop)
	defer stopUpload(nil)
	var writtenBytes atomic.Uint64
	var writeStartedAt atomic.Pointer[time.Time] // It is nil between writes.
	var uploadErr error
	results := make(chan error, 2)
	group, groupCtx := errgroup.WithContext(ctx)
	go c.acknowledgePeriodically(groupCtx, id, &writtenBytes)
	uploadCtx, endUpload := context.WithCancel(groupCtx)
	defer endUpload()
	replyCtx, endReply := context.WithCancelCause(groupCtx)
	defer endReply(nil)
	group.Go(func() error {
		defer endUpload()
		if _, uploadErr = u.runUpload(groupCtx); uploadErr != nil && !HasCode(uploadErr, api.CodeStreamCut) {
			return uploadErr
		}
		context.AfterFunc(u.stop, func() { endReply(context.Cause(u.stop)) })
		if uploadErr != nil {
			go func() {
				if c.waitForBlockedTool(replyCtx, u.buffer, &writeStartedAt) == nil {
					results <- nil
				}
			}()
		}
		return nil // The saved part of the reply comes before a cut.
	})
	group.Go(func() error {
		_, err := c.ReadReply(replyCtx, id, 0, writerFunc(func(data []byte) error {
			writeStartedAt.Store(new(time.Now()))
			byteCount, err := destination.Write(data)
			writeStartedAt.Store(nil)
			if writtenBytes.Add(uint64(byteCount)); err != nil {
				_ = sleep.For(uploadCtx, InputDrainTimeout)
				stopUpload(err)
				<-uploadCtx.Done()
			}
			return err
		}))
		if err != nil {
			return err
		}
		return destination.Close()
	})
	go func() { results <- group.Wait() }()
	err := <-results

	// If these two calls fail, the stream's deadline frees the reply. After a FIN, the abort only records that the client has gone.
	lastCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_ = c.AcknowledgeReply(lastCtx, id, writtenBytes.Load())
	_, abortErr := c.AbortStream(lastCtx, id)
	for uploadErr != nil && isOutage(abortErr) && sleep.For(ctx, maxRetryDelay) == nil {
		_, abortErr = c.AbortStream(ctx, id)
	}
	return cmp.Or(err, uploadErr)
}

// waitForBlockedTool follows a cut. It returns nil once the source has refused bytes, and a write to the tool has lasted for RetryTimeout.
func (c *Client) waitForBlockedTool(ctx context.Context, buffer *sendBuffer, writeStartedAt *atomic.Pointer[time.Time]) error {
	for sleep.For(ctx, maxRetryDelay) == nil {
		if startedAt := writeStartedAt.Load(); startedAt != nil && time.Since(*startedAt) >= c.RetryTimeout && buffer.mayBlockSource() {
			return nil
		}
	}
	return context.Cause(ctx)
}

// isOutage reports whether a call failed because no gateway could take or commit it.
func isOutage(err error) bool {
	failure, _ := errors.AsType[*api.Error](err)
	return !isFinalResult(err) || failure != nil && (failure.Reason == api.ReasonNoQuorum || failure.Code == api.CodeTooManyRequests)
}

func (c *Client) acknowledgePeriodically(ctx context.Context, id string, writtenBytes *atomic.Uint64) {
	for acknowledgedBytes := uint64(0); sleep.For(ctx, acknowledgementInterval) == nil; {
		if offset := writtenBytes.Load(); offset > acknowledgedBytes && c.AcknowledgeReply(ctx, id, offset) == nil {
			acknowledgedBytes = offset
		}
	}
}
