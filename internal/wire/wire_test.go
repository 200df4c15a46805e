package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

type sample struct {
	Name   string
	Counts map[string]uint64
}

func TestOtherVersionIsRejected(t *testing.T) {
	encoded := Encode(sample{})
	encoded[0]++
	if _, err := Decode(encoded, &sample{}); !errors.Is(err, ErrMalformed) {
		t.Fatalf("Decode returned %v", err)
	}
}

func FuzzDecodedValueSurvivesARoundTrip(f *testing.F) {
	f.Add(append(Encode(sample{Name: "\xff", Counts: map[string]uint64{"a": 1, "b": 2}}), "body"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sample
		body, err := Decode(data, &first)
		if err != nil {
			return
		}
		rest, err := Decode(append(Encode(first), body...), &second)
		if err != nil || !bytes.Equal(rest, body) || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}
