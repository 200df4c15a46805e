package wire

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
	Elements []struct{ Address netip.AddrPort }
}

var fullSample = packedSample{1 << 63, -1, true, "\xff", []byte{1, 2}, []struct{ Address netip.AddrPort }{{netip.MustParseAddrPort("10.0.0.1:7")}, {}}}

func TestUnpackInvertsPackAndRejectsTruncation(t *testing.T) {
	for _, expected := range []packedSample{{}, fullSample} {
		packed := Pack(&expected)
		if actual, err := Unpack[packedSample](packed); err != nil || !reflect.DeepEqual(*actual, expected) {
			t.Errorf("Unpack returned %+v and %v, expected %+v", actual, err, expected)
		}
		for length := range len(packed) {
			if _, err := Unpack[packedSample](packed[:length]); err == nil {
				t.Errorf("Unpack accepted %d of %d bytes", length, len(packed))
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(string(Pack(&fullSample)))
	f.Fuzz(func(t *testing.T, packed string) {
		if expected, err := Unpack[packedSample](Packed(packed)); err == nil {
			if actual, err := Unpack[packedSample](Pack(expected)); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("Unpack returned %+v and %v, expected %+v", actual, err, expected)
			}
		}
	})
}

func BenchmarkUnpack(b *testing.B) {
	packed := Pack(&fullSample)
	for b.Loop() {
		if _, err := Unpack[packedSample](packed); err != nil {
			b.Fatal(err)
		}
	}
}
