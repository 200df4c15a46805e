// Package jsonarray reads and writes a JSON document of which one array is too large for memory.
// A path has the keys of the nested objects that lead to that array.
package jsonarray

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// Visitor receives an element, which is valid only during the call, and its offset in the input.
type Visitor func(element []byte, offset int64) error

// SplitDocument passes each element of the array at path to visit. It returns the document with null in the array's place,
// and the array's text, which is nil if the document has none. The caller must still check that nothing follows the document.
func SplitDocument(input io.ReaderAt, path []string, visit Visitor) (remainder []byte, array *io.SectionReader, err error) {
	s := scanner{decoder: json.NewDecoder(io.NewSectionReader(input, 0, math.MaxInt64)), visit: visit}
	if err := s.scanValue(path); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, nil, errors.New("the file is empty or truncated, expected a JSON object")
	} else if err != nil {
		return nil, nil, fmt.Errorf("after byte %d: %w", s.decoder.InputOffset(), err)
	}
	var placeholder string
	if s.end > 0 {
		placeholder, array = "null", io.NewSectionReader(input, s.start, s.end-s.start)
	}
	remainder, err = io.ReadAll(io.MultiReader(io.NewSectionReader(input, 0, s.start), strings.NewReader(placeholder), io.NewSectionReader(input, s.end, math.MaxInt64-s.end)))
	return remainder, array, err
}

// WriteDocument writes document, with the output of writeArray in place of its array at path.
func WriteDocument(output io.Writer, document []byte, path []string, writeArray func() error) error {
	s := scanner{decoder: json.NewDecoder(bytes.NewReader(document)), visit: func([]byte, int64) error { return nil }}
	if err := s.scanValue(path); err != nil {
		return err
	} else if s.end == 0 {
		return fmt.Errorf("the document has no array at %q", path)
	}
	if _, err := output.Write(document[:s.start]); err != nil {
		return err
	}
	if err := writeArray(); err != nil {
		return err
	}
	_, err := output.Write(document[s.end:])
	return err
}

// scanner finds the offsets of the array. end is 0 until then.
type scanner struct {
	decoder    *json.Decoder
	visit      Visitor
	start, end int64
}

func (s *scanner) scanValue(path []string) error {
	opening, err := s.decoder.Token()
	switch {
	case err != nil || opening == nil:
		return err
	case len(path) == 0 && opening == json.Delim('['):
		return s.scanElements()
	case len(path) == 0:
		return fmt.Errorf("found %.80v, expected a JSON array", opening)
	case opening != json.Delim('{'):
		return fmt.Errorf("found %.80v, expected a JSON object", opening)
	}
	var isFound bool
	for s.decoder.More() {
		token, err := s.decoder.Token()
		switch key, _ := token.(string); {
		case err != nil:
		case !strings.EqualFold(key, path[0]): // encoding/json matches keys in any letter case.
			err = s.decoder.Decode(&json.RawMessage{})
		case isFound:
			err = fmt.Errorf("the key %q is repeated; merge its values", key)
		default:
			isFound, err = true, s.scanValue(path[1:])
		}
		if err != nil {
			return err
		}
	}
	_, err = s.decoder.Token()
	return err
}

func (s *scanner) scanElements() error {
	s.start = s.decoder.InputOffset() - 1
	var element json.RawMessage
	for s.decoder.More() {
		if err := s.decoder.Decode(&element); err != nil {
			return err
		}
		if err := s.visit(slices.Clip(element), s.decoder.InputOffset()-int64(len(element))); err != nil {
			return err
		}
	}
	_, err := s.decoder.Token()
	s.end = s.decoder.InputOffset()
	return err
}
