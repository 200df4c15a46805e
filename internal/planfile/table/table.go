// Package table reads records from CSV and JSON files, as spreadsheets and editors save them.
//
// It accepts UTF-8 or UTF-16 with a byte order mark, any line ending, comma,
// semicolon, tab or pipe separators, title lines before the header, columns in
// any order and letter case, padding, empty rows, repeated headers and # comments.
// It reports or rejects every unknown field. Every error names its line and cause.
// The package keeps no state between files.
package table

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf16"

	"golang.org/x/text/unicode/norm"
)

// MaxFileBytes is the size limit of an input.
const MaxFileBytes = 256 << 20

// maxTitleLineCount bounds the non-empty lines, other than comments, before the header.
const maxTitleLineCount = 20

// header is the layout of a file.
type header struct {
	separator rune
	cells     []string
	indexes   map[string]int
	// unknownIndexes lists the cells that match no field of the schema.
	unknownIndexes []int
	// line is the header's line number, and body the text after that line.
	line int
	body []byte
}

// ReadText reads a whole text file as UTF-8 with \n line endings, and replaces no-break spaces.
func ReadText(input io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxFileBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(data) > MaxFileBytes:
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileBytes)
	case bytes.HasPrefix(data, []byte{0xff, 0xfe}):
		data = decodeUTF16(data, binary.LittleEndian)
	case bytes.HasPrefix(data, []byte{0xfe, 0xff}):
		data = decodeUTF16(data, binary.BigEndian)
	}
	if bytes.IndexByte(data, 0) >= 0 {
		return nil, errors.New("the file contains NUL bytes: expected text in UTF-8, or in UTF-16 with a byte order mark")
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	for _, replacement := range [][2]string{{"\u00a0", " "}, {"\r\n", "\n"}, {"\r", "\n"}} {
		if old := []byte(replacement[0]); bytes.Contains(data, old) { // ReplaceAll always copies.
			data = bytes.ReplaceAll(data, old, []byte(replacement[1]))
		}
	}
	return data, nil
}

func decodeUTF16(data []byte, order binary.ByteOrder) []byte {
	units := make([]uint16, len(data)/2)
	for index := range units {
		units[index] = order.Uint16(data[2*index:])
	}
	return []byte(string(utf16.Decode(units)))
}

// ReadStrictRows is Reader.ReadCSV for a file that may have no other columns.
func ReadStrictRows(input io.Reader, columns []Column, visit func(row *Row) error) error {
	text, err := ReadText(input)
	if err != nil {
		return err
	}
	return NewReader(Schema{Columns: columns}, nil).ReadCSV(text, visit)
}

// ReadCSV calls visit for each data row of the result of ReadText. The row is valid only during the call.
// It stops at the first error of the file, of a Row accessor or of visit, and prefixes it with the line number.
func (r *Reader) ReadCSV(text []byte, visit func(row *Row) error) error {
	text = norm.NFC.Bytes(text)
	layout, err := r.findHeader(text)
	if err != nil {
		return err
	}
	if err := r.checkUnknownFields(&layout, nil); err != nil {
		return fmt.Errorf("line %d: %w", layout.line, err)
	}
	if err := r.checkSkippedLines(text, &layout); err != nil {
		return err
	}
	reader := newReader(layout.body, layout.separator)
	reader.Comment, reader.ReuseRecord = '#', true
	row := &Row{layout: &layout}
	for {
		cells, err := readCells(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseErr, isParseErr := errors.AsType[*csv.ParseError](err); isParseErr {
			return fmt.Errorf("line %d: %w", layout.line+parseErr.StartLine, parseErr.Err)
		}
		if len(cells) == 0 || slices.Equal(cells, layout.cells) {
			continue
		}
		line, _ := reader.FieldPos(0)
		row.Line, row.cells = layout.line+line, cells
		if len(cells) > len(layout.cells) {
			return fmt.Errorf("line %d: %d fields, but the header has %d; quote values that contain %q", row.Line, len(cells), len(layout.cells), layout.separator)
		}
		if err := r.visitRow(row, visit); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
}

func newReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	// TrimLeadingSpace would also remove tab separators.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// readCells returns the next record without padding and trailing empty cells.
func readCells(reader *csv.Reader) ([]string, error) {
	cells, err := reader.Read()
	length := 0
	for index := range cells {
		if cells[index] = strings.TrimSpace(cells[index]); cells[index] != "" {
			length = index + 1
		}
	}
	return cells[:length], err
}

func (r *Reader) findHeader(text []byte) (header, error) {
	var best header
	firstLine, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	lineNumber, titleLineCount := 0, 0
	for line := range bytes.Lines(text) {
		lineNumber++
		text = text[len(line):]
		if len(bytes.Trim(line, ",;|\t \n")) == 0 || line[0] == '#' {
			continue
		}
		for _, separator := range ",;\t|" {
			cells, err := readCells(newReader(line, separator))
			if err != nil {
				continue
			}
			candidate, err := r.matchColumns(cells)
			if err != nil {
				return header{}, fmt.Errorf("line %d: %w", lineNumber, err)
			}
			candidate.separator, candidate.line, candidate.body = separator, lineNumber, text
			if r.listMissingColumns(candidate) == "" {
				return candidate, nil
			}
			if len(candidate.indexes) > len(best.indexes) {
				best = candidate
			}
		}
		if titleLineCount++; titleLineCount > maxTitleLineCount {
			break
		}
	}
	missing := r.listMissingColumns(best)
	if best.line == 0 {
		return header{}, fmt.Errorf("no header line found: the file begins with %.40q, expected the columns %s", firstLine, missing)
	}
	return header{}, fmt.Errorf("line %d: the header lacks the columns %s", best.line, missing)
}
