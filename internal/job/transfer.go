package job

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The kinds of record.
const (
	kindTransfer = "transfer"  // JOB/PAYLOAD_ADDRESS/: a Transfer
	kindVersion  = "version"   // PAYLOAD_ADDRESS/PATH//: an installedVersion
	kindJob      = "job"       // JOB/, with recordtable.NoSpacecraft: a jobRecord
	kindEvent    = "job_event" // JOB/TIME/VERSION/: empty; that version of the job record has published its event
	kindSuccess  = "success"   // JOB/PAYLOAD_ADDRESS/: empty; that target of a rollout has succeeded
	kindReply    = "reply"     // JOB/PAYLOAD_ADDRESS/: a command's reply of more than maxInlineReplyBytes
	kindUpload   = "upload"    // ENGINEER/DIGEST/, with recordtable.NoSpacecraft: empty; that restricted account has uploaded the blob
	kindListing  = "listing"   // PAYLOAD_ADDRESS/: a listing
)

// limitBytesByKind is the history that one customer keeps on one spacecraft.
var limitBytesByKind = map[string]int{kindTransfer: 2 << 20, kindSuccess: 2 << 20, kindReply: 4 << 20, kindVersion: 16 << 20, kindJob: 4 << 20, kindEvent: 16 << 10, kindUpload: 1 << 20, kindListing: 16 << 20}

// unsyncedBytes estimates how many delivered bytes a payload can lose in a reboot.
const unsyncedBytes = 1 << 20

const (
	spacecraftRemovedMessage = "the spacecraft was removed"
	lostRetryMessage         = "a restore or an override may have lost a later retry, so the payload may have finished; a retry gets the receipt or sends the job"
)

// Sender is the engineer, and the device, whose streams a transfer uses.
type Sender struct {
	Engineer      fleet.EngineerID
	DeviceAddress netip.Addr
	// Device is that of shard.OpenRequest.
	Device fleet.DeviceID `cbor:",omitempty"`
}

// StreamOptions are those of shard.OpenRequest.
type StreamOptions struct {
	Priority   *fleet.Priority `cbor:",omitempty"`
	Lifetime   time.Duration   `cbor:",omitempty"`
	IsUnstaged bool            `cbor:",omitempty"`
	After      uint64          `cbor:",omitempty"`
	// IsAttended says that the sender waits for the outcome.
	IsAttended bool `cbor:",omitempty"`
}

// Outcome is how a transfer ended. Until then, State is empty, and Message is the cause of the latest resumption.
type Outcome struct {
	State   api.JobState `cbor:",omitempty"`
	Message string       `cbor:",omitempty"`
	Reply   []byte       `cbor:",omitempty"`
	// ResumeOffset is how much of the body the agent is known, or estimated, to have.
	ResumeOffset int64 `cbor:",omitempty"`
	// Refusal, unless nil, is why the transfer has failed.
	Refusal *shard.RefusalError `cbor:",omitempty"`
	// Sequence has no effect.
	Sequence protocol.Sequence `cbor:",omitzero"`
}

