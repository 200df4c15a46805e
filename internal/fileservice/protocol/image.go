package protocol

import (
	"cmp"
	"slices"
)

// This file has what a push of an image from the gateways' registry adds to a Request.

const (
	// RegistryPort is the TCP port on which the agent serves those images.
	RegistryPort = 5000
	// MaxOtherBaseCount limits Archive.OtherBases.
	MaxOtherBaseCount = 3
)

// OtherBases, up to the first zero value, follow Request.Base in the base of a delta.
type OtherBases [MaxOtherBaseCount]Digest

// Archive is the content of such a push, whose File describes the image. The gateways may choose another one for a later attempt.
type Archive struct {
	Digest Digest
	Bytes  int64
	// Platform, unless empty, is the only one that may install it.
	Platform   string     `cbor:",omitempty"`
	OtherBases OtherBases `cbor:",omitzero"`
	// Image is set only by SelectContent.
	Image Digest `cbor:",omitzero"`
}

// SelectContent returns the request with a File that describes what its body decodes to.
func (r Request) SelectContent() Request {
	if !r.Archive.Digest.IsZero() {
		r.Archive.Image, r.Digest, r.Bytes = r.Digest, r.Archive.Digest, r.Archive.Bytes
	}
	return r
}

// GetJobDigest returns the digest that all attempts of the job have, also after SelectContent.
func (r Request) GetJobDigest() Digest { return cmp.Or(r.Archive.Image, r.Digest) }

// ListBases returns the files that a delta applies to, in the order of their concatenation.
func (r Request) ListBases() []Digest {
	return slices.DeleteFunc(append([]Digest{r.Base}, r.Archive.OtherBases[:]...), Digest.IsZero)
}
