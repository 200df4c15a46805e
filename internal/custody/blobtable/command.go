package blobtable

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding"
	"hash"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Command is one change of a customer's store. One operation is set. A repeat has no further effect.
type Command struct {
	Customer fleet.CustomerID
	// QuotaBytes is set by the leader.
	QuotaBytes uint64

	Append *Append `cbor:",omitempty"`
	Commit *Commit `cbor:",omitempty"`
	// Abort names an upload to remove.
	Abort string `cbor:",omitempty"`
	// Touch postpones the collection of blobs, or gives FailureNotFound if one is absent.
	Touch []fleet.Digest `cbor:",omitempty"`
	// SetPin creates or replaces a pin, or gives FailureNotFound if one of its blobs is absent.
	SetPin    *Pin     `cbor:",omitempty"`
	DeletePin string   `cbor:",omitempty"`
	Collect   *Collect `cbor:",omitempty"`
	Lose      *Lose    `cbor:",omitempty"`
}

// Append adds the command's body, which may be empty, to an upload. At offset 0 it creates the upload.
type Append struct {
	UploadID string
	Offset   uint64
	// StartState and EndState are the Upload.HashState before and after the body.
	StartState, EndState []byte `cbor:",omitempty"`
	// ExpectedBytes, if known, reserves the quota for the whole upload.
	ExpectedBytes uint64 `cbor:",omitempty"`
}

// Commit turns an upload into a blob. It removes an upload that has another digest, with FailureMismatch.
type Commit struct {
	UploadID string
	Digest   fleet.Digest
}

// Collect removes those of its blobs and uploads that were last touched before IdleSince, and that no pin names.
// Its sender chooses IdleSince first, and then makes sure that no record of any shard refers to the blobs.
type Collect struct {
	IdleSince fleet.Time
	Garbage
}

// Garbage lists what a Collect may remove.
type Garbage struct {
	Digests   []fleet.Digest `cbor:",omitempty"`
	UploadIDs []string       `cbor:",omitempty"`
	// PinNames are removed if they are weak and lack a blob, or are idle and lack their Parent.
	PinNames []string `cbor:",omitempty"`
}

// Lose removes a blob with a chunk that no replica can read, so that it can be uploaded again. Its pins stay.
type Lose struct {
	Digest    fleet.Digest
	Reference uint64
}

// Failure says why a command had no effect.
type Failure uint8

// The failures.
const (
	FailureNone Failure = iota
	FailureNotFound
	// FailureOffset says that an Append does not continue the upload.
	FailureOffset
	FailureMismatch
	FailureQuota
)

// Result holds the effects of one command.
type Result struct {
	Failure Failure
	// Bytes is the length of the upload after an Append, and of the blob after a Commit.
	Bytes uint64
	// UsedBytes is the customer's usage after the command.
	UsedBytes uint64
}

// transaction is the application of one command.
type transaction struct {
	*Table
	*Command
	now    fleet.Time
	result Result
	// freed is a prefix and then the references that the command frees.
	freed []uint64
}

// Apply executes a command whose body has reference and bodyBytes. It appends the references that are no longer needed, also that one, to freed.
func (t *Table) Apply(command *Command, now fleet.Time, reference, bodyBytes uint64, freed []uint64) (Result, []uint64) {
	change, isBodyKept := transaction{Table: t, Command: command, now: now, freed: freed}, false
	switch {
	case command.Append != nil:
		isBodyKept = change.appendChunk(reference, bodyBytes)
	case command.Commit != nil:
		change.commitUpload()
	case command.Abort != "":
		change.removeUpload(t.getUpload(command.Customer, command.Abort))
	case command.Touch != nil:
		change.touchBlobs(command.Touch)
	case command.SetPin != nil:
		change.setPin()
	case command.DeletePin != "":
		change.deletePin()
	case command.Collect != nil:
		change.collectGarbage()
	case command.Lose != nil:
		change.loseBlob()
	}
	if change.result.UsedBytes = t.usedBytes[command.Customer]; bodyBytes > 0 && !isBodyKept {
		change.freed = append(change.freed, reference)
	}
	return change.result, change.freed
}

// checkQuota reports whether an entry may grow from storedBytes to nextBytes.
func (t *transaction) checkQuota(storedBytes, nextBytes uint64) bool {
	if nextBytes > storedBytes && nextBytes-storedBytes > t.QuotaBytes-min(t.usedBytes[t.Customer], t.QuotaBytes) {
		t.result.Failure = FailureQuota
	}
	return t.result.Failure == FailureNone
}

func (t *transaction) appendChunk(reference, bodyBytes uint64) (isBodyKept bool) {
	command, stored := t.Append, t.getUpload(t.Customer, t.Append.UploadID)
	next, storedBytes := *cmp.Or(stored, &Upload{Customer: t.Customer, ID: command.UploadID}), uint64(0)
	if t.result.Bytes = next.Chunks.CountBytes(); stored != nil {
		storedBytes = stored.countUsedBytes()
	}
	switch {
	case stored == nil && command.Offset > 0:
		t.result.Failure = FailureNotFound
		return false
	case command.Offset+bodyBytes <= t.result.Bytes: // If these bytes differ from the stored ones, the next chunk or Commit fails.
	case command.Offset != t.result.Bytes || !bytes.Equal(command.StartState, next.HashState):
		t.result.Failure = FailureOffset
		return false
	default:
		isBodyKept, next.ChargedBytes = true, next.ChargedBytes+max(bodyBytes, MinChargeBytes)
	}
	if next.ReservedBytes, next.TouchedAt = max(next.ReservedBytes, command.ExpectedBytes), t.now; !t.checkQuota(storedBytes, next.countUsedBytes()) {
		return false
	}
	if isBodyKept {
		t.result.Bytes += bodyBytes
		next.Chunks, next.HashState = append(next.Chunks, Chunk{Reference: reference, End: t.result.Bytes}), slices.Clone(command.EndState)
	}
	t.replaceUpload(stored, &next)
	return isBodyKept
}

