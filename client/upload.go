package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

const (
	abortTimeout = 2 * time.Second
	// A refusal's retry time is an estimate, and space can be freed sooner.
	maxRefusalDelay = 15 * time.Second
)

// ErrContentMismatch reports that an idempotency key was repeated with other content.
var ErrContentMismatch = errors.New("the idempotency key was used for other content")

// UploadOption customizes Send, Upload and Relay.
type UploadOption func(*uploader)

// WithProgress reports the number of saved bytes whenever it grows.
func WithProgress(report func(savedBytes uint64)) UploadOption {
	return func(u *uploader) { u.reportProgress = report }
}

// WithRefusalWait makes an upload that has started wait after a refusal or an
// outage, as TCP does, instead of failing. report gets the first refusal at each offset.
func WithRefusalWait(report func(*api.Error)) UploadOption {
	return func(u *uploader) { u.reportRefusal, u.retryTimeout = report, retryForever }
}

// WithStop makes an upload read no further input once stop ends. It still saves what it has read, unless that is
// refused, and sends a FIN only if the input had ended. Relay then stops reading the reply.
func WithStop(stop context.Context) UploadOption {
	return func(u *uploader) { u.stop = stop }
}

// WithRepeatReport makes Send report the stream of an earlier call with the same idempotency key, if that saved anything.
func WithRepeatReport(report func(earlier api.Stream)) UploadOption {
	return func(u *uploader) { u.reportRepeat = report }
}

// WithOpenHandler makes Send call handleOpen before it uploads a byte. Send returns an error of handleOpen, and leaves the stream open.
func WithOpenHandler(handleOpen func(opened api.Stream) error) UploadOption {
	return func(u *uploader) { u.handleOpen = handleOpen }
}

// Send opens a stream and uploads source. Without an error, every byte and the
// FIN are saved. With one, the result has the stream's ID if it was opened.
//
// If the request has an IdempotencyKey, a failed upload stays open, and the same
// call resumes it. Otherwise it is aborted: the payload gets the saved bytes, then a RST.
// An error with api.CodeOutcomeUnknown means that more bytes, and the FIN, may yet be saved and delivered.
func (c *Client) Send(ctx context.Context, request api.OpenStreamRequest, source io.Reader, options ...UploadOption) (api.Stream, error) {
	opened, err := c.OpenStream(ctx, request)
	if err != nil {
		return opened, err
	}
	if err := skipSavedBytes(opened, source); err != nil {
		return opened, err
	}
	var prefixHash *api.ContentHash
	if opened.ContentHash != nil {
		prefixHash = new(*opened.ContentHash)
	}
	u := c.newUploader(opened.ID, newSendBuffer(source, opened.SavedBytes, prefixHash), options)
	if u.handleOpen != nil {
		if err := u.handleOpen(opened); err != nil {
			u.buffer.stopReading()
			return opened, err
		}
	}
	if u.reportRepeat != nil && (opened.SavedBytes > 0 || opened.IsComplete) {
		u.reportRepeat(opened)
	}
	stream, err := u.runUpload(ctx)
	opened.SavedBytes = u.buffer.savedBytes
	switch {
	case err == nil:
		return stream, nil
	case HasCode(err, api.CodeContentMismatch), HasCode(err, api.CodeConflict) && opened.IsComplete:
		return opened, newMismatchError(opened)
	case request.IdempotencyKey == "":
		return c.abortAfterFailure(ctx, opened, err)
	default:
		stream, _ = callAfterFailure(ctx, opened, c.GetStream)
		return stream, err
	}
}

// abortAfterFailure returns cause, and adds api.CodeOutcomeUnknown if the stream may have stayed open.
func (c *Client) abortAfterFailure(ctx context.Context, known api.Stream, cause error) (api.Stream, error) {
	stream, err := callAfterFailure(ctx, known, c.AbortStream)
	if err == nil || HasCode(cause, api.CodeOutcomeUnknown) || isFinalResult(cause) {
		return stream, cause
	}
	return stream, fmt.Errorf("%w: %w", &api.Error{
		Code: api.CodeOutcomeUnknown, StreamID: stream.ID, SavedBytes: &stream.SavedBytes,
		Message: fmt.Sprintf("outcome unknown: stream %s could not be aborted, and its %d saved bytes may be delivered", stream.ID, stream.SavedBytes),
	}, cause)
}

// callAfterFailure makes one short call even if ctx has ended, and returns the latest known state.
func callAfterFailure(ctx context.Context, known api.Stream, call func(context.Context, string) (api.Stream, error)) (api.Stream, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	stream, err := call(ctx, known.ID)
	if err != nil {
		return known, err
	}
	return stream, nil
}

// skipSavedBytes consumes the part of source that an earlier call saved, and compares their hashes.
func skipSavedBytes(stream api.Stream, source io.Reader) error {
	var hash api.ContentHash
	_, err := io.CopyN(&hash, source, int64(stream.SavedBytes))
	if err == io.EOF || err == nil && stream.ContentHash != nil && hash != *stream.ContentHash { //nolint:errorlint // A wrapped io.EOF is a failure of source.
		return newMismatchError(stream)
	}
	return err
}

