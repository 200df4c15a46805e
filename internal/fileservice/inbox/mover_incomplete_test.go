package inbox

import (
	"slices"
	"testing"
)

// newPollingCollector returns a function that collects once, as receive does, and returns the parts that may move.
func newPollingCollector(t *testing.T, store *memoryStore, parts map[string][]byte) func() []Stream {
	mover := &PartMover{Inbox: store, Store: &removingPartStore{memoryPartStore{parts: parts}}}
	collector := &Collector{Source: mover, Destination: store, CanMovedPartsChange: true}
	return func() []Stream {
		_, _ = mover.LoadMovedParts(t.Context())
		_, _ = collector.CollectStreams(t.Context(), mover.AddMovedParts(slices.Clone(store.streams)))
		return mover.ListWaitingParts(collector)
	}
}

func TestIncompleteMovedPartIsKeptUntilItsFileIsStored(t *testing.T) {
	whole := encodePart(0, "abc")
	truncated := whole[:len(whole)-6]
	for name, test := range map[string]struct {
		initial   []byte
		wholeName string
	}{
		"a copy appends to it":     {truncated, "0.A@camera"},
		"a copy has preallocated":  {slices.Concat(truncated, make([]byte, 6)), "0.A@camera"},
		"the agent sends it again": {truncated, "5.B@camera"},
	} {
		t.Run(name, func(t *testing.T) {
			store, parts := newMemoryStore(encodePart(3, "def")), map[string][]byte{"0.A@camera": test.initial}
			collect := newPollingCollector(t, store, parts)
			for range 2 {
				if collect(); len(parts) != 1 || len(store.files) != 0 {
					t.Fatalf("got %d moved parts and files %v, expected the incomplete part and no file", len(parts), store.files)
				}
			}
			parts[test.wholeName] = whole
			if collect(); store.files["camera/scene"] != "abcdef" || len(parts) != 0 {
				t.Errorf("got %d moved parts and files %v, expected only the file", len(parts), store.files)
			}
		})
	}
}

func TestFileKeepsAnInboxStreamWhileAMovedPartIsUnreadable(t *testing.T) {
	store := newMemoryStore(encodePart(3, "def"), encodePart(3, "def"))
	if waiting := newPollingCollector(t, store, map[string][]byte{"9.A@camera": nil})(); len(waiting) != 1 {
		t.Errorf("the parts %v may move, expected one of two", waiting)
	}
}
