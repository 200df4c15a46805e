// Package wiretest pins the encoding of stored types with golden files.
package wiretest

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

var addsFields = flag.Bool("add-fields", false, "add the new fields of stored types to their golden files")

// RequireGoldenEncoding sets every zero field of *value, and compares the encoding with testdata/name.golden,
// which has one line for each scalar. The flag -add-fields adds lines, and never removes one.
func RequireGoldenEncoding[T any](t *testing.T, name string, value *T) {
	t.Helper()
	FillValue(value)
	actual, path := listScalars(t, name, wire.Encode(value)[1:]), filepath.Join("testdata", name+".golden")
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	expected := slices.Collect(strings.Lines(string(content)))
	if removed := subtractLines(expected, actual); len(removed) > 0 {
		t.Errorf("%T no longer encodes these lines of %s, which stored data may contain:\n%s", *value, path, strings.Join(removed, ""))
	}
	switch added := subtractLines(actual, expected); {
	case len(added) == 0:
	case *addsFields:
		merged := strings.Join(slices.Sorted(slices.Values(append(expected, added...))), "")
		if err := errors.Join(os.MkdirAll("testdata", 0o755), os.WriteFile(path, []byte(merged), 0o644)); err != nil {
			t.Fatal(err)
		}
	default:
		t.Errorf("%s lacks these lines; add them with `go test -run %s -add-fields` in the package's directory:\n%s", path, t.Name(), strings.Join(added, ""))
	}
}

func subtractLines(lines, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(excluded, line) })
}

// opaqueValues has a sample of each type without exported fields.
var opaqueValues = []any{netip.MustParseAddr("10.1.2.3"), netip.MustParseAddrPort("10.1.2.3:4"), netip.MustParsePrefix("10.1.2.0/24")}

// FillValue sets every zero field of *pointer, except for interfaces.
func FillValue(pointer any) { fillValue(reflect.ValueOf(pointer).Elem(), "") }

// fillValue derives each scalar from fieldName, so that swapping two fields changes the encoding.
func fillValue(value reflect.Value, fieldName string) {
	number := crc32.ChecksumIEEE([]byte(fieldName))%127 + 1
	opaqueIndex := slices.IndexFunc(opaqueValues, func(sample any) bool { return reflect.TypeOf(sample) == value.Type() })
	switch kind := value.Kind(); {
	case !value.CanSet(), kind == reflect.Interface:
	case opaqueIndex >= 0:
		value.Set(reflect.ValueOf(opaqueValues[opaqueIndex]))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), value.Type().Field(index).Name)
		}
	case kind == reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		fillValue(value.Elem(), fieldName)
	case !value.IsZero():
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), fieldName)
	case kind == reflect.Array:
		fillValue(value.Index(0), fieldName)
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(key, fieldName)
		fillValue(element, fieldName)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString(fieldName)
	default:
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
	}
}

// diagnosticText is a CBOR item in diagnostic notation (RFC 8949, section 8).
type diagnosticText string

// UnmarshalCBOR implements cbor.Unmarshaler.
func (d *diagnosticText) UnmarshalCBOR(encoded []byte) error {
	text, err := cbor.Diagnose(encoded)
	*d = diagnosticText(text)
	return err
}

// listScalars returns "path = value\n" for each scalar of a CBOR item.
func listScalars(t *testing.T, path string, encoded []byte) (lines []string) {
	const majorTypeArray, majorTypeMap = 4, 5
	var err error
	switch encoded[0] >> 5 {
	case majorTypeArray:
		var elements []cbor.RawMessage
		err = cbor.Unmarshal(encoded, &elements)
		for index, element := range elements {
			lines = append(lines, listScalars(t, fmt.Sprintf("%s[%d]", path, index), element)...)
		}
	case majorTypeMap:
		var fields map[diagnosticText]cbor.RawMessage
		err = cbor.Unmarshal(encoded, &fields)
		for key, field := range fields {
			lines = append(lines, listScalars(t, path+"."+strings.Trim(string(key), `"`), field)...)
		}
	default:
		var text diagnosticText
		err = text.UnmarshalCBOR(encoded)
		lines = []string{fmt.Sprintf("%s = %s\n", path, text)}
	}
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return lines
}
