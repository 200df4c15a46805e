package wire

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"reflect"
)

// Packed is a struct's exported fields in order, without names: integers as varints, and strings and
// slices after their length. It is a third of the size of CBOR, but any change of the fields changes the format.
type Packed string

var addrPortType = reflect.TypeFor[netip.AddrPort]()

// Pack encodes *value. It panics if the type cannot be packed.
func Pack[T any](value *T) Packed {
	return Packed(appendPacked(make([]byte, 0, 256), reflect.ValueOf(value).Elem()))
}

func appendPacked(data []byte, value reflect.Value) []byte {
	switch kind := value.Kind(); {
	case value.CanUint():
		return binary.AppendUvarint(data, value.Uint())
	case value.CanInt():
		return binary.AppendUvarint(data, uint64(value.Int()))
	case kind == reflect.Bool && value.Bool():
		return append(data, 1)
	case kind == reflect.Bool:
		return append(data, 0)
	case kind == reflect.String:
		return AppendBytes(data, value.String())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return AppendBytes(data, value.Bytes())
	case kind == reflect.Slice:
		data = binary.AppendUvarint(data, uint64(value.Len()))
		for index := range value.Len() {
			data = appendPacked(data, value.Index(index))
		}
	case value.Type() == addrPortType:
		encoded, _ := value.Addr().Interface().(*netip.AddrPort).MarshalBinary() // never fails
		return AppendBytes(data, encoded)
	default:
		for index := range value.NumField() {
			if field := value.Field(index); field.CanSet() {
				data = appendPacked(data, field)
			}
		}
	}
	return data
}

// Unpack decodes the result of Pack. Strings in the result alias packed, and empty slices are nil.
func Unpack[T any](packed Packed) (*T, error) {
	value, reader := new(T), packedReader{NewUnversionedReader([]byte(packed)), packed}
	if reader.readValue(reflect.ValueOf(value).Elem()); reader.HasFailed() || reader.CountUnreadBytes() > 0 {
		return nil, fmt.Errorf("%w: %d bytes are not a packed %T", ErrMalformed, len(packed), *value)
	}
	return value, nil
}

type packedReader struct {
	Reader
	source Packed
}

// readString returns a substring of source.
func (r *packedReader) readString() string {
	length := len(r.ReadBytes())
	end := len(r.source) - r.CountUnreadBytes()
	return string(r.source[end-length : end])
}

func (r *packedReader) readValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case value.CanUint():
		value.SetUint(ReadUnsigned[uint64](&r.Reader))
	case value.CanInt():
		value.SetInt(int64(ReadUnsigned[uint64](&r.Reader)))
	case kind == reflect.Bool:
		value.SetBool(ReadUnsigned[uint64](&r.Reader) != 0)
	case kind == reflect.String:
		value.SetString(r.readString())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		value.SetBytes(append([]byte(nil), r.ReadBytes()...))
	case kind == reflect.Slice:
		for index := range r.ReadCount() {
			value.Grow(1)
			value.SetLen(index + 1)
			r.readValue(value.Index(index))
		}
	case value.Type() == addrPortType:
		err := value.Addr().Interface().(*netip.AddrPort).UnmarshalBinary(r.ReadBytes())
		r.RejectIf(err != nil)
	default:
		for index := range value.NumField() {
			if field := value.Field(index); field.CanSet() {
				r.readValue(field)
			}
		}
	}
}
