package bodystore

import (
	"maps"
	"testing"
)

func FuzzBodyIndexRoundTrip(f *testing.F) {
	f.Add([]byte("0123456789abcdefghijklmn"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Index
		if first.UnmarshalBinary(encoded) != nil {
			return
		}
		canonical, _ := first.MarshalBinary()
		if err := second.UnmarshalBinary(canonical); err != nil || second.CountLocations() != first.CountLocations() || !maps.Equal(first.SegmentBytes, second.SegmentBytes) {
			t.Fatalf("decoding %x gave segment sizes %v and error %v, expected %v", canonical, second.SegmentBytes, err, first.SegmentBytes)
		}
	})
}
