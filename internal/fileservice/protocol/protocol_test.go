package protocol

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestWrongContentLeavesFileUnchanged(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	file := File{Bytes: 5, Digest: sha256.Sum256([]byte("valid"))}
	for _, content := range []string{"valid", "other", "val", "valid and longer"} {
		err := WriteAtomically(root, ".", "file", 0, file.VerifyContent(CopyFrom(strings.NewReader(content))))
		actual, _ := root.ReadFile("file")
		if entries, _ := os.ReadDir(root.Name()); errors.Is(err, ErrCorrupt) == (content == "valid") || string(actual) != "valid" || len(entries) != 1 {
			t.Errorf("writing %q gave error %v, content %q and %d files", content, err, actual, len(entries))
		}
	}
}

func FuzzRequest(f *testing.F) {
	for _, name := range []string{"/a/b", "a/../../b", "a/../.passvpn/x", "//", "."} {
		f.Add(EncodeMessage(Request{File: File{Path: name}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, _ := ReadMessage[Request](bytes.NewReader(data))
		if name, err := CleanPath(request.Path); err == nil && (!filepath.IsLocal(name) || name == "." || strings.HasPrefix(name+"/", StateDirectory+"/")) {
			t.Fatalf("path %q was accepted as %q", request.Path, name)
		}
	})
}

// FuzzCompressedContent requires that no more than the announced size is written, and that only the announced content is accepted.
func FuzzCompressedContent(f *testing.F) {
	const expected = "imagery imagery imagery"
	var compressed bytes.Buffer
	var file File
	if err := Compress(&compressed, zstd.SpeedDefault, func(encoder *zstd.Encoder) (err error) {
		file.Digest, file.Bytes, err = CopyWithDigest(encoder, strings.NewReader(expected))
		return err
	}); err != nil {
		f.Fatal(err)
	}
	f.Add(append(EncodeMessage(Receipt{}), compressed.Bytes()...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual strings.Builder
		reply := bytes.NewReader(data)
		_, err := ReadMessage[Receipt](reply)
		if err == nil {
			err = Decompress(reply, func(content io.Reader) error { return file.VerifyContent(CopyFrom(content))(&actual) })
		}
		if actual.Len() > len(expected) || err == nil && actual.String() != expected {
			t.Fatalf("%q was written with error %v, expected %q or an error", actual.String(), err, expected)
		}
	})
}

func TestLongListingEndsWithinItsLimit(t *testing.T) {
	var listing bytes.Buffer
	writeErr := WriteListing(&listing, func(addFile func(Receipt) error) (err error) {
		for index := 0; err == nil; index++ {
			err = addFile(Receipt{Status: StatusOK, File: File{Path: HashNames(strconv.Itoa(index))}})
		}
		return err
	})
	listingBytes, fileCount := listing.Len(), 0
	err := ReadListing(&listing, func(Receipt) { fileCount++ })
	if writeErr != nil || listingBytes >= MaxListingBytes || !strings.Contains(fmt.Sprint(err), fmt.Sprint("first ", fileCount, " files")) {
		t.Errorf("the listing has %d bytes and %d files with errors %v and %v, expected it to report its end", listingBytes, fileCount, writeErr, err)
	}
}

func FuzzBatchAndListing(f *testing.F) {
	entry := Receipt{Status: StatusOK, File: File{Path: "a", Bytes: 1, Digest: sha256.Sum256([]byte("x"))}}
	f.Add(slices.Concat(EncodeMessage(entry), []byte("x"), EncodeMessage(Receipt{Status: StatusEnd})))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = ReadBatch(bytes.NewReader(data), func(entry Receipt, content io.Reader) error {
			digest, _, err := CopyWithDigest(io.Discard, content)
			if !filepath.IsLocal(entry.Path) || err == nil && digest != entry.Digest {
				t.Errorf("entry %+v was accepted with digest %s", entry, digest)
			}
			return err
		})
		_ = ReadListing(bytes.NewReader(zstd.EncodeTo(nil, data)), func(Receipt) {})
	})
}
