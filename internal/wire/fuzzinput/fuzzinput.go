// Package fuzzinput turns a fuzzer's bytes into decoded values, for tests. Most mutations
// of CBOR are malformed, and never reach the code behind the decoder. Here every input
// is valid, and one byte is one field. A Reader is not safe for concurrent use.
package fuzzinput

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
)

const maxListLength = 3

// boundaryValues stand for the highest byte values. Any other byte stands for itself.
var boundaryValues = []uint64{1 << 16, 1 << 31, 1 << 40, math.MaxInt64, 1 << 63, math.MaxUint64 - 1, math.MaxUint64}

// Reader yields zero values after the end of Data.
type Reader struct {
	Data []byte
	// Addresses are the values of a netip.AddrPort, besides the zero value.
	Addresses []netip.AddrPort
}

// GenerateSeed returns an input whose values are mostly small, so that they name the same few streams.
func GenerateSeed(seed uint64, byteCount int) []byte {
	random, data := rand.New(rand.NewPCG(seed, 0)), make([]byte, byteCount)
	for index := range data {
		data[index] = byte(random.IntN(256) >> random.IntN(9))
	}
	return data
}

// ReadIndex returns a number below count, which is at most 256.
func (r *Reader) ReadIndex(count int) (index int) {
	if len(r.Data) > 0 {
		index, r.Data = int(r.Data[0])%count, r.Data[1:]
	}
	return index
}

// ReadValue returns a T with its exported fields set. Maps stay nil.
func ReadValue[T any](r *Reader) (value T) {
	r.fillValue(reflect.ValueOf(&value).Elem())
	return value
}

// ReadOneOf returns a new value of the type of one of samples, which are pointers.
func (r *Reader) ReadOneOf(samples []any) any {
	value := reflect.New(reflect.TypeOf(samples[r.ReadIndex(len(samples))]).Elem())
	r.fillValue(value.Elem())
	return value.Interface()
}

func (r *Reader) readNumber() uint64 {
	number := r.ReadIndex(256)
	if index := number - (256 - len(boundaryValues)); index >= 0 {
		return boundaryValues[index]
	}
	return uint64(number)
}

func (r *Reader) fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.CanUint():
		value.SetUint(r.readNumber())
	case value.CanInt():
		value.SetInt(int64(r.readNumber()))
	case kind == reflect.Bool:
		value.SetBool(r.ReadIndex(2) == 1)
	case kind == reflect.String:
		value.SetString("abc"[:r.ReadIndex(maxListLength+1)])
	case kind == reflect.Pointer && r.ReadIndex(2) == 1:
		value.Set(reflect.New(value.Type().Elem()))
		r.fillValue(value.Elem())
	case kind == reflect.Slice:
		for index := range r.ReadIndex(maxListLength + 1) {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
			r.fillValue(value.Index(index))
		}
	case value.Type() == reflect.TypeFor[netip.AddrPort]():
		if index := r.ReadIndex(len(r.Addresses) + 1); index < len(r.Addresses) {
			value.Set(reflect.ValueOf(r.Addresses[index]))
		}
	case kind == reflect.Struct:
		for index := range value.NumField() {
			r.fillValue(value.Field(index))
		}
	}
}
