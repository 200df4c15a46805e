package frozen

import (
	"fmt"
	"net/netip"
	"reflect"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Packed is a struct's exported fields in order, without names: integers as varints, and strings and
// byte slices after their length. It is only read, from snapshots of an earlier version.
type Packed string

var addrPortType = reflect.TypeFor[netip.AddrPort]()

// Unpack decodes a T. Strings in the result alias packed, and empty slices are nil.
func Unpack[T any](packed Packed) (*T, error) {
	value, reader := new(T), packedReader{wire.NewUnversionedReader([]byte(packed)), packed}
	if reader.readValue(reflect.ValueOf(value).Elem()); reader.HasFailed() || reader.CountUnreadBytes() > 0 {
		return nil, fmt.Errorf("%w: %d bytes are not a packed %T", wire.ErrMalformed, len(packed), *value)
	}
	return value, nil
}

type packedReader struct {
	wire.Reader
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
		value.SetUint(wire.ReadUnsigned[uint64](&r.Reader))
	case value.CanInt():
		value.SetInt(int64(wire.ReadUnsigned[uint64](&r.Reader)))
	case kind == reflect.Bool:
		value.SetBool(wire.ReadUnsigned[uint64](&r.Reader) != 0)
	case kind == reflect.String:
		value.SetString(r.readString())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		value.SetBytes(append([]byte(nil), r.ReadBytes()...))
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
