package streamapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// The buffer of a body grows once a read fills it.
const minUploadChunkBytes, UploadChunkBytes = 1 << 10, 64 << 10

// answerTimeout limits the time for which an upload waits for its shard without progress, over all of its calls. 8 s are promised.
const answerTimeout = 7750 * time.Millisecond

// upload moves one request body into custody, no faster than credit allows.
type upload struct {
	*call.Request
	attachment           shard.Attachment
	isFinal, hasProgress bool
	// offset is the stream offset of pending, the bytes that were read but not yet written.
	offset  uint64
	pending []byte
	// hash is that of the client's bytes below offset. It is nil if unknown, or if the stream has no hash.
	hash *api.ContentHash
	// chunks is closed after bodyErr is set, and nil once the close was received.
	chunks      <-chan []byte
	bodyErr     error
	isFINQueued bool
	admission   overload.Writer
	// decided signals a new verdict of admission.
	decided chan struct{}
	// deadline is answerTimeout after the start or the latest progress, not counting the waits for the client and for credit.
	deadline      time.Time
	deadlineTimer *time.Timer
	// hasJustCommitted says that the latest wait ended with a commit of the stream's bytes or FIN.
	hasJustCommitted bool
}

func UploadData(r *call.Request) (any, error) {
	return SaveUpload(r, func(info *custody.StreamInfo) (io.Reader, error) { return r.Incoming.Body, r.CheckRawUpload(info) })
}

// BodySource returns the bytes to upload to a stream that the caller may write. It may use only the fields of info that never change.
type BodySource func(info *custody.StreamInfo) (io.Reader, error)

func SaveUpload(r *call.Request, getBody BodySource) (any, error) {
	u := &upload{
		Request: r, offset: r.ParseUint("offset", math.MaxInt64),
		isFinal: r.ParseBool("final", true), hasProgress: r.ParseBool("progress", false),
		deadline: time.Now().Add(answerTimeout), deadlineTimer: time.NewTimer(answerTimeout),
	}
	defer u.deadlineTimer.Stop()
	prefixHash, err := parsePrefixHash(r)
	if err != nil {
		return nil, err
	}
	body, err := u.attachToStream(getBody)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, call.NewError(api.CodeUnavailable, "the stream's shard did not answer within %s, so the request has saved nothing; repeat it", answerTimeout)
	} else if err != nil {
		return nil, err
	}
	defer u.attachment.Close()
	u.attachment.SetWriter(r.Context, r.Token.Device)
	info := u.attachment.GetInfo()
	if info.IsHashed {
		u.hash = prefixHash
	}
	if info.IsAbandoned {
		u.attachment.Resume()
	}
	u.startAdmission()
	defer u.admission.Close()
	stopReading := u.startReading(body)
	err = u.saveBody()
	isDisconnected := r.Incoming.Context().Err() != nil || u.chunks == nil && !errors.Is(u.bodyErr, io.EOF)
	// A client continues elsewhere if its gateway stops or is unhealthy, so only a healthy one may conclude that it has gone.
	if err != nil && isDisconnected && !u.isFINQueued && r.Monitor.CheckHealth(r.Context) == nil {
		u.attachment.Abandon()
	}
	stopReading()

	id := info.ID
	if err == nil {
		info, err = u.fetchResult()
	}
	if err == nil {
		err = u.compareContent(&info)
	}
	status, _ := u.attachment.GetStatus()
	last := api.UploadProgress{SavedBytes: status.Saved}
	if err != nil {
		last.Error = r.ConvertError(err)
		last.Error.StreamID, last.Error.SavedBytes = id.String(), &status.Saved
		err = last.Error
	} else {
		last.Stream = new(r.ConvertStream(info))
	}
	if u.hasProgress && err == nil {
		return nil, r.BufferLine(last)
	} else if r.IsStreaming { // The error must precede the reset that ends an unread body.
		return nil, r.WriteLine(last)
	}
	return last.Stream, err
}

// attachToStream sets u.attachment. It costs one commit, for which the leader checks the credential, and waits for the limiter, which may refuse it.
func (u *upload) attachToStream(getBody BodySource) (io.Reader, error) {
	ctx, cancel := context.WithDeadline(u.Context, u.deadline)
	defer cancel()
	info, err := u.AuthorizeStreamContext(shard.WithLookupMode(ctx, shard.LookupBeforeCommit), call.ActionWrite)
	if err := cmp.Or(u.ParameterErr, err); err != nil {
		return nil, err
	}
	body, err := getBody(&info)
	if err != nil {
		return nil, err
	}
	finishAdmission, err := u.Limiter.Wait(ctx, u.Account.Customer, overload.KindRefusable, overload.RebuildCost)
	if errors.Is(err, overload.ErrRefused) {
		if info, err = u.Shards.GetStream(ctx, info.ID); err != nil { // A refusal needs the current SavedBytes.
			return nil, err
		}
		failure := u.ConvertError(u.RefuseOverload(shard.BuildPause(&info, info.SavedBytes)))
		failure.StreamID, failure.SavedBytes = info.ID.String(), &info.SavedBytes
		return nil, failure
	} else if err != nil {
		return nil, err
	}
	defer finishAdmission()
	u.attachment, err = u.Shards.Attach(ctx, info.ID, 0)
	// Another device becomes a writer only with its first byte. Before that, the leader would reset a confirmed upload whose opener has lost access.
	if err == nil && u.Token.Device == info.Device {
		confirmStream(u.attachment)
	}
	return body, err
}

