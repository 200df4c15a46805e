package protocol

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func buildPullReply(t testing.TB, content []byte) []byte {
	var reply bytes.Buffer
	if err := WritePullReply(&reply, func(writeEntry func(PullEntry) error) error {
		return WriteChunks(PullEntry{File: File{Path: RootPath, Bytes: int64(len(content))}}, bytes.NewReader(content), writeEntry)
	}); err != nil {
		t.Fatal(err)
	}
	return reply.Bytes()
}

func TestPullDecoderContinuesFromItsSavedState(t *testing.T) {
	content := make([]byte, 10<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[:1<<20])
	reply := buildPullReply(t, content)
	state := wire.Encode(PullDecoder{})
	var decoded []byte
	var kinds []EntryKind
	for _, data := range slices.Concat(slices.Collect(slices.Chunk(reply[:20], 1)), slices.Collect(slices.Chunk(reply[20:], 30_011))) {
		var decoder PullDecoder
		_, err := wire.Decode(state, &decoder)
		if err == nil {
			err = decoder.DecodeBytes(data, func(entry PullEntry) error {
				decoded, kinds = append(decoded, entry.Data...), append(kinds, entry.Kind)
				return nil
			})
		}
		if state = wire.Encode(decoder); err != nil || len(decoder.Pending) > 3*minFrameBytes {
			t.Fatalf("at offset %d, the decoder has %d pending bytes and the error %v", decoder.Offset, len(decoder.Pending), err)
		}
	}
	if kinds = slices.Compact(kinds); !bytes.Equal(decoded, content) || !slices.Equal(kinds, []EntryKind{EntryChunk, EntryFile, EntryEnd}) {
		t.Errorf("the reply has %d bytes and the kinds %v, expected the content of %d", len(decoded), kinds, len(content))
	}
}

func FuzzPullMessages(f *testing.F) {
	f.Add(buildPullReply(f, []byte("content")), 3)
	f.Add(wire.Encode(PullRequest{Sources: []string{"a"}, Fingerprints: []uint64{1}}), 1)
	f.Fuzz(func(t *testing.T, data []byte, chunkBytes int) {
		_, _ = ReadPullRequest(bytes.NewReader(data), Request{BodyBytes: int64(len(data))})
		countEntries := func(chunkBytes int) (count int) {
			var decoder PullDecoder
			for chunk := range slices.Chunk(data, max(chunkBytes, 1)) {
				if decoder.DecodeBytes(chunk, func(PullEntry) error { count++; return nil }) != nil {
					break
				}
			}
			return count
		}
		if whole, chunked := countEntries(len(data)), countEntries(chunkBytes); whole != chunked {
			t.Errorf("chunks of %d bytes gave %d entries, expected %d", chunkBytes, chunked, whole)
		}
	})
}
