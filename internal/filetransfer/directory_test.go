package filetransfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// batchSource is an inbox with one batch, in which each file has its path as its content.
type batchSource struct {
	inbox.Source
	paths      []string
	modifiedAt int64
	stored     []inbox.StoredFile
}

func (s *batchSource) CopyStream(_ context.Context, _ inbox.Stream, output io.Writer) error {
	var batch bytes.Buffer
	for _, name := range s.paths {
		file := protocol.File{Path: name, Bytes: int64(len(name)), Digest: sha256.Sum256([]byte(name))}
		batch.Write(append(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: file, ModifiedAt: s.modifiedAt}), name...))
	}
	batch.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))
	if _, err := output.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusBatch})); err != nil {
		return err
	}
	return protocol.Compress(output, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(&batch)(encoder) })
}

func (s *batchSource) FinishStreams(_ context.Context, _ []inbox.Stream, files []inbox.StoredFile) error {
	s.stored = files
	return nil
}

func requireBatchStored(t *testing.T, destination inbox.Destination, paths ...string) {
	t.Helper()
	source := &batchSource{paths: paths}
	collector := inbox.Collector{Source: source, Destination: destination}
	if _, err := collector.CollectStreams(t.Context(), []inbox.Stream{{Payload: "camera"}}); err != nil || len(source.stored) != len(paths) {
		t.Fatalf("%d files were stored with error %v, expected %d", len(source.stored), err, len(paths))
	}
	for _, file := range source.stored {
		if content, err := os.ReadFile(file.Location); string(content) != file.Path {
			t.Errorf("%s has %q with error %v, expected %q", file.Location, content, err, file.Path)
		}
	}
}

func openTestDirectory(t *testing.T) Directory {
	t.Helper()
	directory, err := OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(directory.Close)
	return directory
}

// racingDirectory has another writer create camera/scene between the check of a name and its creation.
type racingDirectory struct{ Directory }

func (d racingDirectory) CreateFile(ctx context.Context, name string, header protocol.Receipt, content io.Reader) error {
	if name == "camera/scene" {
		_ = d.Directory.CreateFile(ctx, name, header, strings.NewReader("other"))
	}
	return d.Directory.CreateFile(ctx, name, header, content)
}

func TestFileThatAppearsDuringADownloadIsKept(t *testing.T) {
	directory := openTestDirectory(t)
	requireBatchStored(t, racingDirectory{directory}, "scene")
	if content, err := os.ReadFile(directory.GetLocation("camera/scene")); string(content) != "other" {
		t.Errorf("the other writer's file has %q with error %v, expected it to be unchanged", content, err)
	}
}

func TestUnusableNamesGetAFallback(t *testing.T) {
	directory, longName := openTestDirectory(t), strings.Repeat("a", 241)+".tif"
	for _, name := range []string{"calibration", longName} {
		if err := directory.CreateFile(t.Context(), "camera/"+name, protocol.Receipt{}, strings.NewReader("first")); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		requireBatchStored(t, directory, "calibration/dark.bin", longName, "new/"+strings.Repeat("b", 300), "telemetry")
	}
	if names, _ := filepath.Glob(directory.GetLocation("camera") + "/*-*"); len(names) != 3 {
		t.Errorf("the fallback names are %v, expected 3", names)
	}
}

func TestModificationTimePrecedesTheRename(t *testing.T) {
	var header protocol.Receipt
	header.SetModificationTime(time.Unix(0, 0))
	if err := openTestDirectory(t).writeFile("scene", header, strings.NewReader(""), func(root *os.Root, temporaryName, _ string) error {
		info, err := root.Stat(temporaryName)
		if err == nil && info.ModTime().Unix() != 0 {
			t.Errorf("the modification time at the rename is %s, expected the Unix epoch", info.ModTime())
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyARetransmissionIsDeduplicated(t *testing.T) {
	directory := openTestDirectory(t)
	for index, seconds := range []int64{1, 2, 3, 4, 3, 2, 1} {
		collector := inbox.Collector{Source: &batchSource{paths: []string{"valve.log"}, modifiedAt: seconds*1e9 + 1}, Destination: directory}
		_, err := collector.CollectStreams(t.Context(), []inbox.Stream{{Payload: "camera"}})
		if entries, _ := os.ReadDir(directory.GetLocation("camera")); err != nil || len(entries) != min(index+1, 4) {
			t.Fatalf("after %d streams, the directory has %v with error %v, expected %d files", index+1, entries, err, min(index+1, 4))
		}
	}
	if entries, _ := os.ReadDir(directory.GetLocation("")); len(entries) != 1 {
		t.Errorf("the destination has %v, expected only the payload's directory", entries)
	}
}
