package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// maxPendingChunkCount is the window of one upload.
	maxPendingChunkCount = 8
	// maxPendingTotalCount bounds the memory of a gateway's uploads, beyond one chunk of each. It is half of a send queue.
	maxPendingTotalCount = 64
)

// Upload adds content to a store. It is for one goroutine. Its saved bytes outlast it and its gateway, for Timing.IdleTime.
// After an error, ResumeUpload continues from those.
type Upload struct {
	store    *Store
	ctx      context.Context
	customer fleet.CustomerID
	id       string
	// hash and hashState cover the bytes below sentBytes, which buffer follows.
	hash                  hash.Hash
	hashState             []byte
	savedBytes, sentBytes uint64
	buffer                []byte
	// pending has, for each chunk in flight, the function that waits for it.
	pending []func() error
	err     error
}

// StartUpload creates the upload with id, unless it exists, and resumes it. expectedBytes, unless 0, is admitted whole or refused whole.
// The first element of id, up to a slash, names its owner.
func (s *Store) StartUpload(ctx context.Context, customer fleet.CustomerID, id string, expectedBytes uint64) (*Upload, error) {
	if err := checkName("upload's ID", id); err != nil {
		return nil, err
	}
	if _, err := s.runCommand(ctx, blobtable.Command{Customer: customer, Append: &blobtable.Append{UploadID: id, ExpectedBytes: expectedBytes}}); err != nil {
		if errors.As(err, new(*shard.RefusalError)) {
			if _, quotaBytes, usageErr := s.GetUsage(ctx, customer); usageErr == nil && expectedBytes > quotaBytes {
				err = fmt.Errorf("the upload has %d bytes, and the quota of the customer's blob store is %d: %w", expectedBytes, quotaBytes, &shard.RefusalError{Reason: ReasonQuota})
			}
		}
		return nil, err
	}
	return s.ResumeUpload(ctx, customer, id)
}

// ResumeUpload returns an upload, valid until ctx ends, that continues after the saved bytes. It fails with ErrNotFound if there is none with id.
func (s *Store) ResumeUpload(ctx context.Context, customer fleet.CustomerID, id string) (*Upload, error) {
	if checkName("upload's ID", id) != nil {
		return nil, ErrNotFound
	}
	answer, err := s.queryLength(ctx, blobtable.Query{Customer: customer, UploadID: id})
	if err != nil {
		return nil, err
	}
	return &Upload{
		store: s, ctx: ctx, customer: customer, id: id,
		hash: blobtable.RestoreHash(answer.HashState), hashState: answer.HashState, savedBytes: answer.Bytes, sentBytes: answer.Bytes,
	}, nil
}

// GetSavedBytes returns how many bytes are known to be committed.
func (u *Upload) GetSavedBytes() int64 { return int64(u.savedBytes) }

// GetWrittenBytes returns the offset of the next Write.
func (u *Upload) GetWrittenBytes() int64 { return int64(u.sentBytes) + int64(len(u.buffer)) }

// Write returns before data is saved, and blocks while overload holds its customer back. It fails with ErrOffset if another writer has continued the upload differently.
func (u *Upload) Write(data []byte) (byteCount int, _ error) {
	for byteCount < len(data) && u.err == nil {
		if u.buffer == nil {
			u.buffer = make([]byte, 0, blobtable.MaxChunkBytes)
		}
		part := data[byteCount:min(len(data), byteCount+blobtable.MaxChunkBytes-len(u.buffer))]
		if u.buffer, byteCount = append(u.buffer, part...), byteCount+len(part); len(u.buffer) == blobtable.MaxChunkBytes {
			u.waitForWindow()
			u.sendBuffer()
		}
	}
	return byteCount, u.err
}

func (u *Upload) waitForWindow() {
	for len(u.pending) >= maxPendingChunkCount || len(u.pending) > 0 && u.store.pendingChunkCount.Load() >= maxPendingTotalCount {
		u.waitForChunks(len(u.pending) - 1)
	}
}

