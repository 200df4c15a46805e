package encoder

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// TestMain makes the test executable its own worker.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == WorkerCommand {
		if err := ServeTask(os.Stdin, os.Args[2]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

func requireResult[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startEncoder(t *testing.T, configure func(*Config)) *Encoder {
	t.Parallel()
	cluster, logger := shardtest.Start(t, shardtest.NewRecords()), slog.New(slog.DiscardHandler)
	config := Config{
		Store:     blob.Start(t.Context(), blob.Config{Shards: cluster.Ground.Node, GetRegistry: cluster.Registry.Load, Clock: cluster, Logger: logger}),
		Directory: t.TempDir(), GetFreeBytes: func() uint64 { return 1 << 40 }, RunWorker: NewProcessRunner(WorkerCommand), Logger: logger,
	}
	configure(&config)
	return requireResult(Start(config))
}

func generateContent(byteCount int, seed byte) []byte {
	content := make([]byte, byteCount)
	requireResult(rand.NewChaCha8([32]byte{seed}).Read(content))
	return content
}

func (e *Encoder) storeContent(t *testing.T, content []byte) Content {
	var compressed bytes.Buffer
	compressErr := protocol.CompressFile(&compressed, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
	digest, byteCount, err := e.Store.PutBlob(t.Context(), 1, &compressed, 0)
	return requireResult(Content{Digest: sha256.Sum256(content), Bytes: int64(len(content)), Blob: digest, BlobBytes: byteCount, IsCompressed: true}, errors.Join(compressErr, err))
}

func TestWorkerProcessWritesADeltaAndLeavesNoFile(t *testing.T) {
	e, base := startEncoder(t, func(*Config) {}), generateContent(100_000, 1)
	content := slices.Insert(slices.Clone(base), 5000, 1, 2, 3)
	body := requireResult(e.EncodeBody(t.Context(), 1, e.storeContent(t, content), Base{Content: e.storeContent(t, base)}))
	var actual bytes.Buffer
	err := protocol.Decompress(requireResult(e.Store.OpenBlob(t.Context(), 1, body.Blob)), func(patch io.Reader) error { return delta.Apply(&actual, bytes.NewReader(base), patch) })
	if err != nil || body.Bytes > 200 || body.Base != sha256.Sum256(base) || !bytes.Equal(actual.Bytes(), content) {
		t.Errorf("the body is %+v, and gives %d bytes with error %v; expected a short delta for the content", body, actual.Len(), err)
	}
	if entries := requireResult(os.ReadDir(e.Directory)); len(entries) > 0 {
		t.Errorf("the directory has %v, expected nothing", entries)
	}
}

func TestContentIsSentWholeUnlessADeltaIsPossibleAndShorter(t *testing.T) {
	for name, test := range map[string]struct {
		configure  func(*Config)
		changeBase func(*testing.T, *Encoder, *Base)
	}{
		"failed worker": {configure: func(c *Config) { c.RunWorker = func(context.Context, string) error { return errors.New("killed") } }},
		"full disk":     {configure: func(c *Config) { c.GetFreeBytes = func() uint64 { return 100_000 } }},
		"unrelated": {changeBase: func(t *testing.T, e *Encoder, base *Base) {
			base.Content = e.storeContent(t, generateContent(100_000, 2))
		}},
		"empty":        {changeBase: func(t *testing.T, e *Encoder, base *Base) { base.Content = e.storeContent(t, nil) }},
		"collected":    {changeBase: func(_ *testing.T, _ *Encoder, base *Base) { base.Blob[0]++ }},
		"too long":     {changeBase: func(_ *testing.T, _ *Encoder, base *Base) { base.Bytes-- }},
		"no directory": {changeBase: func(_ *testing.T, _ *Encoder, base *Base) { base.Entry = "main" }},
	} {
		t.Run(name, func(t *testing.T) {
			e := startEncoder(t, func(config *Config) {
				if test.configure != nil {
					test.configure(config)
				}
			})
			content, base := e.storeContent(t, generateContent(100_001, 1)), Base{Content: e.storeContent(t, generateContent(100_000, 1))}
			if test.changeBase != nil {
				test.changeBase(t, e, &base)
			}
			if body, err := e.EncodeBody(t.Context(), 1, content, base); err != nil || body != (Body{Blob: content.Blob, Bytes: content.BlobBytes}) {
				t.Errorf("the body is %+v with error %v, expected the content's own blob", body, err)
			}
		})
	}
}

func TestImageIsPackedAsItIsIfItsLayersCannotBeExpanded(t *testing.T) {
	image := ocitest.NewImage("amd64", ocitest.NewLayer(ocitest.GenerateText(1, 1<<20)))
	layerBytes := image.Children[1].Size
	for freeBytes, isExpanded := range map[int64]bool{1 << 40: true, 10 * layerBytes: false} {
		t.Run(fmt.Sprint(freeBytes), func(t *testing.T) {
			e := startEncoder(t, func(config *Config) { config.GetFreeBytes = func() uint64 { return uint64(freeBytes) } })
			for _, node := range append(slices.Clone(image.Children), image) {
				_, _, err := e.Store.PutBlob(t.Context(), 1, bytes.NewReader(node.Content), 0)
				requireResult(0, err)
			}
			root := oci.Entry{Digest: sha256.Sum256(image.Content), Bytes: image.Size, MediaType: image.MediaType}
			if content := requireResult(e.PackImage(t.Context(), 1, ArchiveRequest{Image: oci.Image{Root: root}})); content.Bytes > 1<<20 != isExpanded || content.Bytes < layerBytes {
				t.Errorf("the archive has %d bytes for a layer of %d", content.Bytes, layerBytes)
			}
		})
	}
}

func FuzzFindEntry(f *testing.F) {
	f.Add(append(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "main", Bytes: 4}}), "text"...))
	f.Fuzz(func(t *testing.T, batch []byte) {
		if content, _, err := findEntry(batch, "main"); err == nil && !bytes.Contains(batch, content) || err != nil && !errors.Is(err, errNoDelta) {
			t.Errorf("the entry is %q with error %v, expected a part of the batch or errNoDelta", content, err)
		}
	})
}

func TestUncompressedContentIsSentWholeWithoutDiskSpace(t *testing.T) {
	e := startEncoder(t, func(config *Config) { config.GetFreeBytes = func() uint64 { return 0 } })
	content := generateContent(600_000, 1)
	digest, byteCount, err := e.Store.PutBlob(t.Context(), 1, bytes.NewReader(content), 0)
	if err != nil {
		t.Fatal(err)
	}
	body := requireResult(e.EncodeBody(t.Context(), 1, Content{Digest: digest, Bytes: byteCount, Blob: digest, BlobBytes: byteCount}, Base{}))
	var actual bytes.Buffer
	err = protocol.Decompress(requireResult(e.Store.OpenBlob(t.Context(), 1, body.Blob)), func(input io.Reader) error { return protocol.CopyFrom(input)(&actual) })
	if err != nil || !body.Base.IsZero() || !bytes.Equal(actual.Bytes(), content) {
		t.Errorf("the body %+v gives %d bytes and error %v, expected the content", body, actual.Len(), err)
	}
}
