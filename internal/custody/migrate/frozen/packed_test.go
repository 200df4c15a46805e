package frozen

import (
	"net/netip"
	"reflect"
	"testing"
)

type packedSample struct {
	Unsigned uint64
	Signed   int8
	IsSet    bool
	Text     string
	Bytes    []byte
	Nested   struct{ Address netip.AddrPort }
}

const packedSampleBytes = "\x80\x01" + "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01" + "\x01" + "\x01\xff" + "\x02\x01\x02" + "\x06\x0a\x00\x00\x01\x07\x00"

func TestUnpackReadsEachKindAndRejectsTruncation(t *testing.T) {
	expected := packedSample{128, -1, true, "\xff", []byte{1, 2}, struct{ Address netip.AddrPort }{netip.MustParseAddrPort("10.0.0.1:7")}}
	if actual, err := Unpack[packedSample](packedSampleBytes); err != nil || !reflect.DeepEqual(*actual, expected) {
		t.Errorf("Unpack returned %+v and %v, expected %+v", actual, err, expected)
	}
	for length := range len(packedSampleBytes) {
		if _, err := Unpack[packedSample](Packed(packedSampleBytes[:length])); err == nil {
			t.Errorf("Unpack accepted %d of %d bytes", length, len(packedSampleBytes))
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(packedSampleBytes)
	f.Fuzz(func(t *testing.T, packed string) {
		if _, err := Unpack[packedSample](Packed(packed)); err == nil {
			if _, err := Unpack[packedSample](Packed(packed + "\x00")); err == nil {
				t.Fatal("Unpack accepted a trailing byte")
			}
		}
	})
}
