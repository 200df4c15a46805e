package inbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// memoryStore is a Source and a Destination.
type memoryStore struct {
	mutex             sync.Mutex
	streams           []Stream
	contents          map[string][]byte
	files             map[string]string
	discardedIDs      []string
	readErr, writeErr error
}

func newMemoryStore(contents ...[]byte) *memoryStore {
	store := &memoryStore{contents: map[string][]byte{}, files: map[string]string{}}
	store.addStreams(contents...)
	return store
}

func (s *memoryStore) addStreams(contents ...[]byte) {
	for _, content := range contents {
		id := fmt.Sprint(len(s.contents))
		s.contents[id], s.streams = content, append(s.streams, Stream{id, "camera", uint64(len(content))})
	}
}

func (s *memoryStore) CopyStream(_ context.Context, stream Stream, output io.Writer) error {
	content := s.contents[stream.ID]
	if s.readErr != nil {
		content = content[:len(content)-1]
	}
	_, err := output.Write(content)
	return cmp.Or(err, s.readErr)
}

func (s *memoryStore) FinishStreams(_ context.Context, streams []Stream, _ []StoredFile) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams = slices.DeleteFunc(s.streams, func(stream Stream) bool { return slices.Contains(streams, stream) })
	return nil
}

func (s *memoryStore) DiscardStream(ctx context.Context, stream Stream) error {
	s.mutex.Lock()
	s.discardedIDs = append(s.discardedIDs, stream.ID)
	s.mutex.Unlock()
	return s.FinishStreams(ctx, []Stream{stream}, nil)
}

func (s *memoryStore) FindDigest(_ context.Context, name string) (protocol.Digest, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, isPresent := s.files[name]
	return sha256.Sum256([]byte(content)), isPresent, nil
}

// CreateFile reads exactly the file's length, as an S3 client does.
func (s *memoryStore) CreateFile(_ context.Context, name string, header protocol.Receipt, content io.Reader) error {
	var stored strings.Builder
	if _, err := io.CopyN(&stored, content, header.Bytes); err != nil || s.writeErr != nil {
		return cmp.Or(err, s.writeErr)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[name] = stored.String()
	return nil
}

func (*memoryStore) GetLocation(name string) string { return name }

func (s *memoryStore) collectAll(ctx context.Context) (int, error) {
	return (&Collector{Source: s, Destination: s}).CollectStreams(ctx, slices.Clone(s.streams))
}

func (s *memoryStore) requireState(t *testing.T, expectedFiles map[string]string, expectedStreamCount int) {
	t.Helper()
	if _, err := s.collectAll(t.Context()); err != nil || !maps.Equal(s.files, expectedFiles) || len(s.streams) != expectedStreamCount {
		t.Fatalf("files are %v and streams %v with error %v, expected %v and %d streams", s.files, s.streams, err, expectedFiles, expectedStreamCount)
	}
}

func describeFile(name, content string) protocol.Receipt {
	return protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: name, Bytes: int64(len(content)), Digest: sha256.Sum256([]byte(content))}}
}

func encodeStream(header protocol.Receipt, content string) []byte {
	output := bytes.NewBuffer(protocol.EncodeMessage(header))
	_ = protocol.Compress(output, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(strings.NewReader(content))(encoder) })
	return output.Bytes()
}

// encodePart returns a part of 3 bytes of the file "abcdef".
func encodePart(offset int64, content string) []byte {
	header := describeFile("scene", "abcdef")
	header.Status, header.Offset, header.PartBytes = protocol.StatusPart, offset, 3
	return encodeStream(header, content)
}

func encodeBatch(names ...string) []byte {
	var batch []byte
	for _, name := range names {
		batch = append(append(batch, protocol.EncodeMessage(describeFile(name, name))...), name...)
	}
	return encodeStream(protocol.Receipt{Status: protocol.StatusBatch}, string(batch)+string(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})))
}