// Transfer is a job on one payload. Its exported fields are stored.
type Transfer struct {
	JobID          string
	PayloadAddress netip.Addr
	ImageID        string `cbor:",omitempty"`
	// TargetCount is that of the job, or 0 for a single target or a job of release 0.3.
	TargetCount int `cbor:",omitempty"`
	// Rollout is nil without stages. IsWaiting says that Stage, which counts from 0, has yet to start the transfer.
	Rollout   *RolloutPlan `cbor:",omitempty"`
	Stage     int          `cbor:",omitempty"`
	IsWaiting bool         `cbor:",omitempty"`
	// HaltReason, unless empty, says that the transfer's cancellation is a halt.
	HaltReason string `cbor:",omitempty"`
	// Sender has created the transfer, or has retried it last. Owner is the engineer who has created it, or 0 while that is the Sender.
	Sender
	Owner fleet.EngineerID `cbor:",omitempty"`
	// WasPaused says that the rollout was paused when the transfer ended, so that the pause outlasts the job record.
	WasPaused bool `cbor:",omitempty"`
	// MaxFailures, unless nil, had replaced that of Rollout when the transfer was last retried, so that it outlasts the job record.
	MaxFailures *int `cbor:",omitempty"`
	StreamOptions
	Outcome
	// Content is that of a push, and zero up to release 0.3. ChosenBase, unless zero, is its only base.
	Content, ChosenBase encoder.Content `cbor:",omitzero"`
	BaseRank            baseRank        `cbor:",omitempty"`
	// Image, unless zero, is in the registry. Content is then its archive for the payload, once the gateways have packed that.
	Image oci.Image `cbor:",omitzero"`
	// IsVerbatim says that the payload could not compress the expanded layers of an earlier archive.
	IsVerbatim bool `cbor:",omitempty"`
	// Platform is that in the latest receipt.
	Platform string `cbor:",omitempty"`
	// IsDiscarded says that the transfer pins nothing once it has ended.
	IsDiscarded bool `cbor:",omitempty"`

	// Request, Stream and IsAutomatic belong to the current attempt. Stream is 0 until it is opened.
	Attempt int `cbor:",omitempty"`
	Request protocol.Request
	Stream  uint64 `cbor:",omitempty"`
	// IsFirstAttempt says that the attempt is the first since the sender's request, so that the sender waits for its admission, and a refusal ends the transfer.
	IsFirstAttempt bool `cbor:",omitempty"`
	// IsAutomatic says that the gateways fill the stream. Up to release 0.3, the sender of a push did.
	IsAutomatic bool         `cbor:",omitempty"`
	Body        bodyLocation `cbor:",omitzero"`
	// IsCancelled allows further automatic attempts only to ask for a lost receipt.
	IsCancelled bool `cbor:",omitempty"`
	// CancelledAt identifies the latest cancellation, so that its repeat does not stop a later retry.
	CancelledAt fleet.Time `cbor:",omitempty"`
	// IsInDoubt says that the agent may have got all bytes of an attempt whose receipt was lost. Only an outcome from the agent clears it:
	// one that has lost its state asks for the body again, although it has installed the file.
	IsInDoubt bool `cbor:",omitempty"`
	// IsAwaitingDependency says that the next attempt waits for the outcome of the job of the stream After.
	IsAwaitingDependency bool `cbor:",omitempty"`
	// Deadline ends all attempts, and the wait of the command on board. Only a retry sets a new one.
	Deadline fleet.Time `cbor:",omitempty"`
	// ClockOrigin is written only by release 0.3, and has no effect.
	ClockOrigin struct{ Epoch, Step int64 } `cbor:",omitzero"`
	// StalledCount counts the automatic attempts since ResumeOffset last rose.
	StalledCount int `cbor:",omitempty"`
	// EarlierUplinkBytes counts what the earlier attempts delivered.
	EarlierUplinkBytes int64 `cbor:",omitempty"`
	// SavedBytes, DeliveredBytes and EndedAt are set with State.
	SavedBytes, DeliveredBytes uint64     `cbor:",omitempty"`
	EndedAt                    fleet.Time `cbor:",omitempty"`
	// HasSeparateReply says that Reply is in a record of kindReply.
	HasSeparateReply bool `cbor:",omitempty"`
	// ObsoleteStreams may still hold bytes, and are to be cancelled.
	ObsoleteStreams []uint64 `cbor:",omitempty"`

	scope        recordtable.RecordScope
	version      uint64
	createdAt    fleet.Time
	lostAt       fleet.Time
	isOverridden bool
}

// NewTransfer returns a transfer that is not stored yet.
func NewTransfer(jobID string, payload *fleet.Payload, sender Sender, request protocol.Request) *Transfer {
	scope := recordtable.RecordScope{Kind: kindTransfer, Customer: payload.Customer, Spacecraft: payload.Spacecraft}
	return &Transfer{JobID: jobID, PayloadAddress: payload.Address, Sender: sender, Request: request, scope: scope}
}