// RestoreHash returns the hash with an Upload.HashState. An invalid state gives that of no content.
func RestoreHash(state []byte) hash.Hash {
	restored := sha256.New()
	if restored.(encoding.BinaryUnmarshaler).UnmarshalBinary(state) != nil {
		restored.Reset()
	}
	return restored
}

func (t *transaction) commitUpload() {
	digest, upload := t.Commit.Digest, t.getUpload(t.Customer, t.Commit.UploadID)
	switch {
	case upload != nil && fleet.Digest(RestoreHash(upload.HashState).Sum(nil)) != digest:
		t.removeUpload(upload)
		t.result.Failure = FailureMismatch
		return
	case upload != nil && t.GetBlob(t.Customer, digest) == nil:
		t.replaceUpload(upload, nil)
		t.replaceBlob(nil, &Blob{Customer: t.Customer, Digest: digest, Chunks: upload.Chunks, ChargedBytes: max(upload.ChargedBytes, MinChargeBytes)})
	default:
		t.removeUpload(upload)
	}
	if t.touchBlobs([]fleet.Digest{digest}); t.result.Failure == FailureNone {
		t.result.Bytes = t.GetBlob(t.Customer, digest).Chunks.CountBytes()
	}
}

func (t *transaction) freeChunks(chunks Chunks) {
	for _, chunk := range chunks {
		t.freed = append(t.freed, chunk.Reference)
	}
}

func (t *transaction) removeUpload(upload *Upload) {
	if upload != nil {
		t.freeChunks(upload.Chunks)
		t.replaceUpload(upload, nil)
	}
}

func (t *transaction) removeBlob(blob *Blob) {
	t.freeChunks(blob.Chunks)
	t.replaceBlob(blob, nil)
}

// touchBlobs touches the blobs that are present, even if it fails for another.
func (t *transaction) touchBlobs(digests []fleet.Digest) {
	for _, digest := range digests {
		if stored := t.GetBlob(t.Customer, digest); stored == nil {
			t.result.Failure = FailureNotFound
		} else if stored.TouchedAt < t.now {
			next := *stored
			next.TouchedAt = t.now
			t.replaceBlob(stored, &next)
		}
	}
}

func (t *transaction) setPin() {
	stored, storedBytes := t.getPin(t.Customer, t.SetPin.Name), uint64(0)
	if stored != nil {
		storedBytes = stored.countUsedBytes()
	}
	next := &Pin{Customer: t.Customer, Name: t.SetPin.Name, Digests: slices.Clone(t.SetPin.Digests), Value: slices.Clone(t.SetPin.Value), IsWeak: t.SetPin.IsWeak}
	if next.Parent = t.SetPin.Parent; !next.Parent.IsZero() {
		next.TouchedAt = t.now
	}
	if t.touchBlobs(next.Digests); t.result.Failure == FailureNone && t.checkQuota(storedBytes, next.countUsedBytes()) {
		t.replacePin(stored, next)
	}
}

func (t *transaction) deletePin() { t.replacePin(t.getPin(t.Customer, t.DeletePin), nil) }

func (v View) isIdle(touchedAt, idleSince fleet.Time) bool {
	return max(touchedAt, v.rewoundAt) < idleSince
}

func (v View) isDangling(pin *Pin, idleSince fleet.Time, isAbsent func(fleet.Digest) bool) bool {
	return pin.IsWeak && slices.ContainsFunc(pin.Digests, isAbsent) || !pin.Parent.IsZero() && isAbsent(pin.Parent) && v.isIdle(pin.TouchedAt, idleSince)
}

func (t *transaction) collectGarbage() {
	for _, digest := range t.Collect.Digests {
		if blob := t.GetBlob(t.Customer, digest); blob != nil && t.isIdle(blob.TouchedAt, t.Collect.IdleSince) && t.pinCounts[blobKey{t.Customer, digest}] == 0 {
			t.removeBlob(blob)
		}
	}
	for _, id := range t.Collect.UploadIDs {
		if upload := t.getUpload(t.Customer, id); upload != nil && t.isIdle(upload.TouchedAt, t.Collect.IdleSince) {
			t.removeUpload(upload)
		}
	}
	isAbsent := func(digest fleet.Digest) bool { return t.GetBlob(t.Customer, digest) == nil }
	for _, name := range t.Collect.PinNames {
		if pin := t.getPin(t.Customer, name); pin != nil && t.isDangling(pin, t.Collect.IdleSince, isAbsent) {
			t.replacePin(pin, nil)
		}
	}
}

func (t *transaction) loseBlob() {
	blob := t.GetBlob(t.Customer, t.Lose.Digest)
	if blob != nil && slices.ContainsFunc(blob.Chunks, func(chunk Chunk) bool { return chunk.Reference == t.Lose.Reference }) {
		t.removeBlob(blob)
	}
}
