package protocol

import (
	"io"

	"github.com/kovarra-orbital/passvpn/internal/delta"
)

// DecodeBody returns a function that writes the file from the body of its push, and verifies it. base is read only for a delta.
func (r Request) DecodeBody(body io.Reader, base io.ReaderAt) func(io.Writer) error {
	return r.VerifyContent(func(output io.Writer) error {
		return Decompress(body, func(input io.Reader) error {
			if !r.Base.IsZero() {
				return delta.Apply(output, base, input)
			}
			return CopyFrom(input)(output)
		})
	})
}
