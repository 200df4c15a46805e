package inbox

import (
	"context"
	"slices"
	"testing"
	"time"
)

// removingPartStore removes a part unless ctx has ended.
type removingPartStore struct{ memoryPartStore }

func (s *removingPartStore) RemovePart(ctx context.Context, name string) error {
	if ctx.Err() == nil {
		delete(s.parts, name)
	}
	return ctx.Err()
}

// cancellingInbox cancels the collection once it is empty, as a gateway does, and counts the reported files.
type cancellingInbox struct {
	*memoryStore
	cancel    func()
	fileCount int
}

func (s *cancellingInbox) FinishStreams(ctx context.Context, streams []Stream, files []StoredFile) error {
	s.fileCount += len(files)
	_ = s.memoryStore.FinishStreams(ctx, streams, files)
	if len(s.streams) == 0 {
		s.cancel()
	}
	return ctx.Err()
}

func TestNewCollectorReportsTheFileAndRemovesItsMovedPart(t *testing.T) {
	for name, test := range map[string]struct {
		inboxParts  [][]byte
		storedFiles map[string]string
	}{
		"the part was freed":            {[][]byte{encodePart(3, "def")}, map[string]string{}},
		"the part was not freed":        {[][]byte{encodePart(0, "abc"), encodePart(3, "def")}, map[string]string{}},
		"the file is stored unreported": {[][]byte{encodePart(3, "def")}, map[string]string{"camera/scene": "abcdef"}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			store := &cancellingInbox{memoryStore: newMemoryStore(test.inboxParts...), cancel: cancel}
			store.files = test.storedFiles
			parts := &removingPartStore{memoryPartStore{parts: map[string][]byte{"0.A@camera": encodePart(0, "abc")}}}
			mover := &PartMover{Inbox: store, Store: parts, FinishTimeout: time.Hour}
			collector := &Collector{Source: mover, Destination: store, LoadEarlierParts: mover.LoadInitialParts}
			_, err := collector.CollectStreams(ctx, mover.AddMovedParts(slices.Clone(store.streams)))
			if err != nil || store.fileCount != 1 || len(parts.parts) != 0 {
				t.Errorf("got error %v, %d reported files and %d moved parts, expected 1 file and no part", err, store.fileCount, len(parts.parts))
			}
			store.requireState(t, map[string]string{"camera/scene": "abcdef"}, 0)
		})
	}
}
