package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file has the job record, which orders all changes of a job whose transfers are in several shards. Its shard depends only on the customer.
// It has a whole change before any transfer does, and that shard's leader finishes what an interrupted request has left.

const (
	maxCreationBytes   = 1 << 20
	maxConcurrentCalls = 128
)

// ErrJobTooLarge reports a job whose targets do not fit in one record.
var ErrJobTooLarge = errors.New("the job is too large; split its targets")

// jobRecord is the value of a record of kindJob. A job whose record is absent, as after a restore, gets another with its next change.
type jobRecord struct {
	JobID string
	// Fingerprint and Version are those of the creation, or zero if a later change has made the record.
	Fingerprint string `cbor:",omitempty"`
	Version     int64  `cbor:",omitempty"`
	// CancelledAt identifies the latest cancellation or halt.
	CancelledAt fleet.Time    `cbor:",omitempty"`
	Rollout     *rolloutState `cbor:",omitempty"`
	// Change, unless nil, may not have reached every transfer. No other change starts until it has.
	Change *change `cbor:",omitempty"`

	stored recordtable.Record
}

// change may be applied any number of times, also after later ones.
type change struct {
	// Creations is zstd of a []creation.
	Creations    []byte         `cbor:",omitempty"`
	IsCancelling bool           `cbor:",omitempty"`
	IsDiscarding bool           `cbor:",omitempty"`
	Retry        *retryChange   `cbor:",omitempty"`
	Event        *custody.Event `cbor:",omitempty"`
}

type creation struct {
	Spacecraft fleet.SpacecraftID
	Transfer   []byte
}

// VisitTransfers calls visit concurrently, and returns the first error.
func VisitTransfers(transfers []*Transfer, visit func(*Transfer) error) error {
	return visitConcurrently(transfers, visit)
}

func visitConcurrently[Item any](items []Item, visit func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for _, item := range items {
		group.Go(func() error { return visit(item) })
	}
	return group.Wait()
}

func decodeJobRecord(record recordtable.Record) (*jobRecord, error) {
	j := &jobRecord{stored: record}
	_, err := wire.DecodeStored(record.Value, j)
	return j, err
}

func newJobRecord(customer fleet.CustomerID, jobID string) *jobRecord {
	scope := recordtable.RecordScope{Kind: kindJob, Customer: customer, Spacecraft: recordtable.NoSpacecraft}
	return &jobRecord{JobID: jobID, stored: recordtable.Record{RecordScope: scope, Key: jobID + "/"}}
}

// loadJobRecord returns a new record if none is stored.
func (s *Service) loadJobRecord(ctx context.Context, customer fleet.CustomerID, jobID string) (*jobRecord, error) {
	j := newJobRecord(customer, jobID)
	record, err := shard.GetRecord(ctx, s.Shards, kindJob, j.stored.RecordScope, j.stored.Key)
	if err != nil || record.Version == 0 || record.Customer != customer {
		return j, err
	}
	return decodeJobRecord(record)
}

// saveJobRecord fails with shard.ErrConflict if the record has changed since it was read.
func (s *Service) saveJobRecord(ctx context.Context, j *jobRecord) error {
	record := j.stored
	if record.Value, record.IsPending, record.IsOverridden = wire.Encode(j), j.Change != nil || j.Rollout.isActive(), false; j.Change == nil {
		record.Blobs = nil
	}
	if j.Change != nil && (j.Change.Creations != nil || j.Change.Retry != nil) {
		return s.putRecord(ctx, record)
	}
	return s.putCommittedRecord(ctx, record) // No limit prevents the stop of a job.
}

func (j *jobRecord) hasUnappliedChange() bool { return j.Change != nil || j.stored.IsOverridden }

// advanceJob takes the next step of j. With isOutdated, the stored record has changed.
func (s *Service) advanceJob(ctx context.Context, j *jobRecord) (isOutdated bool, err error) {
	if j.hasUnappliedChange() {
		isOutdated, err = true, s.applyChange(ctx, j)
	} else if j.Rollout.isActive() {
		isOutdated, err = s.advanceRollout(ctx, j)
	}
	return isOutdated || errors.Is(err, shard.ErrConflict), shard.IgnoreConflict(err)
}

