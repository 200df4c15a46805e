// Package blob is each customer's content-addressed store on the gateways.
//
// A store is part of one shard, so its chunks are replicated, scrubbed and rebuilt like the bytes of streams,
// and its blobs, pins and quota change atomically (package blobtable). Customers share no blob.
//
// A blob stays while a Pin names it, while a record of any shard lists it in recordtable.Record.Blobs, and for
// Timing.IdleTime after it was last touched. So the owner of a record first writes it, and then calls TouchBlobs:
// if that succeeds, no collection removes the blobs. A Store is safe for concurrent use.
package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/singleflight"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// Errors of a Store. A full quota or disk gives a *shard.RefusalError, and a lack of quorum shard.ErrUnavailable.
var (
	ErrNotFound       = errors.New("the store has no such blob, upload or pin")
	ErrOffset         = errors.New("the bytes do not continue the upload")
	ErrDigestMismatch = errors.New("the upload has another SHA-256, and was discarded")
	ErrInvalid        = errors.New("invalid request to the blob store")
)

// ReasonQuota is the reason of a refusal by fleet.Quota.BlobBytes.
const ReasonQuota = "blob_quota"

const (
	// MaxNameBytes limits the name of a pin, and the ID of an upload.
	MaxNameBytes = 512
	// MaxPinValueBytes and MaxPinDigestCount limit a pin.
	MaxPinValueBytes  = 4 << 10
	MaxPinDigestCount = 1024
)

// Pin is a name for blobs. The part of Name up to the first slash names its owner.
type Pin = blobtable.Pin

// Timing has the intervals of collection. The zero value selects the defaults.
type Timing struct {
	// IdleTime is how long an unpinned blob or an upload stays after its last use. ShortIdleTime
	// replaces it after a refusal, and in a store that has more than the disks have free. It must far exceed the difference between two gateways' clocks.
	IdleTime, ShortIdleTime time.Duration
	CollectionInterval      time.Duration
}

var defaultTiming = Timing{IdleTime: 24 * time.Hour, ShortIdleTime: 10 * time.Minute, CollectionInterval: 5 * time.Minute}

// Config describes a gateway's Store.
type Config struct {
	Shards shard.BlobShards
	// GetRegistry returns nil while the registry may be out of date.
	GetRegistry func() *fleet.Registry
	Clock       fleet.Clock
	Timing      Timing
	Logger      *slog.Logger
	// Limiter, unless nil, holds each chunk of an upload until it is within its customer's share.
	Limiter *overload.Limiter
}

// Store is one gateway's access to the stores of all customers.
type Store struct {
	config Config
	// ctx ends with the store.
	ctx context.Context
	// derivers has a Deriver for each Derivation.Kind.
	derivers                 sync.Map
	derivations, collections singleflight.Group
	// pendingChunkCount sums the chunks in flight of all uploads.
	pendingChunkCount atomic.Int64
}

// Start collects and derives in the stores that this gateway leads, until ctx ends.
func Start(ctx context.Context, config Config) *Store {
	config.Timing = cmp.Or(config.Timing, defaultTiming)
	s := &Store{config: config, ctx: ctx}
	config.Shards.SetBlobLeaderHandler(s.serveDerivation)
	go s.runCollections()
	return s
}

func (s *Store) convertResult(command *blobtable.Command, result blobtable.Result, err error) error {
	switch {
	case err != nil || result.Failure == blobtable.FailureNone:
		return err
	case result.Failure == blobtable.FailureNotFound:
		return ErrNotFound
	case result.Failure == blobtable.FailureOffset:
		return fmt.Errorf("%w: they start at offset %d, and it has %d bytes", ErrOffset, command.Append.Offset, result.Bytes)
	case result.Failure == blobtable.FailureMismatch:
		return ErrDigestMismatch
	default:
		refusal := &shard.RefusalError{Reason: ReasonQuota, RetryAt: s.config.Clock.Now().Add(s.config.Timing.ShortIdleTime)}
		return fmt.Errorf("the customer's blob store has %d bytes, and its quota leaves too few: %w", result.UsedBytes, refusal)
	}
}

// runCommand repeats a refused command once, after a collection.
func (s *Store) runCommand(ctx context.Context, command blobtable.Command) (blobtable.Result, error) {
	for hasCollected := false; ; hasCollected = true {
		result, err := s.config.Shards.StartBlobCommand(ctx, command, nil)()
		err = s.convertResult(&command, result, err)
		if _, isRefused := errors.AsType[*shard.RefusalError](err); !isRefused || hasCollected || s.MakeSpace(ctx, command.Customer) != nil {
			return result, err
		}
	}
}

