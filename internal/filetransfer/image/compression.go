package image

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
)

const (
	// maxWindowBytes is the largest window that the zstd program writes (--long=31).
	maxWindowBytes = 2 << 30
	// maxDictionaryBytes is the largest dictionary that the xz program writes.
	maxDictionaryBytes = 1536 << 20
	maxMagicBytes      = 6
	zstdMagic          = "\x28\xb5\x2f\xfd"
)

// decodersByMagic maps the first bytes of each compression format to its decoder.
var decodersByMagic = map[string]func(io.Reader) (io.Reader, error){
	"\x1f\x8b":     func(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) },
	"BZh":          func(input io.Reader) (io.Reader, error) { return bzip2.NewReader(input), nil },
	"\xfd7zXZ\x00": func(input io.Reader) (io.Reader, error) { return xz.NewReader(input, maxDictionaryBytes) },
	zstdMagic: func(input io.Reader) (io.Reader, error) {
		// With a concurrency of 1 the decoder has no goroutine, and needs no Close.
		return zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	},
}

// findDecoder returns nil for uncompressed input.
func findDecoder(input *bufio.Reader) func(io.Reader) (io.Reader, error) {
	start, _ := input.Peek(maxMagicBytes)
	if len(start) >= 4 && start[0]&0xf0 == 0x50 && string(start[1:4]) == "\x2a\x4d\x18" { // A skippable frame, with which pzstd starts.
		return decodersByMagic[zstdMagic]
	}
	for magic, newDecoder := range decodersByMagic {
		if bytes.HasPrefix(start, []byte(magic)) {
			return newDecoder
		}
	}
	return nil
}

func readDecompressed(input io.Reader, read func(io.Reader) error) error {
	buffered := bufio.NewReader(input)
	newDecoder := findDecoder(buffered)
	if newDecoder == nil {
		return read(buffered)
	}
	content, err := newDecoder(buffered)
	if err != nil {
		return err
	}
	return read(content)
}

// archiveFile is an uncompressed tar archive. Close removes a temporary one.
type archiveFile struct {
	*os.File
	isTemporary bool
}

func (f archiveFile) Close() error {
	if f.isTemporary {
		defer os.Remove(f.Name())
	}
	return f.File.Close()
}

// openArchive expands a compressed archive to a temporary file, because entries are read out of order.
func openArchive(sourcePath string) (archiveFile, error) {
	file, err := os.Open(sourcePath)
	if err != nil || findDecoder(bufio.NewReader(io.NewSectionReader(file, 0, maxMagicBytes))) == nil {
		return archiveFile{File: file}, err
	}
	defer file.Close()
	expanded := archiveFile{isTemporary: true}
	if expanded.File, err = os.CreateTemp("", "passvpn-image-"); err != nil {
		return expanded, err
	}
	err = readDecompressed(file, func(content io.Reader) error {
		_, err := io.Copy(io.NewOffsetWriter(expanded, 0), content)
		return err
	})
	if errors.Is(err, xz.ErrOptions) {
		err = fmt.Errorf("%w: the file has an xz filter such as --arm64 or --riscv; push it as a file with --raw, or compress an image without that filter", err)
	}
	if err != nil {
		return expanded, cmp.Or(err, expanded.Close())
	}
	return expanded, nil
}
