// Package wire encodes the structured messages and records that nodes exchange
// and store, except radio frames.
//
// A value is one version byte followed by deterministic CBOR (RFC 8949) whose
// map keys are Go field names. Decode skips an unknown field and DecodeStored rejects
// it, so a stored type must keep every field that a release wrote. Bulk bytes follow the value, outside the CBOR, so that
// they are never copied by the encoder.
//
// The most frequent messages are varints in a fixed order (varint.go), so
// adding a field changes their format. Only a Reader is not safe for concurrent use.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Version is the first byte of every encoded value.
const Version = 1

const maxElementCount = 1 << 26

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed message")

// ErrUnknownFormat reports a version or a field that this release does not know.
var ErrUnknownFormat = errors.New("unknown format (install the release that wrote it, or a later one)")

var encoder, decoder, strictDecoder = buildModes()

func buildModes() (encodeMode cbor.UserBufferEncMode, decodeMode, strictMode cbor.DecMode) {
	encodeMode, encodeErr := cbor.CoreDetEncOptions().UserBufferEncMode()
	options := cbor.DecOptions{
		MaxArrayElements: maxElementCount,
		MaxMapPairs:      maxElementCount,
		// The encoder accepts any Go string, so what it wrote must decode.
		UTF8: cbor.UTF8DecodeInvalid,
	}
	decodeMode, decodeErr := options.DecMode()
	options.ExtraReturnErrors = cbor.ExtraDecErrorUnknownField
	strictMode, strictErr := options.DecMode()
	if err := errors.Join(encodeErr, decodeErr, strictErr); err != nil {
		panic(err)
	}
	return encodeMode, decodeMode, strictMode
}

// A value is encoded in a scratch buffer, because growing its own would allocate up to five times its size.
var scratchBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

const maxScratchBytes = 1 << 20

// Encode returns the encoding of value. It panics if the type cannot be encoded.
func Encode(value any) []byte { return AppendEncoded(nil, value) }

// AppendEncoded appends the result of Encode to data.
func AppendEncoded(data []byte, value any) []byte {
	buffer := scratchBuffers.Get().(*bytes.Buffer)
	if EncodeInto(buffer, value); buffer.Cap() <= maxScratchBytes {
		defer scratchBuffers.Put(buffer)
	} else if data == nil {
		return buffer.Bytes()
	}
	return append(data, buffer.Bytes()...)
}

// EncodeInto replaces the content of buffer by the result of Encode.
func EncodeInto(buffer *bytes.Buffer, value any) {
	buffer.Reset()
	buffer.WriteByte(Version)
	if err := encoder.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
}

// Decode decodes the start of data into the pointer value, and returns the
// bytes after it, which alias data.
func Decode(data []byte, value any) (body []byte, err error) {
	return decodeWithMode(decoder, data, value)
}

// DecodeStored is Decode for replicated commands and stored state, in which a
// skipped field would make replicas diverge or lose data. An unknown field gives ErrUnknownFormat.
func DecodeStored(data []byte, value any) (body []byte, err error) {
	body, err = decodeWithMode(strictDecoder, data, value)
	if _, isUnknown := errors.AsType[*cbor.UnknownFieldError](err); isUnknown {
		return nil, fmt.Errorf("%w: %w: a field is not part of %T", ErrMalformed, ErrUnknownFormat, value)
	}
	return body, err
}

func decodeWithMode(mode cbor.DecMode, data []byte, value any) (body []byte, err error) {
	if data, err = cutVersion(data); err != nil {
		return nil, err
	}
	if body, err = mode.UnmarshalFirst(data, value); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return body, nil
}

func cutVersion(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: empty", ErrMalformed)
	}
	if data[0] > Version {
		return nil, fmt.Errorf("%w: %w: version %d, expected %d", ErrMalformed, ErrUnknownFormat, data[0], Version)
	}
	if data[0] != Version {
		return nil, fmt.Errorf("%w: version %d, expected %d", ErrMalformed, data[0], Version)
	}
	return data[1:], nil
}
