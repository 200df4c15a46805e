package delta

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// This file handles the zlib sections of ELF files. Go's linker compresses debug
// information, so one changed line changes a fifth of a binary's bytes. The delta
// is taken between the inflated sections, and Apply deflates them again.

const (
	// maxELFBytes limits such a file, and likewise its inflated sections, which Apply holds in memory.
	maxELFBytes     = 256 << 20
	maxSectionCount = 64
)

type zlibSection struct {
	start, end uint64
	inflated   []byte
}

// findZlibSections returns disjoint sections in file order. A file that is not ELF has none.
func findZlibSections(content []byte) (sections []zlibSection) {
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil || len(content) >= maxELFBytes {
		return nil
	}
	headerBytes := uint64(binary.Size(elf.Chdr64{}))
	if file.Class == elf.ELFCLASS32 {
		headerBytes = uint64(binary.Size(elf.Chdr32{}))
	}
	budget, previousEnd := &io.LimitedReader{N: maxELFBytes}, uint64(0)
	for _, header := range file.Sections {
		section := zlibSection{start: header.Offset + headerBytes, end: header.Offset + header.FileSize}
		if header.Flags&elf.SHF_COMPRESSED == 0 || len(sections) == maxSectionCount ||
			!slices.IsSorted([]uint64{previousEnd, section.start, section.end, uint64(len(content))}) {
			continue
		}
		if budget.R, err = zlib.NewReader(bytes.NewReader(content[section.start:section.end])); err == nil {
			section.inflated, err = io.ReadAll(budget)
		}
		if err == nil {
			sections, previousEnd = append(sections, section), section.end
		}
	}
	return sections
}

// deflateSection uses the settings of Go's linker.
func deflateSection(output io.Writer, input io.Reader, byteCount int64) error {
	encoder, _ := zlib.NewWriterLevel(output, zlib.BestSpeed) // The level is valid.
	_, err := io.CopyN(encoder, input, byteCount)
	return cmp.Or(err, encoder.Close())
}

// sectionSpan locates an inflated section, which starts SkippedBytes after the previous one.
type sectionSpan struct{ SkippedBytes, InflatedBytes uint32 }

func inflateFile(content []byte, sections []zlibSection) (inflated []byte, spans []sectionSpan) {
	var offset uint64
	for _, section := range sections {
		inflated = append(append(inflated, content[offset:section.start]...), section.inflated...)
		spans, offset = append(spans, sectionSpan{uint32(section.start - offset), uint32(len(section.inflated))}), section.end
	}
	return append(inflated, content[offset:]...), spans
}

// inflatePair inflates base and target, if deflateSection restores any section of target.
func inflatePair(base []byte, target io.Reader) ([]byte, io.Reader, []sectionSpan, error) {
	baseSections := findZlibSections(base)
	if len(baseSections) == 0 {
		return base, target, nil, nil
	}
	content, err := io.ReadAll(io.LimitReader(target, maxELFBytes))
	inflated, spans := inflateFile(content, slices.DeleteFunc(findZlibSections(content), func(section zlibSection) bool {
		var deflated bytes.Buffer
		err := deflateSection(&deflated, bytes.NewReader(section.inflated), int64(len(section.inflated)))
		return err != nil || !bytes.Equal(deflated.Bytes(), content[section.start:section.end])
	}))
	if len(spans) > 0 {
		base, _ = inflateFile(base, baseSections)
	}
	return base, io.MultiReader(bytes.NewReader(inflated), target), spans, err
}

func applyInflated(output io.Writer, base io.ReaderAt, patch io.Reader, spans []sectionSpan) error {
	content, err := io.ReadAll(io.NewSectionReader(base, 0, maxELFBytes))
	if err != nil {
		return err
	}
	content, _ = inflateFile(content, findZlibSections(content))
	inflated, writer := io.Pipe()
	applied := make(chan struct{})
	go func() {
		defer close(applied)
		_ = writer.CloseWithError(applyWindows(writer, bytes.NewReader(content), patch))
	}()
	defer func() { <-applied }()
	defer inflated.Close()
	for _, span := range spans {
		_, err := io.CopyN(output, inflated, int64(span.SkippedBytes))
		if err := cmp.Or(err, deflateSection(output, inflated, int64(span.InflatedBytes))); err != nil {
			return fmt.Errorf("%w: restore ELF section: %w", ErrMalformed, err)
		}
	}
	_, err = io.Copy(output, inflated)
	return err
}
