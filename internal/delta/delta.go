// Package delta encodes a file as its difference from a base file.
//
// As in bsdiff, a match may be approximate: it is stored as bytewise differences,
// which are mostly zero when only the addresses in a binary moved. The output is
// as long as the input, and is meant to be compressed. It is a count byte and
// that many little-endian sectionSpan values, then a series of windows:
//
//	uvarint control length, uvarint literal length, control, literals, differences
//
// control is a series of (uvarint match length, uvarint literal length, varint
// base seek). The base offset is 0 at the start of a window. The functions keep no state.
package delta

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// MaxBaseBytes limits the base, of which a longer one would be indexed too sparsely.
	MaxBaseBytes = 4 << 30
	windowBytes  = 16 << 20
)

// ErrMalformed reports a delta that is invalid, or that does not fit its base.
var ErrMalformed = errors.New("malformed delta")

// Compressor is flushed after each section, because sections have different statistics.
type Compressor interface {
	io.Writer
	Flush() error
}

// Encode writes the difference of content from base to output. joinParts concatenates byte slices, one of which is base.
// Beyond what that allocates, Encode needs under 1 GiB, whatever the length of the inputs.
func Encode(output Compressor, base, content []byte, joinParts func(...[]byte) ([]byte, error)) error {
	base, target, spans, err := inflatePair(base, content, joinParts)
	if err := cmp.Or(err, binary.Write(output, binary.LittleEndian, uint8(len(spans))), binary.Write(output, binary.LittleEndian, spans)); err != nil {
		return err
	}
	index := newMatchIndex(base)
	var buffer bytes.Buffer
	var encoded window
	for {
		buffer.Reset()
		if byteCount, err := buffer.ReadFrom(io.LimitReader(target, windowBytes)); err != nil || byteCount == 0 {
			return cmp.Or(err, output.Flush())
		}
		encoded = window{control: encoded.control[:0], literals: encoded.literals[:0], differences: encoded.differences[:0]}
		encoded.encodeTarget(index, buffer.Bytes())
		if err := encoded.writeSections(output); err != nil {
			return err
		}
	}
}

func (w *window) writeSections(output Compressor) error {
	header := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(w.control))), uint64(len(w.literals)))
	for _, section := range [][]byte{append(header, w.control...), w.literals, w.differences} {
		_, err := output.Write(section)
		if err := cmp.Or(err, output.Flush()); err != nil {
			return err
		}
	}
	return nil
}

// Apply writes the target that patch describes to output.
func Apply(output io.Writer, base io.ReaderAt, patch io.Reader) error {
	var spanCount uint8
	countErr := binary.Read(patch, binary.LittleEndian, &spanCount)
	spans := make([]sectionSpan, spanCount)
	if err := cmp.Or(countErr, binary.Read(patch, binary.LittleEndian, spans)); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if spanCount > 0 {
		return applyInflated(output, base, patch, spans)
	}
	return applyWindows(output, base, patch)
}

func applyWindows(output io.Writer, base io.ReaderAt, patch io.Reader) error {
	input := bufio.NewReader(patch)
	for {
		controlBytes, err := binary.ReadUvarint(input)
		if errors.Is(err, io.EOF) {
			return nil
		}
		literalBytes, literalErr := binary.ReadUvarint(input)
		if err != nil || literalErr != nil || controlBytes > windowBytes || literalBytes > windowBytes {
			return fmt.Errorf("%w: invalid window header", ErrMalformed)
		}
		sections := make([]byte, controlBytes+literalBytes)
		if _, err := io.ReadFull(input, sections); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if err := applyWindow(output, base, input, bytes.NewReader(sections[:controlBytes]), sections[controlBytes:]); err != nil {
			return err
		}
	}
}

func applyWindow(output io.Writer, base io.ReaderAt, differences io.Reader, control *bytes.Reader, literals []byte) error {
	var baseChunk, chunk [32 << 10]byte
	for baseOffset := int64(0); control.Len() > 0; {
		matchBytes, matchErr := binary.ReadUvarint(control)
		literalBytes, literalErr := binary.ReadUvarint(control)
		seekBytes, seekErr := binary.ReadVarint(control)
		if cmp.Or(matchErr, literalErr, seekErr) != nil || literalBytes > uint64(len(literals)) {
			return fmt.Errorf("%w: invalid control entry", ErrMalformed)
		}
		for matchBytes > 0 {
			length := min(matchBytes, uint64(len(chunk)))
			_, err := io.ReadFull(differences, chunk[:length])
			if readBytes, baseErr := base.ReadAt(baseChunk[:length], baseOffset); err != nil || uint64(readBytes) < length {
				return fmt.Errorf("%w: match at base offset %d: %w", ErrMalformed, baseOffset, cmp.Or(err, baseErr))
			}
			for index := range length {
				chunk[index] += baseChunk[index]
			}
			if _, err := output.Write(chunk[:length]); err != nil {
				return err
			}
			matchBytes, baseOffset = matchBytes-length, baseOffset+int64(length)
		}
		if _, err := output.Write(literals[:literalBytes]); err != nil {
			return err
		}
		literals, baseOffset = literals[literalBytes:], baseOffset+seekBytes
	}
	return nil
}

// Concatenation is a base of two parts.
type Concatenation struct {
	First interface {
		io.ReaderAt
		Size() int64
	}
	Rest io.ReaderAt
}

// ReadAt reads First, and then Rest.
func (c Concatenation) ReadAt(data []byte, offset int64) (int, error) {
	firstBytes, err := c.First.ReadAt(data, offset)
	if !errors.Is(err, io.EOF) {
		return firstBytes, err
	}
	restBytes, err := c.Rest.ReadAt(data[firstBytes:], max(offset-c.First.Size(), 0))
	return firstBytes + restBytes, err
}
