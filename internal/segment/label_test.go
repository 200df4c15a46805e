package segment

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

var exampleLabels = []Label{
	{KeyID: 1, Range: Range{Stream: 1, End: 1}},
	{KeyID: 7, Number: 300, Range: Range{Stream: 43, Start: 4097, End: 69633}, Customer: 9, Priority: fleet.PriorityBulk, Expiry: fleet.Time(1_800_000_000 * time.Second)},
	{KeyID: math.MaxUint32, Number: math.MaxUint64, Range: Range{Stream: math.MaxUint64, Start: 1, End: MaxPosition}, Customer: math.MaxUint32, Priority: fleet.PriorityExpedited, IsAwaited: true, ProcessSalt: math.MaxUint64},
}

func TestLabelRoundTrips(t *testing.T) {
	for _, label := range exampleLabels {
		encoded := label.AppendTo(nil)
		parsed, labelBytes, err := ParseLabel(append(encoded, "ciphertext"...))
		if err != nil || parsed != label || labelBytes != len(encoded) || labelBytes > MaxLabelBytes {
			t.Fatalf("parsed %+v from %d of %d bytes with error %v, expected %+v", parsed, labelBytes, len(encoded), err, label)
		}
		if _, _, err = ParseLabel(encoded[:labelBytes-1]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("a truncated label gave error %v, expected %v", err, ErrMalformed)
		}
	}
}

func FuzzParseLabel(f *testing.F) {
	for _, label := range exampleLabels {
		f.Add(label.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if label, _, err := ParseLabel(sealed); err == nil {
			if parsed, _, err := ParseLabel(label.AppendTo(nil)); err != nil || parsed != label || label.Start >= label.End {
				t.Fatalf("parsed %+v with error %v, expected the non-empty %+v", parsed, err, label)
			}
		}
	})
}
