package inbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

func (*memoryStore) HasModificationTime(context.Context, string, protocol.Receipt) (bool, error) {
	return true, nil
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
	first, second := encodePart(0, "abc"), encodePart(3, "xyz")
	newMemoryStore(first, second).requireState(t, map[string]string{"camera/stream-0.raw": string(first), "camera/stream-1.raw": string(second)}, 0)
}

func TestStreamInAnotherFormatIsStoredUnchanged(t *testing.T) {
	for _, content := range [][]byte{
		[]byte("temp=21.5\n"), bytes.Repeat([]byte("long"), 1<<16), encodeBatch("../a"), encodeStream(protocol.Receipt{Status: protocol.StatusFailed}, ""),
		append(protocol.EncodeMessage(describeFile("a", "a")), "no compression"...),
	} {
		store := newMemoryStore(content, encodeBatch("b"))
		store.requireState(t, map[string]string{"camera/stream-0.raw": string(content), "camera/b": "b"}, 0)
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

// cutSource loses its connection after byteCount bytes, in its first failureCount calls.
type cutSource struct {
	*memoryStore
	byteCount    int
	failureCount atomic.Int64
}

func (s *cutSource) CopyStream(ctx context.Context, stream Stream, output io.Writer) error {
	if content := s.contents[stream.ID]; s.byteCount < len(content) && s.failureCount.Add(-1) >= 0 {
		_, _ = output.Write(content[:s.byteCount])
		return io.ErrUnexpectedEOF
	}
	return s.memoryStore.CopyStream(ctx, stream, output)
}

func TestLostConnectionIsNoFormatError(t *testing.T) {
	for _, content := range [][]byte{encodeBatch("a"), encodeStream(describeFile("a", "a"), "a"), encodePart(0, "abcdef")} {
		for byteCount := range len(content) {
			for failureCount := range int64(2) {
				source := &cutSource{memoryStore: newMemoryStore(content), byteCount: byteCount}
				source.failureCount.Store(failureCount + 1)
				_, _ = (&Collector{Source: source, Destination: source}).CollectStreams(t.Context(), slices.Clone(source.streams))
				if _, isRaw := source.files["camera/stream-0.raw"]; isRaw || len(source.discardedIDs) > 0 {
					t.Fatalf("a cut after %d bytes gave the files %v and discarded %v, expected neither a raw file nor a discard", byteCount, source.files, source.discardedIDs)
				}
			}
		}
	}
}

func TestBatchFileCountIsLimited(t *testing.T) {
	names := slices.Repeat([]string{"a"}, protocol.MaxOutboxBatchFileCount+1)
	newMemoryStore(encodeBatch(names[1:]...)).requireState(t, map[string]string{"camera/a": "a"}, 0)
	newMemoryStore(encodeBatch(names...)).requireState(t, map[string]string{"camera/a": "a", "camera/stream-0.raw": string(encodeBatch(names...))}, 0)
}

func FuzzStream(f *testing.F) {
	f.Add(encodeBatch("a", "b/c"), encodeBatch("../a"))
	f.Add(encodePart(0, "abc"), encodePart(3, "def"))
	f.Add(encodeVerifiablePart(3, "abc", "def"), encodeVerifiablePart(0, "", "abc"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		store := newMemoryStore(first, second)
		joiner := &memoryJoiner{memoryStore: store, memoryPartStore: &memoryPartStore{parts: map[string][]byte{}}}
		_, _ = joiner.newCollector(store).ForwardStream(t.Context(), store.streams[0], joiner)
		_, _ = store.collectAll(t.Context())
		for name := range store.files {
			if !fs.ValidPath(name) || !strings.HasPrefix(name, "camera/") {
				t.Fatalf("a file was stored as %q", name)
			}
		}
	})
}

// corruptingSource inverts a byte of a stream in its first read.
type corruptingSource struct {
	*memoryStore
	offset  int
	wasRead atomic.Bool
}

func (s *corruptingSource) CopyStream(_ context.Context, stream Stream, output io.Writer) error {
	content := slices.Clone(s.contents[stream.ID])
	if !s.wasRead.Swap(true) {
		content[s.offset] ^= 0xff
	}
	_, err := output.Write(content)
	return err
}

func TestOnlyItsOwnBytesDiscardAStream(t *testing.T) {
	for _, content := range [][]byte{encodeBatch("a", "b"), encodeStream(describeFile("a", "scene"), "scene")} {
		for offset := range content {
			source := &corruptingSource{memoryStore: newMemoryStore(content), offset: offset}
			if _, _ = (&Collector{Source: source, Destination: source}).CollectStreams(t.Context(), slices.Clone(source.streams)); len(source.discardedIDs) > 0 {
				t.Fatalf("a fault at offset %d of one read discarded the stream", offset)
			}
			store := newMemoryStore(content)
			store.contents["0"] = content[:offset]
			if _, _ = store.collectAll(t.Context()); len(store.discardedIDs) > 0 {
				t.Fatalf("a read that ended after %d bytes without an error discarded the stream", offset)
			}
		}
	}
}
