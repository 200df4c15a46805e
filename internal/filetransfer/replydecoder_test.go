package filetransfer

import (
	"bytes"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestFrameDecoderContinuesAtEveryOffset(t *testing.T) {
	var compressed, expected []byte
	for index, content := range [][]byte{[]byte("raw"), nil, bytes.Repeat([]byte("text "), 60_000), make([]byte, 300_000), bytes.Repeat([]byte("ab"), 1000)} {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(index%2 == 0), zstd.WithZeroFrames(true))
		if err != nil {
			t.Fatal(err)
		}
		compressed, expected = encoder.EncodeAll(content, compressed), append(expected, content...)
	}
	for offset := range len(compressed) + 1 {
		var first, second frameDecoder
		var actual bytes.Buffer
		failure := readerFunc(func([]byte) (int, error) { return 0, io.ErrClosedPipe })
		_ = first.decodeFrames(io.MultiReader(bytes.NewReader(compressed[:offset]), failure), 0, func(content io.Reader) error { return protocol.CopyFrom(content)(&actual) })
		rest := bytes.NewReader(append(first.frame.data, compressed[offset:]...))
		err := second.decodeFrames(rest, first.contentBytes, func(content io.Reader) error { return protocol.CopyFrom(content)(&actual) })
		if err != nil || !bytes.Equal(actual.Bytes(), expected) {
			t.Fatalf("offset %d gave %d bytes and %v, expected the %d bytes of the content", offset, actual.Len(), err, len(expected))
		}
	}
}