// finishSteps takes every step of a job that needs no wait, and returns its record.
func (s *Service) finishSteps(ctx context.Context, customer fleet.CustomerID, jobID string) (*jobRecord, error) {
	for {
		j, err := s.loadJobRecord(ctx, customer, jobID)
		if err != nil {
			return nil, err
		}
		if isOutdated, err := s.advanceJob(ctx, j); !isOutdated || err != nil {
			return j, err
		}
	}
}

// changeJob commits what modify does to the record of the job of t, and applies it. modify runs again after a concurrent change.
func (s *Service) changeJob(ctx context.Context, t *Transfer, modify func(*jobRecord) error) error {
	for {
		j, err := s.loadJobRecord(ctx, t.scope.Customer, t.JobID)
		if err == nil && j.hasUnappliedChange() {
			err = cmp.Or(s.applyChange(ctx, j), shard.ErrConflict)
		} else if err == nil {
			if err = modify(j); err == nil {
				err = s.saveJobRecord(ctx, j)
			}
		}
		if errors.Is(err, shard.ErrConflict) {
			continue
		} else if err == nil {
			_, err = s.finishSteps(ctx, t.scope.Customer, t.JobID)
		}
		return err
	}
}

// applyChange ends with a write of the record. The commands that an override has lost may have cancelled, paused or halted the job, so it then starts nothing.
func (s *Service) applyChange(ctx context.Context, j *jobRecord) (err error) {
	change := cmp.Or(j.Change, &change{})
	switch {
	case change.Creations != nil:
		err = s.applyCreations(ctx, j)
	case change.IsCancelling:
		err = s.cancelTransfers(ctx, j)
	case change.Retry != nil && !j.stored.IsOverridden:
		err = s.retryTransfers(ctx, j)
	}
	if err == nil && change.Event != nil {
		err = s.publishEvent(ctx, j)
	}
	if err != nil {
		return err
	}
	if j.Change = nil; j.stored.IsOverridden && j.Rollout.isActive() {
		s.markHalted(j, custody.ReasonOverridden)
	}
	return s.saveJobRecord(ctx, j)
}

// publishEvent writes to the shard of a target, because a customer's events are read from those. The record prevents a second event.
func (s *Service) publishEvent(ctx context.Context, j *jobRecord) error {
	event := *j.Change.Event
	scope := recordtable.RecordScope{Kind: kindEvent, Customer: event.Customer, Spacecraft: event.Stream.Spacecraft}
	return shard.IgnoreConflict(s.putRecord(ctx, recordtable.Record{RecordScope: scope, Key: fmt.Sprintf("%s/%d/%d/", j.JobID, j.stored.UpdatedAt, j.stored.Version)}, event))
}

// computeFingerprint identifies what a job does, and where.
func computeFingerprint(transfers []*Transfer) string {
	var intents []string
	for _, t := range transfers {
		intents = append(intents, t.hashIntent())
	}
	slices.Sort(intents)
	return protocol.HashNames(slices.Compact(intents)...)
}

// StoreTransfers stores all the targets of one job, or none. A repeat changes nothing, and another job with the same ID gives ErrJobIDInUse.
func (s *Service) StoreTransfers(ctx context.Context, transfers []*Transfer) (err error) {
	first := transfers[0]
	created := newJobRecord(first.scope.Customer, first.JobID)
	created.Fingerprint, created.Version = computeFingerprint(transfers), first.Request.Version
	if len(transfers) > 1 || first.Rollout != nil { // Otherwise one write creates the job, so that a refusal of it leaves none.
		created.Change, created.stored.Blobs = &change{}, first.listBlobs()
		if created.Change.Creations, err = encodeCreations(transfers); err != nil {
			return err
		}
	}
	if created.Rollout = newRolloutState(first); created.Rollout != nil {
		created.startStage(0, transfers)
	}
	if err := shard.IgnoreConflict(s.saveJobRecord(ctx, created)); err != nil {
		return err
	}
	stored, err := s.finishSteps(ctx, first.scope.Customer, first.JobID)
	if err != nil || stored.Fingerprint != created.Fingerprint {
		return cmp.Or(err, ErrJobIDInUse)
	} else if created.Change != nil {
		return nil
	}
	first.Request.Version = stored.Version // The agent then recognizes a repeat, also if an override has lost the transfer.
	return s.createTransfers(ctx, transfers, false)
}