// GetScope returns the transfer's customer and spacecraft.
func (t *Transfer) GetScope() recordtable.RecordScope { return t.scope }

// GetOwner returns the engineer who has created the job. No retry changes that.
func (t *Transfer) GetOwner() fleet.EngineerID { return cmp.Or(t.Owner, t.Engineer) }

func (t *Transfer) setSender(sender Sender) {
	if t.Owner, t.Sender = t.GetOwner(), sender; t.Owner == sender.Engineer {
		t.Owner = 0
	}
}

// GetStreamID returns the ID of a stream number of the transfer.
func (t *Transfer) GetStreamID(number uint64) fleet.StreamID {
	return fleet.StreamID{Spacecraft: t.scope.Spacecraft, Number: number}
}

func (t *Transfer) getKey() string { return t.JobID + "/" + t.PayloadAddress.String() + "/" }

func (t *Transfer) isRunning() bool { return t.State == "" }

func decodeTransfer(record recordtable.Record) (*Transfer, error) {
	transfer := &Transfer{scope: record.RecordScope, version: record.Version, createdAt: record.CreatedAt, lostAt: record.LostAt, isOverridden: record.IsOverridden}
	_, err := wire.DecodeStored(record.Value, transfer)
	if transfer.State == "" && transfer.Stream == 0 && !transfer.IsAutomatic { // Its sender, up to release 0.3, never began the upload.
		transfer.State, transfer.Message = api.JobInterrupted, ErrContentMissing.Error()
	}
	transfer.IsInDoubt = transfer.IsInDoubt || transfer.isOverridden && transfer.isRunning()
	if transfer.State.IsRetryable() && !transfer.IsInDoubt && cmp.Or(transfer.EndedAt, transfer.createdAt) < transfer.lostAt {
		transfer.IsInDoubt, transfer.Message = true, strings.TrimPrefix(transfer.Message+"; "+lostRetryMessage, "; ")
	}
	return transfer, err
}

// getCreationTime precedes the record's if a restore has written that.
func (t *Transfer) getCreationTime() fleet.Time {
	return min(t.createdAt, fleet.FromTime(time.UnixMicro(t.Request.Version)))
}

func (s *Service) putRecord(ctx context.Context, record recordtable.Record, events ...custody.Event) error {
	return s.Shards.PutRecord(ctx, custody.PutRecord{Record: record, LimitBytes: limitBytesByKind[record.Kind], Events: events})
}

func omitZeroDigests(digests ...fleet.Digest) []fleet.Digest {
	return slices.Compact(slices.DeleteFunc(digests, fleet.Digest.IsZero))
}

// listBlobs returns what the transfer pins.
func (t *Transfer) listBlobs() []fleet.Digest {
	if t.isRunning() || t.State.IsRetryable() && !t.IsDiscarded {
		return omitZeroDigests(t.Image.Root.Digest, t.Content.Blob, t.Body.Blob, t.ChosenBase.Blob)
	}
	return nil
}

func (t *Transfer) buildRecord() recordtable.Record {
	record := recordtable.Record{
		RecordScope: t.scope, Key: t.getKey(), Version: t.version, IsPending: t.isRunning() || len(t.ObsoleteStreams) > 0, Value: wire.Encode(t), Blobs: t.listBlobs(),
	}
	if !t.isRunning() && record.Blobs != nil {
		record.BlobsExpireAt = t.EndedAt.Add(custody.Retention)
	}
	return record
}

// saveTransfer fails with shard.ErrConflict if the transfer has changed since it was read.
func (s *Service) saveTransfer(ctx context.Context, t *Transfer, events ...custody.Event) error {
	return s.putCommittedRecord(ctx, t.buildRecord(), events...)
}

// loadTransfer returns the stored state of t.
func (s *Service) loadTransfer(ctx context.Context, t *Transfer) (*Transfer, error) {
	record, err := shard.GetRecord(ctx, s.Shards, kindTransfer, t.scope, t.getKey())
	if err != nil || record.Version == 0 {
		return nil, cmp.Or(err, ErrJobNotFound)
	}
	return decodeTransfer(record)
}