// fetchResult describes the stream once the body is saved.
func (u *upload) fetchResult() (info custody.StreamInfo, err error) {
	ctx, cancel := context.WithDeadline(u.Context, u.deadline)
	defer cancel()
	status, _ := u.attachment.GetStatus()
	id := u.attachment.GetInfo().ID
	if u.hasJustCommitted {
		info, err = u.Shards.GetStream(shard.WithLookupMode(ctx, shard.LookupAfterCommit), id)
	}
	isStale := info.SavedBytes < status.Saved || status.IsFINSaved && info.End == custody.EndNone // A deposed leader has answered.
	if err == nil && (!u.hasJustCommitted || isStale) {
		info, err = u.Shards.GetStream(ctx, id)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = u.newUnknownOutcomeError(status.Saved)
	}
	return info, err
}

func (u *upload) newUnknownOutcomeError(savedBytes uint64) error {
	return call.NewError(api.CodeOutcomeUnknown, "the outcome is unknown because the stream's shard is slow or has no quorum: "+
		"bytes after offset %d may still be saved and delivered; repeat the request, or read saved_bytes and is_complete of stream %s", savedBytes, u.attachment.GetInfo().ID)
}

// parsePrefixHash returns the hash of the client's bytes before the body, or nil if it is unknown.
func parsePrefixHash(r *call.Request) (hash *api.ContentHash, err error) {
	if !r.Query.Has("prefix_crc64") && r.ParseUint("offset", math.MaxInt64) > 0 {
		return nil, nil
	}
	hash = new(api.ContentHash)
	if err := hash.UnmarshalText([]byte(cmp.Or(r.Query.Get("prefix_crc64"), "0"))); err != nil {
		return nil, call.NewError(api.CodeInvalidRequest, "prefix_crc64: %v", err)
	}
	return hash, nil
}

// compareContent fails if the client's bytes so far are as many as info.SavedBytes, but differ.
func (u *upload) compareContent(info *custody.StreamInfo) error {
	if u.hash != nil && u.offset == info.SavedBytes && uint64(*u.hash) != info.ContentHash {
		return fmt.Errorf("%w: the first %d bytes have CRC-64 %s, expected %s", shard.ErrContentMismatch, u.offset, u.hash, api.ContentHash(info.ContentHash))
	}
	return nil
}

// startReading passes the body to chunks from a goroutine, which stop waits for.
func (u *upload) startReading(body io.Reader) (stop func()) {
	controller := http.NewResponseController(u.Writer)
	_ = controller.EnableFullDuplex()
	chunks, stopped := make(chan []byte), make(chan struct{})
	u.chunks = chunks
	go func() {
		defer close(chunks)
		for buffer := make([]byte, minUploadChunkBytes); u.bodyErr == nil; {
			var byteCount int
			if byteCount, u.bodyErr = body.Read(buffer); byteCount == 0 {
				continue
			}
			select {
			case chunks <- bytes.Clone(buffer[:byteCount]):
			case <-stopped:
				return
			}
			if byteCount == len(buffer) && byteCount < UploadChunkBytes {
				buffer = make([]byte, UploadChunkBytes)
			}
		}
	}()
	return func() {
		close(stopped)
		if u.chunks != nil {
			_ = controller.SetReadDeadline(time.Now().Add(-time.Second))
			if u.Incoming.ProtoMajor == 1 {
				u.Writer.Header().Set("Connection", "close")
			}
		}
		for isOpen := true; isOpen; {
			_, isOpen = <-chunks
		}
	}
}

func (u *upload) saveBody() error {
	status, changed := u.attachment.GetStatus()
	info, reportedBytes := u.attachment.GetInfo(), u.offset
	if err := checkOffset(u.offset, info.SavedBytes); err != nil {
		return err
	}
	for previous := status; ; status, changed = u.attachment.GetStatus() {
		u.hasJustCommitted, previous = status.Saved > previous.Saved || status.IsFINSaved != previous.IsFINSaved, status
		u.takePending(info.SavedBytes)
		if err := u.compareContent(&info); err != nil {
			return err
		}
		if status.IsFINSaved { // Another writer may have finished the stream since this one attached.
			u.takePending(status.Saved)
		}
		if err := u.writePending(&status); err != nil {
			return err
		}
		if isDone, err := u.checkCompletion(status); isDone || err != nil {
			return err
		}
		if u.hasProgress && status.Saved > reportedBytes {
			reportedBytes = status.Saved
			if err := u.WriteLine(api.UploadProgress{SavedBytes: reportedBytes}); err != nil {
				return context.Canceled
			}
		}
		if u.hasJustCommitted {
			u.deadline = time.Now().Add(answerTimeout)
		}
		if err := u.waitForInput(&status, changed); err != nil {
			return err
		}
	}
}

