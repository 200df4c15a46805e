package inbox

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// memoryPartStore refuses each removal, like a bucket whose key may not delete.
type memoryPartStore struct {
	parts     map[string][]byte
	createErr error
}

func (s *memoryPartStore) ListParts(context.Context) (map[string]int64, error) {
	lengths := map[string]int64{}
	for name, content := range s.parts {
		lengths[name] = int64(len(content))
	}
	return lengths, nil
}

func (s *memoryPartStore) CreatePart(_ context.Context, name string, _ int64, content io.Reader) (err error) {
	if s.createErr != nil {
		return s.createErr
	}
	s.parts[name], err = io.ReadAll(content)
	return err
}

func (s *memoryPartStore) CopyPart(_ context.Context, name string, _ int64, output io.Writer) error {
	_, err := output.Write(s.parts[name])
	return err
}

func (*memoryPartStore) RemovePart(context.Context, string) error { return errors.ErrUnsupported }

func TestMovedPartCompletesItsFileAfterARestart(t *testing.T) {
	store, parts := newMemoryStore(encodePart(0, "abc")), &memoryPartStore{parts: map[string][]byte{}, createErr: io.ErrShortWrite}
	var mover *PartMover
	collectAfterRestart := func() []Stream {
		mover = &PartMover{Inbox: store, Store: parts, FreeStream: store.DiscardStream}
		collector := &Collector{Source: mover, Destination: store}
		_, loadErr := mover.LoadMovedParts(t.Context())
		if _, err := collector.CollectStreams(t.Context(), mover.AddMovedParts(slices.Clone(store.streams))); errors.Join(loadErr, err) != nil {
			t.Fatal(loadErr, err)
		}
		return mover.ListWaitingParts(collector)
	}
	waiting := collectAfterRestart()
	if len(waiting) != 1 || mover.MovePart(t.Context(), waiting[0]) == nil {
		t.Fatalf("the waiting parts are %v, expected one that fails to move", waiting)
	}
	store.requireState(t, map[string]string{}, 1)
	if parts.createErr = nil; mover.MovePart(t.Context(), waiting[0]) != nil {
		t.Fatal("the part was not moved")
	}
	store.requireState(t, map[string]string{}, 0)
	store.addStreams(encodePart(3, "def"))
	collectAfterRestart()
	store.requireState(t, map[string]string{"camera/scene": "abcdef"}, 0)
	if hasNewPart, _ := mover.LoadMovedParts(t.Context()); hasNewPart || len(mover.AddMovedParts(nil)) != 0 {
		t.Error("a finished part that the store kept is collected again")
	}
}

// refusingStore cannot store "camera/other".
type refusingStore struct{ *memoryStore }

func (s refusingStore) CreateFile(ctx context.Context, name string, header protocol.Receipt, content io.Reader) error {
	if name == "camera/other" {
		return errors.ErrUnsupported
	}
	return s.memoryStore.CreateFile(ctx, name, header, content)
}

func TestPartsWaitAlthoughOtherStreamsFinishOrFail(t *testing.T) {
	store := newMemoryStore(encodePart(0, "abc"), encodePart(0, "abc"), encodePart(3, "def"), encodeBatch("other"))
	store.streams[1].Payload, store.streams[2].Payload = "radar", "radar"
	expected := slices.Clone(store.streams[:1])
	mover := &PartMover{Inbox: store}
	collector := &Collector{Source: mover, Destination: refusingStore{store}}
	if _, err := collector.CollectStreams(t.Context(), mover.AddMovedParts(slices.Clone(store.streams))); err == nil || len(store.streams) != 2 {
		t.Fatalf("got error %v and streams %v, expected the batch to fail and the other payload's to finish", err, store.streams)
	}
	if actual := mover.ListWaitingParts(collector); !slices.Equal(actual, expected) {
		t.Errorf("the waiting parts are %v, expected %v", actual, expected)
	}
}
