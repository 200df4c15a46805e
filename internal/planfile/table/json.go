package table

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// IsJSON reports whether text begins with { or [.
func IsJSON(text []byte) bool {
	text = bytes.TrimSpace(text)
	return len(text) > 0 && (text[0] == '{' || text[0] == '[')
}

// VisitRecord presents the named values of a record at line as a Row. It trims values in place.
func VisitRecord(line int, names, values []string, columns []Column, visit func(row *Row) error) error {
	indexes, err := matchColumns(names, columns)
	if missing := listMissingColumns(indexes, columns); err == nil && len(missing) > 0 {
		err = fmt.Errorf("the record lacks the fields %s", strings.Join(missing, ", "))
	}
	if err == nil {
		for index := range values {
			values[index] = strings.TrimSpace(values[index])
		}
		row := &Row{Line: line, layout: &header{indexes: indexes}, cells: values}
		err = visit(row)
		err = cmp.Or(row.err, err)
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return nil
}

// ReadJSONRows calls visit for each object of a JSON array, which is the document
// or its member arrayKey. With an empty arrayKey, a top-level object is one row.
// A nested value's column is its path, such as geometry.coordinates.0.
func ReadJSONRows(text []byte, arrayKey string, columns []Column, visit func(row *Row) error) error {
	elements, err := listJSONElements(text, arrayKey)
	if syntaxErr, isSyntaxErr := errors.AsType[*json.SyntaxError](err); isSyntaxErr {
		return fmt.Errorf("line %d: invalid JSON: %w", 1+bytes.Count(text[:syntaxErr.Offset], []byte("\n")), err)
	} else if err != nil {
		return fmt.Errorf("line 1: expected a JSON array, or an object with the array %q", arrayKey)
	}
	line := 1
	for _, element := range elements {
		var skipped []byte
		skipped, text, _ = bytes.Cut(text, element)
		line += bytes.Count(skipped, []byte("\n"))
		decoder := json.NewDecoder(bytes.NewReader(element))
		decoder.UseNumber()
		var value any
		if err := decoder.Decode(&value); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		var record flatRecord
		record.addValue("", value)
		if err := VisitRecord(line, record.names, record.values, columns, visit); err != nil {
			return err
		}
		line += bytes.Count(element, []byte("\n"))
	}
	return nil
}

func listJSONElements(text []byte, arrayKey string) ([]json.RawMessage, error) {
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("[")) {
		var members map[string]json.RawMessage
		if err := json.Unmarshal(text, &members); err != nil || arrayKey == "" {
			return []json.RawMessage{bytes.TrimSpace(text)}, err
		}
		if text = members[arrayKey]; text == nil {
			return nil, errors.New("the array is missing")
		}
	}
	var elements []json.RawMessage
	err := json.Unmarshal(text, &elements)
	return elements, err
}

// maxPathBytes exceeds every column name, and bounds the memory of a deeply nested record.
const maxPathBytes = 128

type flatRecord struct{ names, values []string }

func (r *flatRecord) addValue(path string, value any) {
	if len(path) > maxPathBytes {
		return
	}
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			r.addValue(path+"."+key, value[key])
		}
	case []any:
		for index, element := range value {
			r.addValue(fmt.Sprintf("%s.%d", path, index), element)
		}
	default:
		r.names, r.values = append(r.names, path), append(r.values, fmt.Sprint(value))
	}
}
