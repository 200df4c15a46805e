package delta

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// buildELF returns a file whose only section is a compressed copy of content.
func buildELF(content []byte) []byte {
	var deflated, file bytes.Buffer
	_ = deflateSection(&deflated, bytes.NewReader(content), int64(len(content)))
	for _, part := range []any{
		elf.Header64{Ident: [16]byte{0x7f, 'E', 'L', 'F', 2, 1, 1}, Version: 1, Shoff: 64, Shentsize: 64, Shnum: 1},
		elf.Section64{Type: uint32(elf.SHT_PROGBITS), Flags: uint64(elf.SHF_COMPRESSED), Off: 128, Size: uint64(24 + deflated.Len())},
		elf.Chdr64{Type: uint32(elf.COMPRESS_ZLIB), Size: uint64(len(content))},
		deflated.Bytes(), []byte("trailer"),
	} {
		_ = binary.Write(&file, binary.LittleEndian, part)
	}
	return file.Bytes()
}

func TestCompressedSectionsAreComparedInflated(t *testing.T) {
	content := generateBytes(rand.New(rand.NewPCG(1, 2)), 200_000, 20)
	base, target := buildELF(content), buildELF(content[11:])
	if byteCount := verifyRoundTrip(t, base, target); byteCount > 100 {
		t.Errorf("the delta has %d nonzero bytes, expected at most 100", byteCount)
	}
	verifyRoundTrip(t, base, target[:len(target)/2])
	verifyRoundTrip(t, content, target)
}