func (s *Store) queryLength(ctx context.Context, query blobtable.Query) (blobtable.Answer, error) {
	answer, err := s.config.Shards.QueryBlobs(ctx, query)
	if err == nil && !answer.IsFound {
		err = ErrNotFound
	}
	return answer, err
}

// GetBlobBytes returns the length of a blob. A caller that relies on the blob afterwards must touch it.
func (s *Store) GetBlobBytes(ctx context.Context, customer fleet.CustomerID, digest fleet.Digest) (int64, error) {
	answer, err := s.queryLength(ctx, blobtable.Query{Customer: customer, Digest: digest})
	return int64(answer.Bytes), err
}

// TouchBlobs postpones the collection of blobs. It fails with ErrNotFound if one is absent.
func (s *Store) TouchBlobs(ctx context.Context, customer fleet.CustomerID, digests ...fleet.Digest) error {
	if len(digests) == 0 {
		return nil
	}
	_, err := s.runCommand(ctx, blobtable.Command{Customer: customer, Touch: digests})
	return err
}

func checkName(kind, name string) error {
	if name == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) {
		return fmt.Errorf("%w: the %s is %.80q, expected 1 to %d bytes of UTF-8", ErrInvalid, kind, name, MaxNameBytes)
	}
	return nil
}

// SetPin creates or replaces a pin atomically. It fails with ErrNotFound if one of its blobs is absent.
func (s *Store) SetPin(ctx context.Context, pin Pin) error {
	if len(pin.Value) > MaxPinValueBytes || len(pin.Digests) > MaxPinDigestCount {
		return fmt.Errorf("%w: the pin has %d blobs and a value of %d bytes, expected at most %d and %d", ErrInvalid, len(pin.Digests), len(pin.Value), MaxPinDigestCount, MaxPinValueBytes)
	} else if err := checkName("pin's name", pin.Name); err != nil {
		return err
	}
	_, err := s.runCommand(ctx, blobtable.Command{Customer: pin.Customer, SetPin: &pin})
	return err
}

// DeletePin also succeeds if there is no such pin.
func (s *Store) DeletePin(ctx context.Context, customer fleet.CustomerID, name string) error {
	if err := checkName("pin's name", name); err != nil {
		return err
	}
	_, err := s.runCommand(ctx, blobtable.Command{Customer: customer, DeletePin: name})
	return err
}

// ListPins returns, read-only and by name, the first limit pins that have prefix and follow the name after.
func (s *Store) ListPins(ctx context.Context, customer fleet.CustomerID, prefix, after string, limit int) ([]Pin, error) {
	if !utf8.ValidString(prefix) || !utf8.ValidString(after) {
		return nil, fmt.Errorf("%w: the prefix is %.80q and the cursor %.80q, expected UTF-8", ErrInvalid, prefix, after)
	}
	answer, err := s.config.Shards.QueryBlobs(ctx, blobtable.Query{Customer: customer, Pins: &blobtable.PinRange{Prefix: prefix, Start: after + "\x00", Limit: limit}})
	return answer.Pins, err
}

// GetPin returns a read-only pin, or ErrNotFound.
func (s *Store) GetPin(ctx context.Context, customer fleet.CustomerID, name string) (Pin, error) {
	pins, err := s.ListPins(ctx, customer, name, "", 1)
	if len(pins) == 0 || pins[0].Name != name {
		return Pin{}, cmp.Or(err, ErrNotFound)
	}
	return pins[0], nil
}

// GetUsage returns what counts towards a customer's quota, and that quota.
func (s *Store) GetUsage(ctx context.Context, customer fleet.CustomerID) (usedBytes, quotaBytes uint64, err error) {
	answer, err := s.config.Shards.QueryBlobs(ctx, blobtable.Query{Customer: customer})
	return answer.UsedBytes, answer.QuotaBytes, err
}

// GetRewindTime returns the time of the latest recovery override of a customer's store, which may have lost changes of pins, or 0.
func (s *Store) GetRewindTime(ctx context.Context, customer fleet.CustomerID) (fleet.Time, error) {
	answer, err := s.config.Shards.QueryBlobs(ctx, blobtable.Query{Customer: customer})
	return answer.RewoundAt, err
}
