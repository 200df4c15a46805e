package blobtable

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// Query reads a customer's store. Each field that is set fills a part of the Answer.
type Query struct {
	Customer fleet.CustomerID
	Digest   fleet.Digest `cbor:",omitzero"`
	UploadID string       `cbor:",omitempty"`
	Pins     *PinRange    `cbor:",omitempty"`
	// IdleSince asks for the Garbage of a Collect with that time.
	IdleSince fleet.Time `cbor:",omitempty"`
}

// PinRange selects the first Limit pins whose names have Prefix, from the name Start on.
type PinRange struct {
	Prefix, Start string
	Limit         int
}

// Answer is the result of a Query.
type Answer struct {
	// IsFound, Bytes and HashState describe the blob or the upload.
	IsFound   bool
	Bytes     uint64
	HashState []byte `cbor:",omitempty"`
	Pins      []Pin  `cbor:",omitempty"`
	Garbage   Garbage
	// RewoundAt is the time of the latest recovery override, or 0.
	RewoundAt fleet.Time `cbor:",omitempty"`
	// These are set by the leader. FreeBytes is what the quota and the disks leave.
	UsedBytes, QuotaBytes, FreeBytes uint64
}

// AnswerQuery takes time in proportion to the customer's store if query has IdleSince.
func (v View) AnswerQuery(query Query) (answer Answer) {
	answer.RewoundAt = v.rewoundAt
	if blob := v.GetBlob(query.Customer, query.Digest); blob != nil {
		answer.IsFound, answer.Bytes = true, blob.Chunks.CountBytes()
	} else if upload := v.getUpload(query.Customer, query.UploadID); upload != nil {
		answer.IsFound, answer.Bytes, answer.HashState = true, upload.Chunks.CountBytes(), upload.HashState
	}
	if pins := query.Pins; pins != nil && pins.Limit > 0 {
		v.visitPins(query.Customer, pins.Prefix, pins.Start, func(pin *Pin) bool {
			answer.Pins = append(answer.Pins, *pin)
			return len(answer.Pins) < pins.Limit
		})
	}
	if query.IdleSince != 0 {
		answer.Garbage = v.findGarbage(query.Customer, query.IdleSince)
	}
	return answer
}

// findGarbage includes the pins that the removal of its blobs would leave dangling.
func (v View) findGarbage(customer fleet.CustomerID, idleSince fleet.Time) (garbage Garbage) {
	isKept := map[fleet.Digest]bool{}
	v.visitPins(customer, "", "", func(pin *Pin) bool {
		for _, digest := range pin.Digests {
			isKept[digest] = isKept[digest] || !pin.IsWeak
		}
		return true
	})
	v.visitBlobs(customer, func(blob *Blob) {
		if isKept[blob.Digest] = isKept[blob.Digest] || !v.isIdle(blob.TouchedAt, idleSince); !isKept[blob.Digest] {
			garbage.Digests = append(garbage.Digests, blob.Digest)
		}
	})
	v.visitUploads(customer, func(upload *Upload) {
		if v.isIdle(upload.TouchedAt, idleSince) {
			garbage.UploadIDs = append(garbage.UploadIDs, upload.ID)
		}
	})
	v.visitPins(customer, "", "", func(pin *Pin) bool {
		if v.isDangling(pin, idleSince, func(digest fleet.Digest) bool { return !isKept[digest] }) {
			garbage.PinNames = append(garbage.PinNames, pin.Name)
		}
		return true
	})
	return garbage
}