func newMismatchError(stream api.Stream) error {
	return fmt.Errorf("%w: %w", ErrContentMismatch, &api.Error{
		Code: api.CodeContentMismatch, StreamID: stream.ID, Message: fmt.Sprintf("it belongs to stream %s, and this input was not sent", stream.ID),
	})
}

type uploader struct {
	client         *Client
	id             string
	buffer         *sendBuffer
	stop           context.Context
	retryTimeout   time.Duration
	reportProgress func(savedBytes uint64)
	reportRefusal  func(*api.Error)
	reportRepeat   func(api.Stream)
	handleOpen     func(api.Stream) error
	result         api.Stream
	// inDoubtEnd is the end of what attempts without a final result have sent.
	inDoubtEnd uint64
}

// Upload appends source, whose first byte is at offset, to a stream, and ends
// it with a FIN. After an error, one Read of source may still be in progress.
func (c *Client) Upload(ctx context.Context, id string, offset uint64, source io.Reader, options ...UploadOption) (api.Stream, error) {
	return c.newUploader(id, newSendBuffer(source, offset, nil), options).runUpload(ctx)
}

func (c *Client) newUploader(id string, buffer *sendBuffer, options []UploadOption) *uploader {
	u := &uploader{client: c, id: id, buffer: buffer, stop: context.Background(), retryTimeout: c.RetryTimeout, reportProgress: func(uint64) {}}
	for _, applyOption := range options {
		applyOption(u)
	}
	return u
}

func (u *uploader) runUpload(ctx context.Context) (api.Stream, error) {
	defer u.buffer.stopReading()
	defer context.AfterFunc(u.stop, func() { u.buffer.failSource(context.Cause(u.stop)) })()
	err := u.retryUpload(ctx)
	if savedBytes := u.buffer.savedBytes; err != nil && u.inDoubtEnd > savedBytes && !HasCode(err, api.CodeStreamCut) && !HasCode(err, api.CodeContentMismatch) {
		err = fmt.Errorf("%w: %w", &api.Error{
			Code: api.CodeOutcomeUnknown, StreamID: u.id, SavedBytes: &savedBytes,
			Message: fmt.Sprintf("outcome unknown: stream %s has at least %d bytes saved, and the rest may still be saved and delivered", u.id, savedBytes),
		}, err)
	}
	return u.result, err
}

func (u *uploader) retryUpload(ctx context.Context) error {
	stopped := u.stop.Done()
	for delay := time.Duration(0); ; delay = min(2*delay, maxRefusalDelay) {
		startOffset := u.buffer.savedBytes
		err := u.client.retryCall(ctx, u.retryTimeout, u.attemptUpload)
		refusal, _ := errors.AsType[*api.Error](err)
		if !HasCode(err, api.CodeRefused) || u.reportRefusal == nil || u.stop.Err() != nil && !isOutage(err) {
			return err
		}
		if delay == 0 || u.buffer.savedBytes > startOffset {
			delay = maxRetryDelay
			u.reportRefusal(refusal)
		}
		select {
		case <-time.After(delay):
		case <-stopped:
			stopped = nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (u *uploader) attemptUpload(ctx context.Context, server *gateway, markProgress func()) error {
	body := &requestBody{buffer: u.buffer, offset: u.buffer.savedBytes, savedEnd: u.buffer.savedBytes}
	// The transport does not notice that ctx has ended while it waits in body.Read.
	defer context.AfterFunc(ctx, func() { _ = body.Close() })()
	wasIdle, startedAt := u.buffer.isIdle(), time.Now()
	path := fmt.Sprintf("%s/data?offset=%d&progress=true", buildStreamPath(u.id), body.offset)
	if u.buffer.savedHash != nil {
		path += "&prefix_crc64=" + u.buffer.savedHash.String()
	}
	err := u.client.sendRequest(ctx, server, operation{method: http.MethodPut, path: path, body: body}, func(response io.Reader) error {
		for decoder := json.NewDecoder(response); ; {
			var progress api.UploadProgress
			if err := decoder.Decode(&progress); err != nil {
				return fmt.Errorf("%s: read upload progress: %w", server.Name, err)
			}
			if progress.SavedBytes > body.savedEnd {
				body.markSaved(progress.SavedBytes)
				markProgress()
				u.reportProgress(progress.SavedBytes)
			}
			if progress.Error != nil {
				return progress.Error
			}
			if progress.Stream != nil {
				u.result = *progress.Stream
				return nil
			}
		}
	})
	if sentEnd := body.finishAttempt(); !isFinalResult(err) {
		u.inDoubtEnd = max(u.inDoubtEnd, sentEnd)
	}
	if wasIdle && time.Since(startedAt) > probeInterval { // The attempt had nothing to save, so its duration is no failure.
		markProgress()
	}
	if failure := u.buffer.getSourceFailure(); failure != nil {
		return localError{fmt.Errorf("read input: %w", failure)}
	}
	return err
}
