package inbox

import (
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// directoryStore has a directory that FindDigest does not report, as SeaweedFS does.
type directoryStore struct{ *memoryStore }

func (s directoryStore) CreateFile(ctx context.Context, name string, header protocol.Receipt, content io.Reader) error {
	if name == "camera/scene" {
		return fs.ErrExist
	}
	return s.memoryStore.CreateFile(ctx, name, header, content)
}

func TestNameOfAnInvisibleDirectoryIsSkipped(t *testing.T) {
	store := newMemoryStore(encodeStream(describeFile("scene", "abcdef"), "abcdef"))
	_, err := (&Collector{Source: store, Destination: directoryStore{store}}).CollectStreams(t.Context(), slices.Clone(store.streams))
	if expected := map[string]string{"camera/scene.bef57ec7f53a6d40": "abcdef"}; err != nil || !maps.Equal(store.files, expected) {
		t.Errorf("files are %v with error %v, expected %v", store.files, err, expected)
	}
}

func TestFallbackNameFitsAnyFileSystem(t *testing.T) {
	for _, name := range []string{"12:00/scene-12:00.raw", "a?\x01.<b>", "scene.", "scene "} {
		names := listCandidateNames("camera", describeFile(name, ""))
		if last := names[len(names)-1]; strings.ContainsAny(last, ":?<>\x01") || strings.TrimRight(last, ". ") != last {
			t.Errorf("the last name for %q is %q", name, last)
		}
	}
}