// writePending writes as many pending bytes as the credit and the limiter allow.
func (u *upload) writePending(status *shard.Status) error {
	if status.IsFINSaved || status.IsWriteCut {
		return nil
	}
	offset := u.offset
	isAdmitted, err := u.admitBytes(status, min(offset+uint64(len(u.pending)), max(status.Credit, offset)))
	if !isAdmitted {
		return err
	}
	if data := u.takePending(status.Credit); len(data) > 0 {
		u.attachment.Write(offset, data)
	}
	if len(u.pending) > 0 && status.Saved >= u.offset {
		u.attachment.ReportBlockedByte(u.offset)
	}
	return nil
}

// takePending removes and returns the pending bytes below endOffset.
func (u *upload) takePending(endOffset uint64) []byte {
	data := u.pending[:min(uint64(len(u.pending)), max(endOffset, u.offset)-u.offset)]
	u.pending, u.offset = u.pending[len(data):], u.offset+uint64(len(data))
	if u.hash != nil {
		_, _ = u.hash.Write(data)
	}
	return data
}

// checkCompletion queues the FIN once it is due, and reports whether the whole body is saved.
func (u *upload) checkCompletion(status shard.Status) (bool, error) {
	isWritten := u.chunks == nil && len(u.pending) == 0
	switch {
	case status.Err != nil:
		return false, status.Err
	case status.IsFINSaved && u.offset+uint64(len(u.pending)) > status.Saved:
		return false, call.NewError(api.CodeConflict, "the stream already ended after %d bytes", status.Saved)
	case isWritten && u.isFinal && u.offset < status.Saved:
		return false, call.NewError(api.CodeConflict, "the body ends at offset %d, but %d bytes are already saved", u.offset, status.Saved)
	case isWritten && status.Saved >= u.offset && (status.IsFINSaved || !u.isFinal):
		return true, nil
	case status.IsWriteCut && status.Refusal != nil && u.offset > status.Saved:
		return false, status.Refusal
	case status.IsWriteCut:
		return false, shard.ErrCut
	case status.IsStalled:
		return false, u.newUnknownOutcomeError(status.Saved)
	case status.Refusal != nil && len(u.pending) > 0 && status.Saved >= u.offset:
		return false, status.Refusal
	case isWritten && u.isFinal && !u.isFINQueued:
		u.isFINQueued = true
		u.attachment.CloseWrite(u.offset)
	}
	return false, nil
}

func (u *upload) waitForInput(status *shard.Status, changed <-chan struct{}) error {
	chunks := u.chunks
	if len(u.pending) > 0 {
		chunks = nil
	}
	var expired <-chan time.Time
	if awaitsLimiter := len(u.pending) > 0 && u.offset < status.Credit; awaitsLimiter || u.offset > status.Saved || u.isFINQueued {
		u.deadlineTimer.Reset(time.Until(u.deadline))
		expired = u.deadlineTimer.C
	} else {
		defer func(startTime time.Time) { u.deadline = u.deadline.Add(time.Since(startTime)) }(time.Now())
	}
	select {
	case <-expired:
		return u.newUnknownOutcomeError(status.Saved)
	case <-changed:
	case <-u.decided:
	case <-u.Context.Done():
		return context.Cause(u.Context)
	case chunk, isOpen := <-chunks:
		if u.pending = chunk; !isOpen {
			if u.chunks = nil; !errors.Is(u.bodyErr, io.EOF) {
				return call.NewError(api.CodeInvalidRequest, "read request body: %v", u.bodyErr)
			}
		}
		return u.CheckRevocation() // Only the gateway checks a token's expiry.
	}
	return nil
}

// startAdmission prepares admitBytes. The caller closes u.admission.
func (u *upload) startAdmission() {
	u.decided = make(chan struct{}, 1)
	u.admission.Limiter = u.Limiter
	u.admission.Request = overload.Request{Customer: u.Account.Customer, Notify: func(overload.Verdict) {
		select {
		case u.decided <- struct{}{}:
		default:
		}
	}}
}

// admitBytes reports whether the stream may be written up to end. A refusal waits until the earlier bytes are saved, so that its offset is final.
func (u *upload) admitBytes(status *shard.Status, end uint64) (isAdmitted bool, err error) {
	u.admission.RecordSaved(status.Saved)
	verdict := u.admission.AdmitBytes(end)
	if verdict == overload.Refused && status.Saved >= u.offset {
		return false, u.RefuseOverload(shard.BuildPause(new(u.attachment.GetInfo()), status.Saved))
	}
	return verdict == overload.Admitted, nil
}
