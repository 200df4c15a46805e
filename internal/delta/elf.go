package delta

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/zlib"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
)

// This file handles the zlib sections of ELF files. Go's linker compresses debug
// information, so one changed line changes a fifth of a binary's bytes. The delta
// is taken between the inflated sections, and Apply deflates them again.

const (
	// Encode holds the inflated sections of both files in memory, and Apply those of the base.
	maxScannedBytes  = 1 << 30
	maxInflatedBytes = 128 << 20
	maxFileCount     = 10_000
	tarBlockBytes    = 512
)

type zlibSection struct {
	start, end uint64
	inflated   []byte
}

// findZlibSections returns the disjoint sections, in order, of an ELF file or of those in a tar archive.
func findZlibSections(content io.ReaderAt) []zlibSection {
	finder := sectionFinder{budget: io.LimitedReader{N: maxInflatedBytes}}
	blocks, block := bufio.NewReaderSize(io.NewSectionReader(content, 0, maxScannedBytes), 64<<10), make([]byte, tarBlockBytes)
	for offset, fileCount := int64(0), 0; fileCount < maxFileCount; offset += tarBlockBytes {
		byteCount, _ := io.ReadFull(blocks, block)
		if byteCount == 0 {
			break
		}
		if bytes.HasPrefix(block[:byteCount], []byte(elf.ELFMAG)) {
			fileCount++
			finder.addFile(content, offset)
		}
	}
	return finder.sections
}

type sectionFinder struct {
	sections    []zlibSection
	previousEnd uint64
	budget      io.LimitedReader
}

func (f *sectionFinder) addFile(content io.ReaderAt, fileOffset int64) {
	file, err := elf.NewFile(io.NewSectionReader(content, fileOffset, maxScannedBytes))
	if err != nil {
		return
	}
	headerBytes := uint64(binary.Size(elf.Chdr64{}))
	if file.Class == elf.ELFCLASS32 {
		headerBytes = uint64(binary.Size(elf.Chdr32{}))
	}
	for _, header := range file.Sections {
		offset := uint64(fileOffset) + header.Offset
		section := zlibSection{start: offset + headerBytes, end: offset + header.FileSize}
		if header.Flags&elf.SHF_COMPRESSED == 0 || len(f.sections) == math.MaxUint8 ||
			!slices.IsSorted([]uint64{f.previousEnd, section.start, section.end - 1, maxScannedBytes}) {
			continue
		}
		if byteCount, _ := content.ReadAt(make([]byte, 1), int64(section.end-1)); byteCount == 0 {
			continue
		}
		if f.budget.R, err = zlib.NewReader(io.NewSectionReader(content, int64(section.start), int64(section.end-section.start))); err == nil {
			section.inflated, err = io.ReadAll(&f.budget)
		}
		if err == nil {
			f.sections, f.previousEnd = append(f.sections, section), section.end
		}
	}
}

func listInflated(sections []zlibSection) (parts [][]byte) {
	for _, section := range sections {
		parts = append(parts, section.inflated)
	}
	return parts
}

// deflateSection uses the settings of Go's linker.
func deflateSection(output io.Writer, input io.Reader, byteCount int64) error {
	encoder, _ := zlib.NewWriterLevel(output, zlib.BestSpeed) // The level is valid.
	_, err := io.CopyN(encoder, input, byteCount)
	return cmp.Or(err, encoder.Close())
}

// sectionSpan locates an inflated section, which starts SkippedBytes after the previous one.
type sectionSpan struct{ SkippedBytes, InflatedBytes uint32 }

// inflatePair inflates target and extends base, if deflateSection restores any section of target.
func inflatePair(base, target []byte, joinParts func(...[]byte) ([]byte, error)) (_ []byte, _ io.Reader, spans []sectionSpan, err error) {
	baseSections := findZlibSections(bytes.NewReader(base))
	if len(baseSections) == 0 {
		return base, bytes.NewReader(target), nil, nil
	}
	var parts []io.Reader
	var offset uint64
	for _, section := range findZlibSections(bytes.NewReader(target)) {
		var deflated bytes.Buffer
		if deflateSection(&deflated, bytes.NewReader(section.inflated), int64(len(section.inflated))) == nil && bytes.Equal(deflated.Bytes(), target[section.start:section.end]) {
			parts = append(parts, bytes.NewReader(target[offset:section.start]), bytes.NewReader(section.inflated))
			spans, offset = append(spans, sectionSpan{uint32(section.start - offset), uint32(len(section.inflated))}), section.end
		}
	}
	if len(spans) > 0 {
		base, err = joinParts(append(listInflated(baseSections), base)...)
	}
	return base, io.MultiReader(append(parts, bytes.NewReader(target[offset:]))...), spans, err
}

func applyInflated(output io.Writer, base io.ReaderAt, patch io.Reader, spans []sectionSpan) error {
	base = Concatenation{bytes.NewReader(slices.Concat(listInflated(findZlibSections(base))...)), base}
	inflated, writer := io.Pipe()
	applied := make(chan struct{})
	go func() {
		defer close(applied)
		_ = writer.CloseWithError(applyWindows(writer, base, patch))
	}()
	defer func() { <-applied }()
	defer inflated.Close()
	for _, span := range spans {
		_, err := io.CopyN(output, inflated, int64(span.SkippedBytes))
		if err := cmp.Or(err, deflateSection(output, inflated, int64(span.InflatedBytes))); err != nil {
			return fmt.Errorf("%w: restore ELF section: %w", ErrMalformed, err)
		}
	}
	_, err := io.Copy(output, inflated)
	return err
}
