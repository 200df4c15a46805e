package manifest

import (
	"errors"
	"strings"
	"testing"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
)

var sampleDigest = "sha256:" + strings.Repeat("ab", 32)

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"schemaVersion":2,"config":{"digest":"`+sampleDigest+`"},"layers":[]}`), ocispec.MediaTypeImageManifest)
	f.Add([]byte(`{"schemaVersion":2,"manifests":[{"digest":"sha256:../x"}],"subject":{}}`), ocispec.MediaTypeImageIndex)
	f.Add([]byte(`{"schemaVersion":2,"manifests":[`+strings.Repeat(`{"digest":"`+sampleDigest+`"},`, MaxReferenceCount)+`{"digest":"`+sampleDigest+`"}]}`), ocispec.MediaTypeImageIndex)
	f.Fuzz(func(t *testing.T, content []byte, mediaType string) {
		parsed, err := Parse(content, mediaType)
		if err != nil {
			if !errors.Is(err, ErrInvalid) {
				t.Fatal(err)
			}
			return
		}
		for index, reference := range parsed.ListReferences() {
			if _, err := ParseDigest(reference.Digest); err != nil || index >= MaxReferenceCount {
				t.Fatalf("reference %d was accepted: %v", index, err)
			}
		}
	})
}

func FuzzParseReference(f *testing.F) {
	for _, text := range []string{"detector", "a/b:7", "a@" + sampleDigest, "a:7@" + sampleDigest, "host:5000/a:7", "a:", "A", "a@", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if reference, err := ParseReference(text); err == nil && reference.String() != text && reference.String() != text+":latest" {
			t.Fatalf("%q was parsed as %q", text, reference)
		}
	})
}
