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
		return append(binary.AppendUvarint(data, uint64(value.Len())), value.String()...)
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return append(binary.AppendUvarint(data, uint64(value.Len())), value.Bytes()...)
	case kind == reflect.Slice:
		data = binary.AppendUvarint(data, uint64(value.Len()))
		for index := range value.Len() {
			data = appendPacked(data, value.Index(index))
		}
	case value.Type() == addrPortType:
		encoded, _ := value.Addr().Interface().(*netip.AddrPort).MarshalBinary() // never fails
		return append(binary.AppendUvarint(data, uint64(len(encoded))), encoded...)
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
	value, reader := new(T), packedReader{rest: string(packed)}
	if reader.readValue(reflect.ValueOf(value).Elem()); reader.isMalformed || reader.rest != "" {
		return nil, fmt.Errorf("%w: %d bytes are not a packed %T", ErrMalformed, len(packed), *value)
	}
	return value, nil
}

type packedReader struct {
	rest        string
	isMalformed bool
}

func (r *packedReader) readUvarint() uint64 {
	number, byteCount := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen64)]))
	r.rest, r.isMalformed = r.rest[max(byteCount, 0):], r.isMalformed || byteCount <= 0
	return number
}

func (r *packedReader) readLength() int {
	length := r.readUvarint()
	if r.isMalformed = r.isMalformed || length > uint64(len(r.rest)); r.isMalformed {
		return 0
	}
	return int(length)
}

func (r *packedReader) readString() (text string) {
	length := r.readLength()
	text, r.rest = r.rest[:length], r.rest[length:]
	return text
}

func (r *packedReader) readValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case value.CanUint():
		value.SetUint(r.readUvarint())
	case value.CanInt():
		value.SetInt(int64(r.readUvarint()))
	case kind == reflect.Bool:
		value.SetBool(r.readUvarint() != 0)
	case kind == reflect.String:
		value.SetString(r.readString())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		value.SetBytes(append([]byte(nil), r.readString()...))
	case kind == reflect.Slice:
		for index := range r.readLength() {
			value.Grow(1)
			value.SetLen(index + 1)
			r.readValue(value.Index(index))
		}
	case value.Type() == addrPortType:
		err := value.Addr().Interface().(*netip.AddrPort).UnmarshalBinary([]byte(r.readString()))
		r.isMalformed = r.isMalformed || err != nil
	default:
		for index := range value.NumField() {
			if field := value.Field(index); field.CanSet() {
				r.readValue(field)
			}
		}
	}
}
