package encoder

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"

	"github.com/edsrzf/mmap-go"
	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The files in a task's directory, beside its inputs, which are named by their digests.
const (
	taskName = "task"
	bodyName = "body"
	// resultName has Body.Base, or the Content of an image. It is absent if there is no body within task.MaxBytes.
	resultName = "result"
)

// task is the computation of one body or, with Image, of one archive.
type task struct {
	Target Content
	Base   Base `cbor:",omitzero"`
	// MaxBytes limits a delta.
	MaxBytes int64         `cbor:",omitempty"`
	Image    *layout.Image `cbor:",omitempty"`
}

func (t task) listInputs() (digests []fleet.Digest) {
	if t.Image != nil {
		for _, blob := range t.Image.Blobs {
			digest, _ := manifest.ParseDigest(blob.Digest) // It is from a parsed manifest.
			digests = append(digests, digest)
		}
		return digests
	}
	for _, content := range append(t.Base.listContents(), t.Target) {
		digests = append(digests, content.Blob)
	}
	return digests
}

// typicalExpansionFactor estimates the content of an image, from its compressed layers.
const typicalExpansionFactor = 4

func (t task) countInputBytes() int64 {
	if t.Image != nil {
		return typicalExpansionFactor * t.Image.CountBytes()
	}
	return t.Target.Bytes + t.Base.CountBytes()
}

// countDiskBytes covers the blobs, their contents, the extended base and the body.
func (t task) countDiskBytes() uint64 {
	if t.Image != nil {
		return 3*uint64(t.Image.CountBytes()) + uint64(t.Image.GetMaxBytes())
	}
	byteCount := 2*uint64(t.Target.BlobBytes) + uint64(t.Target.Bytes)
	for _, base := range t.Base.listContents() {
		byteCount += uint64(base.BlobBytes) + 3*uint64(base.Bytes)
	}
	return byteCount
}

var errNoDelta = errors.New("no delta is short enough")

// RunTask encodes the task in directory. It maps the inputs from files, so its own memory does not grow with them.
func RunTask(directory string) error {
	var request task
	encoded, readErr := os.ReadFile(filepath.Join(directory, taskName))
	if _, err := wire.Decode(encoded, &request); err != nil {
		return cmp.Or(readErr, err)
	}
	if request.Image != nil {
		result, err := writeArchive(directory, request.Image)
		return cmp.Or(err, os.WriteFile(filepath.Join(directory, resultName), result, 0o600))
	}
	files := &mappedFiles{directory: directory}
	defer files.unmapAll()
	baseDigest, err := files.writeBody(request)
	if errors.Is(err, errNoDelta) {
		return nil
	} else if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, resultName), baseDigest[:], 0o600)
}

// mappedFiles has the temporary files of a task.
type mappedFiles struct {
	directory string
	mappings  []mmap.MMap
}

func (f *mappedFiles) writeBody(request task) (baseDigest fleet.Digest, err error) {
	writeCompressed := func(limitBytes int64, write func(*zstd.Encoder) error) error {
		return writeFile(filepath.Join(f.directory, bodyName), func(output io.Writer) error {
			return protocol.Compress(protocol.LimitWriter(output, limitBytes, errNoDelta), protocol.SelectLevel(request.Target.Bytes), write)
		})
	}
	if request.Base.Blob.IsZero() {
		return baseDigest, writeCompressed(math.MaxInt64, func(encoder *zstd.Encoder) error { return f.copyContent(encoder, request.Target) })
	}
	base, err := f.mapOutput(func(output io.Writer) error { return f.copyContents(output, request.Base.listContents()) })
	if baseDigest = request.Base.Digest; err == nil && request.Base.Entry != "" {
		base, baseDigest, err = findEntry(base, request.Base.Entry)
	}
	if err != nil {
		return baseDigest, err
	}
	target, err := f.mapOutput(func(output io.Writer) error { return f.copyContent(output, request.Target) })
	if err != nil {
		return baseDigest, err
	}
	return baseDigest, writeCompressed(request.MaxBytes, func(encoder *zstd.Encoder) error { return delta.Encode(encoder, base, target, f.joinParts) })
}

func (f *mappedFiles) copyContents(output io.Writer, contents []Content) error {
	for _, content := range contents {
		if err := f.copyContent(output, content); err != nil {
			return err
		}
	}
	return nil
}

// copyContent verifies the content, and writes no more than its stated length.
func (f *mappedFiles) copyContent(output io.Writer, content Content) error {
	input, err := os.Open(filepath.Join(f.directory, content.Blob.String()))
	if err != nil {
		return err
	}
	defer input.Close()
	if err := (protocol.File{Bytes: content.Bytes, Digest: content.Digest}).VerifyContent(func(output io.Writer) error {
		if !content.IsCompressed {
			return protocol.CopyFrom(input)(output)
		}
		return protocol.Decompress(input, func(decompressed io.Reader) error { return protocol.CopyFrom(decompressed)(output) })
	})(output); err != nil {
		return fmt.Errorf("blob %s: %w", content.Blob, err)
	}
	return nil
}

// findEntry returns a file of a batch.
func findEntry(batch []byte, name string) ([]byte, fleet.Digest, error) {
	for input := bytes.NewBuffer(batch); ; {
		entry, err := protocol.ReadMessage[protocol.Receipt](input)
		if err != nil || entry.Status != protocol.StatusOK || entry.Bytes < 0 || entry.Bytes > int64(input.Len()) {
			return nil, fleet.Digest{}, errNoDelta
		}
		if content := input.Next(int(entry.Bytes)); entry.Path == name && entry.Mode.IsRegular() {
			return content, entry.Digest, nil
		}
	}
}

func (f *mappedFiles) joinParts(parts ...[]byte) ([]byte, error) {
	return f.mapOutput(func(output io.Writer) error {
		_, err := (*net.Buffers)(&parts).WriteTo(output)
		return err
	})
}

// mapOutput returns, read-only, what write has written to a new file.
func (f *mappedFiles) mapOutput(write func(io.Writer) error) ([]byte, error) {
	path := filepath.Join(f.directory, fmt.Sprint("mapped-", len(f.mappings)))
	writeErr := writeFile(path, write)
	file, err := os.Open(path)
	if err != nil {
		return nil, cmp.Or(writeErr, err)
	}
	defer file.Close()
	if info, err := file.Stat(); writeErr != nil || err != nil || info.Size() == 0 { // An empty file cannot be mapped.
		return nil, cmp.Or(writeErr, err)
	}
	mapping, err := mmap.Map(file, mmap.RDONLY, 0)
	if err == nil {
		f.mappings = append(f.mappings, mapping)
	}
	return mapping, err
}

func (f *mappedFiles) unmapAll() {
	for _, mapping := range f.mappings {
		_ = mapping.Unmap() // It fails only for an invalid range.
	}
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 256<<10)
	return cmp.Or(write(buffered), buffered.Flush(), file.Close())
}
