package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"errors"
	"hash"
	"io"
)

// A part's header has the state of the file's SHA-256 before and after the part. So each part can be verified
// alone, in any order, and a file is verified once each of its parts starts with the state that ends the one before.

// ErrPartMismatch reports a part that has all its bytes, but not those of its header.
var ErrPartMismatch = errors.New("the part does not match the SHA-256 of its file")

// EncodeHashState returns an OutboxHeader.StartState or EndState of a result of sha256.New.
func EncodeHashState(fileHash hash.Hash) []byte {
	state, _ := fileHash.(encoding.BinaryMarshaler).MarshalBinary() // It never fails.
	return state
}

// IsVerifiablePart reports whether NewPartReader can verify the content. The parts of release 0.3 have no states.
func (r Receipt) IsVerifiablePart() bool {
	return r.Status == StatusPart && r.Offset >= 0 && r.PartBytes > 0 && r.PartBytes <= r.Bytes-r.Offset &&
		(r.Offset == 0) == (r.StartState == nil) && (r.Offset+r.PartBytes == r.Bytes) == (r.EndState == nil)
}

// ContinuesPart reports whether two verifiable parts of a file are verified as a sequence.
func (r Receipt) ContinuesPart(previous Receipt) bool {
	return r.Offset == previous.Offset+previous.PartBytes && bytes.Equal(r.StartState, previous.EndState)
}

// NewPartReader is File.NewVerifyingReader for a verifiable part. It fails with ErrPartMismatch.
func (r Receipt) NewPartReader(input io.Reader) io.Reader {
	fileHash := sha256.New()
	isStateValid := r.StartState == nil || fileHash.(encoding.BinaryUnmarshaler).UnmarshalBinary(r.StartState) == nil
	return &verifyingReader{input: io.LimitedReader{R: input, N: r.PartBytes}, hash: fileHash, verify: func() error {
		if !isStateValid || r.EndState == nil && Digest(fileHash.Sum(nil)) != r.Digest || r.EndState != nil && !bytes.Equal(EncodeHashState(fileHash), r.EndState) {
			return ErrPartMismatch
		}
		return nil
	}}
}