// waitForChunks returns once at most remainingCount chunks are in flight.
func (u *Upload) waitForChunks(remainingCount int) {
	for ; len(u.pending) > remainingCount; u.pending = u.pending[1:] {
		u.err = cmp.Or(u.err, u.pending[0]())
	}
}

func (u *Upload) sendBuffer() {
	if len(u.buffer) == 0 || u.err != nil {
		return
	}
	finishAdmission, err := u.store.config.Limiter.Wait(u.ctx, u.customer, overload.KindDeferrable, overload.ComputeWriteCost(uint64(len(u.buffer))))
	if u.err = err; err != nil {
		return
	}
	u.hash.Write(u.buffer)
	endState, _ := u.hash.(encoding.BinaryMarshaler).MarshalBinary() // That of SHA-256 never fails.
	command := blobtable.Command{Customer: u.customer, Append: &blobtable.Append{UploadID: u.id, Offset: u.sentBytes, StartState: u.hashState, EndState: endState}}
	wait := u.store.config.Shards.StartBlobCommand(u.ctx, command, u.buffer)
	u.sentBytes, u.hashState, u.buffer = u.sentBytes+uint64(len(u.buffer)), endState, nil
	finished := make(chan struct{})
	var result blobtable.Result
	u.store.pendingChunkCount.Add(1)
	go func() { // The count must fall even if the writer stalls or gives up.
		result, err = wait()
		finishAdmission()
		u.store.pendingChunkCount.Add(-1)
		close(finished)
	}()
	u.pending = append(u.pending, func() error {
		<-finished
		u.savedBytes = max(u.savedBytes, result.Bytes)
		return u.store.convertResult(&command, result, err)
	})
}

// Flush returns once all written bytes are saved. Each call ends a chunk, which counts as at least blobtable.MinChargeBytes.
func (u *Upload) Flush() error {
	u.waitForChunks(0) // A short chunk could overtake the others on the network.
	u.sendBuffer()
	u.waitForChunks(0)
	return u.err
}

// GetDigest returns the SHA-256 of the written bytes. It must follow Flush.
func (u *Upload) GetDigest() fleet.Digest { return fleet.Digest(u.hash.Sum(nil)) }

// Commit flushes the upload, and turns it into the blob with digest, which is then touched. Success proves that this upload has the blob's bytes.
func (u *Upload) Commit(digest fleet.Digest) error {
	if err := u.Flush(); err != nil {
		return err
	}
	// The table accepts the digest of any stored blob for an upload that another request has ended, so that a commit can be repeated.
	if actual := u.GetDigest(); actual != digest {
		return cmp.Or(u.Abort(), fmt.Errorf("%w: the content has SHA-256 %s, expected %s", ErrDigestMismatch, actual, digest))
	}
	_, err := u.store.runCommand(u.ctx, blobtable.Command{Customer: u.customer, Commit: &blobtable.Commit{UploadID: u.id, Digest: digest}})
	if errors.Is(err, ErrDigestMismatch) { // The written bytes have the digest, so another writer has replaced the upload.
		return ErrNotFound
	}
	return err
}

// Abort removes the upload, and frees its quota.
func (u *Upload) Abort() error {
	u.waitForChunks(0)
	_, err := u.store.runCommand(u.ctx, blobtable.Command{Customer: u.customer, Abort: u.id})
	return err
}

// PutBlob stores all of content, and returns its digest and length. expectedBytes is as in StartUpload.
func (s *Store) PutBlob(ctx context.Context, customer fleet.CustomerID, content io.Reader, expectedBytes uint64) (fleet.Digest, int64, error) {
	upload, err := s.StartUpload(ctx, customer, "put/"+rand.Text(), expectedBytes)
	if err != nil {
		return fleet.Digest{}, 0, err
	}
	byteCount, err := io.Copy(upload, content)
	if err = cmp.Or(err, upload.Flush()); err != nil {
		return fleet.Digest{}, 0, errors.Join(err, upload.Abort())
	}
	return upload.GetDigest(), byteCount, upload.Commit(upload.GetDigest())
}
