// Package encoder turns the content of a push into its body: zstd of the whole content, or of a delta from a base.
// It also packs an image of the registry into such content (image.go).
//
// Each distinct body is computed once for the cluster, on the leader of the customer's blob store, and is kept in that store.
// The computation runs in a worker process (worker.go), so it takes only idle CPU time, and cannot exhaust the gateway's memory.
// An Encoder is safe for concurrent use.
package encoder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	derivationKind = "push_body"
	// A shorter body is sent whole.
	minDeltaSourceBytes = 256
	// Tasks with more input than this have a worker of their own, so that they delay no small one.
	maxSmallTaskBytes = 128 << 20
	// A worker is ended after minTimeout, plus the time that its input takes at minBytesPerSecond.
	minTimeout        = 5 * time.Minute
	minBytesPerSecond = 1 << 20
)

// errWorker reports a task that its worker could not run or finish.
var errWorker = errors.New("the task failed")

// Content is what a push installs, and the blob that holds it.
type Content struct {
	Digest fleet.Digest
	Bytes  int64
	// Blob is zstd of the content if IsCompressed, and otherwise the content.
	Blob         fleet.Digest
	BlobBytes    int64
	IsCompressed bool `cbor:",omitempty"`
	// Layers is set for an image of the registry.
	Layers LayerSummary `cbor:",omitempty"`
}

// Base is an earlier version: Content, or the file Entry of it if it is a directory.
type Base struct {
	Content
	Entry string `cbor:",omitempty"`
	// Others, up to the first zero value, are appended to it. They are images with layers that it lacks.
	Others [protocol.MaxOtherBaseCount]Content `cbor:",omitzero"`
}

// listContents returns nothing for the zero value.
func (b Base) listContents() []Content {
	return slices.DeleteFunc(append([]Content{b.Content}, b.Others[:]...), func(content Content) bool { return content.Blob.IsZero() })
}

// CountBytes returns the length that delta.MaxBaseBytes limits.
func (b Base) CountBytes() (byteCount int64) {
	for _, content := range b.listContents() {
		byteCount += content.Bytes
	}
	return byteCount
}

// Body is a blob that the agent turns into the content.
type Body struct {
	Blob  fleet.Digest
	Bytes int64
	// Base is the SHA-256 of the file that a delta applies to, or zero.
	Base       fleet.Digest
	OtherBases protocol.OtherBases
}

// Config describes a gateway's Encoder.
type Config struct {
	Store *blob.Store
	// Directory has the files of running tasks. Start empties it.
	Directory string
	// GetFreeBytes returns the free space of that directory's disk.
	GetFreeBytes func() uint64
	// RunWorker runs RunTask. A gateway uses NewProcessRunner.
	RunWorker func(ctx context.Context, directory string) error
	Logger    *slog.Logger
}

// Encoder is one gateway's part in the encoding of bodies.
type Encoder struct {
	Config
	// workers has a *semaphore.Weighted of size 1 for each workerKey.
	workers sync.Map
}

// workerKey names a worker, or with a customer, that customer's only request for it. So customers take turns.
type workerKey struct {
	isLarge  bool
	customer fleet.CustomerID
}

// Start makes this gateway encode for the stores that it leads.
func Start(config Config) (*Encoder, error) {
	e := &Encoder{Config: config}
	err := os.RemoveAll(config.Directory)
	config.Store.SetDeriver(derivationKind, e.deriveBody)
	config.Store.SetDeriver(archiveKind, e.deriveArchive)
	return e, err
}

// EncodeBody returns the delta from base, unless that is zero, cannot be used, or saves under a tenth of the bytes. It then returns the whole content.
// It fails with blob.ErrNotFound if the store lacks content that it must compress. The caller must pin and touch the result.
func (e *Encoder) EncodeBody(ctx context.Context, customer fleet.CustomerID, content Content, base Base) (whole Body, err error) {
	if whole = (Body{Blob: content.Blob, Bytes: content.BlobBytes}); !content.IsCompressed {
		whole, err = e.requestBody(ctx, customer, task{Target: content})
	}
	if err != nil || base.Blob.IsZero() || base.CountBytes() > delta.MaxBaseBytes || whole.Bytes < minDeltaSourceBytes {
		return whole, err
	}
	body, err := e.requestBody(ctx, customer, task{Target: content, Base: base, MaxBytes: whole.Bytes/10*9 - sha256.Size})
	if ctx.Err() != nil || errors.Is(err, shard.ErrUnavailable) || errors.Is(err, shard.ErrRevoked) {
		return Body{}, cmp.Or(err, ctx.Err())
	} else if err != nil || body.Blob.IsZero() {
		return whole, nil
	}
	for index, other := range base.Others {
		body.OtherBases[index] = other.Digest
	}
	return body, nil
}

func (e *Encoder) requestBody(ctx context.Context, customer fleet.CustomerID, request task) (Body, error) {
	derived, err := e.Store.Derive(ctx, customer, blob.Derivation{Kind: derivationKind, Inputs: request.listInputs(), Parameters: wire.Encode(request)})
	body := Body{Blob: derived.Digest, Bytes: derived.Bytes}
	copy(body.Base[:], derived.Value)
	return body, err
}