func TestPartsAreJoinedOnceInAnyOrder(t *testing.T) {
	store := newMemoryStore(encodePart(3, "def"), encodePart(0, "a"))
	store.requireState(t, nil, 1)
	store.addStreams(encodePart(0, "abc"), encodePart(0, "ab"), encodePart(3, "def"))
	store.requireState(t, map[string]string{"camera/scene": "abcdef"}, 0)
	store.addStreams(encodePart(3, "def"))
	store.requireState(t, map[string]string{"camera/scene": "abcdef"}, 0)
}

func TestAnotherVersionDiscardsNoPart(t *testing.T) {
	other := encodeStream(describeFile("scene", "other"), "other")
	for _, store := range []*memoryStore{newMemoryStore(encodePart(3, "def"), other), newMemoryStore(other, encodePart(3, "def"))} {
		store.requireState(t, map[string]string{"camera/scene": "other"}, 1)
		store.addStreams(encodePart(0, "abc"))
		store.requireState(t, map[string]string{"camera/scene": "other", "camera/scene.bef57ec7f53a6d40": "abcdef"}, 0)
	}
}

func TestAbandonmentDiscardsOnlyThePartsOfItsTransfer(t *testing.T) {
	header := describeFile("scene", "abcdef")
	header.Status, header.PartBytes, header.TransferID = protocol.StatusPart, 3, "first"
	notice := encodeStream(protocol.Receipt{Status: protocol.StatusBatch, TransferID: "first"}, string(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})))
	store := newMemoryStore(encodeStream(header, "abc"), notice)
	header.TransferID = "second"
	store.addStreams(encodeStream(header, "abc"))
	store.requireState(t, nil, 1)
	store.addStreams(encodePart(3, "def"))
	store.requireState(t, map[string]string{"camera/scene": "abcdef"}, 0)
}

func TestCorruptContentIsNeverStored(t *testing.T) {
	newMemoryStore(encodeStream(describeFile("scene", "valid"), "other")).requireState(t, nil, 0)
	store := newMemoryStore(encodePart(0, "abc"), encodePart(3, "xyz"))
	if _, err := store.collectAll(t.Context()); !errors.Is(err, protocol.ErrCorrupt) || len(store.files) > 0 {
		t.Errorf("files are %v with error %v, expected none and %v", store.files, err, protocol.ErrCorrupt)
	}
}

func TestLostConnectionDiscardsNothing(t *testing.T) {
	lostConnection := fmt.Errorf("connection lost: %w", io.ErrUnexpectedEOF)
	for _, errs := range [][2]error{{lostConnection, nil}, {nil, lostConnection}} {
		store := newMemoryStore(encodeBatch("a", "b"), encodeStream(describeFile("c", "c"), "c"), encodePart(0, "abc"), encodePart(3, "def"))
		store.readErr, store.writeErr = errs[0], errs[1]
		if _, err := store.collectAll(t.Context()); err == nil || len(store.streams) != 4 {
			t.Errorf("with errors %v, the result is %v and streams %v are discarded, expected an error and none", errs, err, store.discardedIDs)
		}
	}
}

func TestBatchFileCountIsLimited(t *testing.T) {
	names := slices.Repeat([]string{"a"}, protocol.MaxOutboxBatchFileCount+1)
	newMemoryStore(encodeBatch(names[1:]...)).requireState(t, map[string]string{"camera/a": "a"}, 0)
	store := newMemoryStore(encodeBatch(names...))
	if _, err := store.collectAll(t.Context()); err == nil || len(store.streams) != 1 {
		t.Errorf("the result is %v with streams %v, expected an error and the stream", err, store.streams)
	}
}

func FuzzStream(f *testing.F) {
	f.Add(encodeBatch("a", "b/c"), encodeBatch("../a"))
	f.Add(encodePart(0, "abc"), encodePart(3, "def"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		store := newMemoryStore(first, second)
		_, _ = store.collectAll(t.Context())
		for name := range store.files {
			if !fs.ValidPath(name) || !strings.HasPrefix(name, "camera/") {
				t.Fatalf("a file was stored as %q", name)
			}
		}
	})
}