// ListTransfers returns the transfers of a job, or of all jobs if jobID is empty, newest first. A zero ID matches everything.
func (s *Service) ListTransfers(ctx context.Context, customer fleet.CustomerID, spacecraft fleet.SpacecraftID, jobID string) ([]*Transfer, error) {
	filter := recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: kindTransfer, Customer: customer, Spacecraft: spacecraft}}
	if jobID != "" {
		filter.KeyPrefix = jobID + "/"
	}
	return s.listTransfers(ctx, filter)
}

func (s *Service) listTransfers(ctx context.Context, filter recordtable.RecordFilter) ([]*Transfer, error) {
	records, err := s.Shards.ListRecords(ctx, filter)
	if err != nil {
		return nil, err
	}
	transfers := make([]*Transfer, len(records))
	for index, record := range records {
		if transfers[index], err = decodeTransfer(record); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(transfers, func(a, b *Transfer) int { return cmp.Compare(b.Request.Version, a.Request.Version) })
	return transfers, nil
}

// Progress is a transfer's state, with that of its current stream.
type Progress struct {
	Outcome
	SavedBytes, DeliveredBytes uint64
	EstimatedDelivery          fleet.Time
}

// GetProgress reads the stream of a running transfer.
func (s *Service) GetProgress(ctx context.Context, t *Transfer) (Progress, error) {
	progress := Progress{Outcome: t.Outcome}
	switch {
	case t.State.IsRetryable():
		return Progress{t.Outcome, t.SavedBytes, t.DeliveredBytes, 0}, nil
	case t.State != "":
		return Progress{t.Outcome, t.SavedBytes, t.DeliveredBytes, t.EndedAt}, nil
	case t.IsWaiting:
		progress.State = api.JobWaiting
	case t.IsFirstAttempt || !t.IsAutomatic:
		progress.State = api.JobSaving
	default:
		progress.State = api.JobQueued
	}
	if t.Stream == 0 {
		return progress, nil
	}
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.Stream))
	if errors.Is(err, shard.ErrNotFound) {
		return Progress{Outcome: Outcome{State: api.JobFailed, Message: spacecraftRemovedMessage}}, nil
	}
	progress.SavedBytes, progress.DeliveredBytes, progress.EstimatedDelivery = info.SavedBytes, info.DeliveredBytes, info.EstimatedDelivery
	switch progress.ResumeOffset = t.estimateResumeOffset(info); info.State {
	case custody.StateFailed, custody.StateTruncated:
		if info.SavedBytes > 0 { // The leader has yet to decide.
			progress.State = api.JobActive
		}
	case custody.StateQueued, custody.StateActive:
		if info.End == custody.EndFIN {
			progress.State = api.JobState(info.State)
		}
	case custody.StateCancelled, custody.StateExpired:
		ended := *t
		ended.IsInDoubt = t.IsInDoubt || t.mayHaveArrived(info)
		if progress.State = api.JobState(info.State); info.State == custody.StateExpired && ended.mayQueryReceipt() {
			progress.State = api.JobActive
		} else {
			progress.Outcome = t.markHalt(t.markDoubt(progress.Outcome))
		}
	default:
		progress.State = api.JobState(info.State)
	}
	return progress, err
}

func (t *Transfer) estimateResumeOffset(info custody.StreamInfo) int64 {
	deliveredBytes := int64(info.DeliveredBytes) - int64(len(protocol.EncodeMessage(t.Request))) - unsyncedBytes
	if deliveredBytes <= 0 {
		return t.ResumeOffset
	}
	return t.Request.Offset + deliveredBytes
}

// mayHaveArrived reports whether the agent may have got all bytes of the stream.
func (t *Transfer) mayHaveArrived(info custody.StreamInfo) bool {
	return info.DeliveredBytes+info.InDoubtBytes >= uint64(t.Request.CountStreamBytes())
}
