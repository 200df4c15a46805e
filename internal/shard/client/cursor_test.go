package client

import (
	"maps"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func FuzzCursorSurvivesARoundTrip(f *testing.F) {
	f.Add(encodeCursor(nil, []custody.Event{{Shard: 1, Sequence: 7}, {Sequence: 1 << 60}}, nil))
	f.Fuzz(func(t *testing.T, cursor string) {
		expected, err := decodeCursor(cursor)
		if err != nil {
			return
		}
		if actual, err := decodeCursor(encodeCursor(expected, nil, nil)); err != nil || !maps.Equal(actual, expected) {
			t.Fatalf("the cursor is %v with error %v, expected %v", actual, err, expected)
		}
	})
}