func encodeCreations(transfers []*Transfer) ([]byte, error) {
	isTarget := map[string]bool{}
	for _, t := range transfers {
		isTarget[t.getKey()] = true
	}
	var creations []creation
	for _, t := range transfers {
		t.TargetCount = len(isTarget)
		creations = append(creations, creation{t.scope.Spacecraft, wire.Encode(t)})
	}
	var compressed bytes.Buffer
	err := protocol.Compress(&compressed, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
		return protocol.CopyFrom(bytes.NewReader(wire.Encode(creations)))(encoder)
	})
	if compressed.Len() > maxCreationBytes {
		return nil, fmt.Errorf("%w: they take %d bytes, expected at most %d", ErrJobTooLarge, compressed.Len(), maxCreationBytes)
	}
	return compressed.Bytes(), err
}

func (s *Service) applyCreations(ctx context.Context, j *jobRecord) error {
	var creations []creation
	err := protocol.Decompress(bytes.NewReader(j.Change.Creations), func(input io.Reader) error {
		encoded, readErr := io.ReadAll(input)
		_, err := wire.DecodeStored(encoded, &creations)
		return cmp.Or(readErr, err)
	})
	if err != nil {
		return err
	}
	transfers := make([]*Transfer, len(creations))
	for index, created := range creations {
		scope := recordtable.RecordScope{Kind: kindTransfer, Customer: j.stored.Customer, Spacecraft: created.Spacecraft}
		if transfers[index], err = decodeTransfer(recordtable.Record{RecordScope: scope, Value: created.Transfer}); err != nil {
			return err
		}
	}
	return s.createTransfers(ctx, transfers, j.stored.IsOverridden)
}

// createTransfers touches the blobs after it has written the records that pin them.
func (s *Service) createTransfers(ctx context.Context, transfers []*Transfer, isOverridden bool) error {
	err := VisitTransfers(transfers, func(t *Transfer) error {
		if isOverridden && t.isRunning() {
			return shard.IgnoreConflict(s.failOverriddenTransfer(ctx, t))
		}
		return shard.IgnoreConflict(s.saveTransfer(ctx, t))
	})
	if err == nil {
		err = s.Blobs.TouchBlobs(ctx, transfers[0].scope.Customer, transfers[0].listBlobs()...)
	}
	if errors.Is(err, blob.ErrNotFound) {
		return nil // Each transfer ends as interrupted, or does without its base.
	}
	return err
}

// LoadJob returns the transfers of a job, in the order of their addresses. It first finishes a creation that is in progress.
func (s *Service) LoadJob(ctx context.Context, customer fleet.CustomerID, jobID string) ([]*Transfer, error) {
	transfers, err := s.ListTransfers(ctx, customer, 0, jobID)
	if err == nil && (len(transfers) == 0 || len(transfers) < transfers[0].TargetCount) {
		var record recordtable.Record
		if record, err = shard.GetRecord(ctx, s.Shards, kindJob, newJobRecord(customer, jobID).stored.RecordScope, jobID+"/"); err == nil && record.IsPending {
			_, err = s.finishSteps(ctx, record.Customer, jobID)
		}
		if err == nil && record.Version != 0 {
			transfers, err = s.ListTransfers(ctx, customer, 0, jobID)
		}
	}
	slices.SortFunc(transfers, func(a, b *Transfer) int { return a.PayloadAddress.Compare(b.PayloadAddress) })
	return transfers, err
}
