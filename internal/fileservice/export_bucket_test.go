package fileservice

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// namedFileSource has, in each stream, a file whose path is the stream's ID.
type namedFileSource struct{ inbox.Source }

func (namedFileSource) CopyStream(_ context.Context, stream inbox.Stream, output io.Writer) error {
	content := []byte("scene")
	file := protocol.File{Path: stream.ID, Bytes: int64(len(content)), Digest: sha256.Sum256(content)}
	_, _ = output.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: file}))
	return protocol.Compress(output, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader(content))(encoder) })
}

func (namedFileSource) FinishStreams(context.Context, []inbox.Stream, []inbox.StoredFile) error {
	return nil
}

func TestKeyIsAFileInAStoreThatSplitsAtBackslashes(t *testing.T) {
	keys := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			keys <- strings.TrimPrefix(request.URL.Path, "/imagery/")
		} else {
			writer.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	store, err := bucket.New(fleet.Bucket{URL: "s3://imagery", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"}, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for name, isKept := range map[string]bool{`day\scene`: true, `scene\`: false, `scene.raw\`: false, `\`: false, `..\..\scene`: false, `day\.`: false} {
		collector := inbox.Collector{Source: namedFileSource{}, Destination: store}
		if _, err := collector.CollectStreams(t.Context(), []inbox.Stream{{ID: name, Payload: "camera"}}); err != nil {
			t.Fatal(err)
		}
		if key := <-keys; !fs.ValidPath(strings.ReplaceAll(key, `\`, "/")) || isKept != (key == "camera/"+name) {
			t.Errorf("%s has the key %s; expected to keep its name: %t", name, key, isKept)
		}
	}
}

func TestFileOfOnlyMovedPartsHasAnEventUnlessItMayHaveHadOne(t *testing.T) {
	for _, test := range []struct {
		file           inbox.StoredFile
		mayRemoveParts bool
		expectedCount  int
	}{
		{inbox.StoredFile{IsCreated: true}, false, 1},
		{inbox.StoredFile{}, true, 0},
		{inbox.StoredFile{OriginID: "1-3", IsFromOwnParts: true}, true, 1},
		{inbox.StoredFile{OriginID: "1-3", IsFromOwnParts: true}, false, 0},
	} {
		shards := &recordingShards{}
		test.file.Stream.ID, test.file.LastPart.ID = "1-3", "1-5"
		err := newTestExporter(shards, test.mayRemoveParts).FinishStreams(t.Context(), nil, []inbox.StoredFile{test.file})
		if err != nil || len(shards.listEvents()) != test.expectedCount {
			t.Errorf("%+v gave the records %+v and error %v", test, shards.puts, err)
		}
	}
}

// listedPartStore only lists lengths.
type listedPartStore struct {
	inbox.PartStore
	lengths map[string]int64
}

func (s listedPartStore) ListParts(context.Context) (map[string]int64, error) { return s.lengths, nil }

func TestPartsThatAreCopiedToTheBucketAreFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lengths := map[string]int64{}
		e := &exporter{forwarder: &forwarder{}, mover: inbox.PartMover{Store: listedPartStore{lengths: lengths}}, incompleteCount: 1}
		_ = e.movePausedParts(t.Context(), fleet.StreamID{})
		lengths["1-1.A@camera"] = 1
		time.Sleep(maxExportRetryDelay)
		if err := e.movePausedParts(t.Context(), fleet.StreamID{}); err != nil || len(e.mover.AddMovedParts(nil)) != 1 {
			t.Errorf("got the parts %v and error %v, expected the copied part", e.mover.AddMovedParts(nil), err)
		}
	})
}

func TestEqualFilesWithOtherTimesAreObjectsOfTheirOwn(t *testing.T) {
	f, file := newExportFixture(t), generateFile("scene", testPartBytes+1)
	for _, file.ModifiedAt = range []int64{1, 2, 3, 2} {
		file.TransferID = rand.Text()
		for _, part := range file.encodeParts() {
			f.addStream(part, fleet.InboxPort{}, false)
		}
	}
	if f.exportAll(); len(f.created) != 3 || len(f.events) != 3 {
		t.Errorf("the store has created %v with the events %+v, expected 3 of each", f.created, f.events)
	}
}

func TestNoKeyRunsThroughAStoredFile(t *testing.T) {
	f := newExportFixture(t)
	for _, name := range []string{"day/scene", "day/scene/red/band", "day/preview"} {
		f.addStream(encodeBatch(generateFile(name, 1)), fleet.InboxPort{}, false)
		f.exportAll()
	}
	if len(f.events) != 3 || path.Dir(f.events[1].Path) != "s3:/imagery/raw/camera" || f.events[2].Path != "s3://imagery/raw/camera/day/preview" {
		t.Errorf("the events are %+v, expected a short name only for the second file", f.events)
	}
}

func TestNoKeyIsTheDirectoryOfAStoredFile(t *testing.T) {
	f := newExportFixture(t)
	for _, name := range []string{"scene/band", "scene"} {
		f.addStream(encodeBatch(generateFile(name, 1)), fleet.InboxPort{}, false)
		f.exportAll()
	}
	if len(f.events) != 2 {
		t.Fatalf("the events are %+v, expected 2", f.events)
	}
	if path.Dir(f.events[0].Path) == path.Clean(f.events[1].Path) {
		t.Errorf("%s hides %s from the listings of MinIO", f.events[1].Path, f.events[0].Path)
	}
}