func (e *Encoder) deriveBody(ctx context.Context, customer fleet.CustomerID, derivation blob.Derivation) (blob.Derived, error) {
	var request task
	if _, err := wire.Decode(derivation.Parameters, &request); err != nil {
		return blob.Derived{}, err
	}
	derived, err := e.scheduleTask(ctx, customer, request)
	if errors.Is(err, errWorker) && request.Base.Blob.IsZero() && ctx.Err() == nil {
		return e.compressInProcess(ctx, customer, request.Target)
	}
	return derived, err
}

// compressInProcess makes the whole body of uncompressed content without a worker. It needs no temporary file, and little memory and time.
func (e *Encoder) compressInProcess(ctx context.Context, customer fleet.CustomerID, content Content) (derived blob.Derived, _ error) {
	input, err := e.Store.OpenBlob(ctx, customer, content.Blob)
	if err != nil {
		return derived, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		copyContent := func(encoder *zstd.Encoder) error { return protocol.CopyFrom(input)(encoder) }
		_ = writer.CloseWithError(protocol.Compress(writer, zstd.SpeedFastest, copyContent, zstd.WithEncoderConcurrency(1)))
	}()
	derived.Digest, derived.Bytes, err = e.Store.PutBlob(ctx, customer, reader, 0)
	return derived, err
}

// scheduleTask runs a task in its turn.
func (e *Encoder) scheduleTask(ctx context.Context, customer fleet.CustomerID, request task) (blob.Derived, error) {
	isLarge := request.countInputBytes() > maxSmallTaskBytes
	for _, key := range []workerKey{{isLarge, customer}, {isLarge: isLarge}} {
		worker, _ := e.workers.LoadOrStore(key, semaphore.NewWeighted(1))
		if err := worker.(*semaphore.Weighted).Acquire(ctx, 1); err != nil {
			return blob.Derived{}, err
		}
		defer worker.(*semaphore.Weighted).Release(1)
	}
	startedAt, logger := time.Now(), e.Logger.With("customer", customer, "sha256", request.Target.Digest, "base", request.Base.Digest)
	if request.Image != nil {
		logger = e.Logger.With("customer", customer, "image", request.Image.Name.String())
	}
	derived, err := e.runTask(ctx, customer, request)
	if err != nil && ctx.Err() == nil {
		logger.Warn("cannot encode the body of a push", "error", err)
	} else if err == nil {
		logger.Info("encoded the body of a push", "body_bytes", derived.Bytes, "duration", time.Since(startedAt))
	}
	return derived, err
}

func (e *Encoder) runTask(ctx context.Context, customer fleet.CustomerID, request task) (blob.Derived, error) {
	if requiredBytes, freeBytes := request.countDiskBytes(), e.GetFreeBytes(); requiredBytes > freeBytes/2 {
		return blob.Derived{}, fmt.Errorf("%w: it needs %d bytes of disk space, expected at most half of the free %d", errWorker, requiredBytes, freeBytes)
	}
	mkdirErr := os.MkdirAll(e.Directory, 0o700)
	directory, err := os.MkdirTemp(e.Directory, "")
	if err := cmp.Or(mkdirErr, err); err != nil {
		return blob.Derived{}, err
	}
	defer os.RemoveAll(directory)
	for _, digest := range request.listInputs() {
		if err := e.copyBlob(ctx, customer, digest, filepath.Join(directory, digest.String())); err != nil {
			return blob.Derived{}, err
		}
	}
	if err := os.WriteFile(filepath.Join(directory, taskName), wire.Encode(request), 0o600); err != nil {
		return blob.Derived{}, err
	}
	workerCtx, cancel := context.WithTimeout(ctx, minTimeout+time.Duration(request.countInputBytes()/minBytesPerSecond)*time.Second)
	defer cancel()
	if err := e.RunWorker(workerCtx, directory); err != nil {
		return blob.Derived{}, fmt.Errorf("%w: %w", errWorker, err)
	}
	return e.storeResult(ctx, customer, directory)
}

func (e *Encoder) copyBlob(ctx context.Context, customer fleet.CustomerID, digest fleet.Digest, path string) error {
	content, err := e.Store.OpenBlob(ctx, customer, digest)
	if err != nil {
		return err
	}
	return writeFile(path, func(output io.Writer) error {
		_, err := io.Copy(output, content)
		return err
	})
}

func (e *Encoder) storeResult(ctx context.Context, customer fleet.CustomerID, directory string) (derived blob.Derived, err error) {
	if derived.Value, err = os.ReadFile(filepath.Join(directory, resultName)); errors.Is(err, os.ErrNotExist) {
		return blob.Derived{}, nil
	}
	body, openErr := os.Open(filepath.Join(directory, bodyName))
	if err := cmp.Or(err, openErr); err != nil {
		return derived, err
	}
	defer body.Close()
	info, err := body.Stat()
	if err == nil {
		derived.Digest, derived.Bytes, err = e.Store.PutBlob(ctx, customer, body, uint64(info.Size()))
	}
	return derived, err
}
