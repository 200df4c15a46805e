package inbox

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// memoryJoiner is a PartJoiner and an OriginRecorder that counts the pieces that it copies.
type memoryJoiner struct {
	*memoryStore
	*memoryPartStore
	copyCount int
}

func (*memoryJoiner) CanJoinParts(int64, int64) bool { return true }

func (j *memoryJoiner) JoinParts(ctx context.Context, name, _ string, header protocol.Receipt, pieces []Piece) error {
	var content bytes.Buffer
	for _, piece := range pieces {
		if piece.PartName != "" {
			content.Write(j.parts[piece.PartName][piece.PartOffset:][:piece.Bytes])
			j.copyCount++
		} else if err := piece.ReadContent(func(input io.Reader) error { return protocol.CopyFrom(input)(&content) }); err != nil {
			return err
		}
	}
	return j.CreateFile(ctx, name, header, &content)
}

func (j *memoryJoiner) newCollector(source Source) *Collector {
	return &Collector{Source: source, Destination: j.memoryStore, Joiner: j}
}

// encodeVerifiablePart returns a part of 3 bytes of the file "abcdef", with the states that prefix and content give.
func encodeVerifiablePart(offset int64, prefix, content string) []byte {
	header, fileHash := describeFile("scene", "abcdef"), sha256.New()
	header.Status, header.Offset, header.PartBytes = protocol.StatusPart, offset, 3
	if fileHash.Write([]byte(prefix)); offset > 0 {
		header.StartState = protocol.EncodeHashState(fileHash)
	} else {
		fileHash.Write([]byte(content))
		header.EndState = protocol.EncodeHashState(fileHash)
	}
	return encodeStream(header, content)
}

// forwardAndCollect forwards the first forwardedCount streams, and then collects with a new mover, as after a change of leader.
func forwardAndCollect(t *testing.T, forwardedCount int, contents ...[]byte) (joiner *memoryJoiner, forwardErr error) {
	t.Helper()
	store := newMemoryStore(contents...)
	joiner = &memoryJoiner{memoryStore: store, memoryPartStore: &memoryPartStore{parts: map[string][]byte{}}}
	for _, stream := range slices.Clone(store.streams[:forwardedCount]) {
		part, err := joiner.newCollector(store).ForwardStream(t.Context(), stream, joiner)
		if forwardErr = errors.Join(forwardErr, err); part != nil {
			_ = store.FinishStreams(t.Context(), []Stream{stream}, nil)
		}
	}
	mover := &PartMover{Inbox: store, Store: joiner}
	if _, err := mover.LoadMovedParts(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, _ = joiner.newCollector(mover).CollectStreams(t.Context(), mover.AddMovedParts(slices.Clone(store.streams)))
	return joiner, forwardErr
}

func TestExpandedPartsAreJoinedWithThoseInTheInbox(t *testing.T) {
	for forwardedCount := range 3 {
		joiner, err := forwardAndCollect(t, forwardedCount, encodeVerifiablePart(3, "abc", "def"), encodeVerifiablePart(0, "", "abc"))
		if err != nil || !maps.Equal(joiner.files, map[string]string{"camera/scene": "abcdef"}) || joiner.copyCount != forwardedCount || len(joiner.streams) > 0 {
			t.Errorf("with %d forwarded parts, got the files %v from %d copies, the streams %v and error %v", forwardedCount, joiner.files, joiner.copyCount, joiner.streams, err)
		}
	}
}

func TestPartsThatDoNotGiveTheDigestAreNeverJoined(t *testing.T) {
	first, last := encodeVerifiablePart(0, "", "abc"), encodeVerifiablePart(3, "abc", "def")
	for name, parts := range map[string][][]byte{
		"wrong end":       {first, encodeVerifiablePart(3, "abc", "xyz")},
		"short part":      {first, encodeVerifiablePart(3, "abc", "de")},
		"broken chain":    {encodeVerifiablePart(0, "", "xyz"), last},
		"no state":        {last, encodePart(0, "xyz")},
		"incorrect state": {first, encodeVerifiablePart(3, "xyz", "def")[:150]},
	} {
		for forwardedCount := range 3 {
			if joiner, _ := forwardAndCollect(t, forwardedCount, parts...); joiner.files["camera/scene"] != "" {
				t.Errorf("%s, with %d forwarded parts, gave the files %v", name, forwardedCount, joiner.files)
			}
		}
	}
}

func TestOnlyACollectorTakesOldPartsAndAbandonments(t *testing.T) {
	notice := encodeStream(protocol.Receipt{Status: protocol.StatusBatch, TransferID: "first"}, string(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})))
	for _, content := range [][]byte{encodePart(0, "abc"), notice, []byte("raw")} {
		if joiner, err := forwardAndCollect(t, 1, content); !errors.Is(err, ErrNotForwarded) || len(joiner.parts) > 0 {
			t.Errorf("%q gave the parts %v and error %v", content, joiner.parts, err)
		}
	}
}
