package image

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// All files have the same archive, whose first name and content resemble instructions. Two are from xz --delta --arm64 and --delta --x86 --arm64.
// The third has a stream from --arm64=start=8192 --delta=dist=256, padding, and a stream from --block-size=1001 --riscv=start=64.
func TestImageIsDetectedBehindXZFiltersThatChangeItsHeaders(t *testing.T) {
	const expected = "3a4a80421e08071ee89241469207f3f20681889683542de34b0e7c011351a515"
	for _, path := range []string{"testdata/image-delta-arm64.tar.xz", "testdata/image-x86-arm64.tar.xz", "testdata/image-streams.tar.xz"} {
		compressed, readErr := os.ReadFile(path)
		content, err := newUnfilteredXZReader(bytes.NewReader(compressed))
		if err := cmp.Or(readErr, err); err != nil {
			t.Fatal(err)
		}
		if digest, _, err := protocol.CopyWithDigest(io.Discard, content); err != nil || digest.String() != expected || !IsImage(path) {
			t.Errorf("%s has SHA-256 %s, error %v and IsImage = %t, expected %s and an image", path, digest, err, IsImage(path), expected)
		}
	}
}
