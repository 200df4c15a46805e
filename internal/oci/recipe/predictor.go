package recipe

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"io"

	fastflate "github.com/klauspost/compress/flate"
)

const (
	// pgzip compresses segments of this length by themselves, each with the end of the one before as its dictionary.
	segmentBytes    = 1 << 20
	dictionaryBytes = 16 << 10
)

// compressor gets its content in segments.
type compressor = io.WriteCloser

// predictors are the compressors of container tools. A recipe has the index of one, so the list only grows. Their levels are valid.
var predictors = []func(io.Writer) compressor{
	func(output io.Writer) compressor { // skopeo, podman and buildah
		writer, _ := fastflate.NewWriter(output, fastflate.DefaultCompression)
		return &segmentCompressor{Writer: writer, output: output}
	},
	newStandardPredictor(flate.BestSpeed),          // crane, ko and kaniko
	newStandardPredictor(flate.DefaultCompression), // docker, buildkit and oras
	newStandardPredictor(flate.BestCompression),
}

func newStandardPredictor(level int) func(io.Writer) compressor {
	return func(output io.Writer) compressor {
		writer, _ := flate.NewWriter(output, level)
		return writer
	}
}

type segmentCompressor struct {
	*fastflate.Writer
	output     io.Writer
	dictionary []byte
}

func (c *segmentCompressor) Write(segment []byte) (int, error) {
	c.ResetDict(c.output, c.dictionary)
	byteCount, err := c.Writer.Write(segment)
	c.dictionary = bytes.Clone(segment[max(len(segment)-dictionaryBytes, 0):])
	return byteCount, cmp.Or(err, c.Flush())
}

// compressingReader compresses content as its output is read.
type compressingReader struct {
	content    io.Reader
	compressor compressor
	segment    []byte
	output     bytes.Buffer
	isClosed   bool
}

func (r *compressingReader) Read(buffer []byte) (int, error) {
	for r.output.Len() == 0 && !r.isClosed {
		byteCount, err := io.ReadFull(r.content, r.segment)
		if r.isClosed = errors.Is(err, io.EOF); r.isClosed {
			err = r.compressor.Close()
		} else if err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
			_, err = r.compressor.Write(r.segment[:byteCount])
		}
		if err != nil {
			return 0, err
		}
	}
	return r.output.Read(buffer)
}

// prediction has the blocks that a predictor makes of the content. Its methods take offsets that never decrease, and keep an error in reader.
type prediction struct {
	reader  *blockReader
	current *block
}

func newPrediction(predictorIndex int, content *io.SectionReader) *prediction {
	compressed := &compressingReader{content: io.NewSectionReader(content, 0, content.Size()), segment: make([]byte, min(content.Size()+1, segmentBytes))}
	compressed.compressor = predictors[predictorIndex](&compressed.output)
	return &prediction{reader: newBlockReader(compressed), current: &block{header: []byte{0}}}
}

// findBlock returns the block that has the byte at offset, or nil.
func (p *prediction) findBlock(offset int64) *block {
	for p.current.end <= offset {
		if p.current.isFinal() {
			return nil
		}
		next, err := p.reader.readBlock()
		if err != nil {
			return nil
		}
		p.current = next
	}
	return p.current
}

// takeMatches returns the matches that are inside the content from start to end.
func (p *prediction) takeMatches(start, end int64) (matches []match) {
	for offset := start; offset < end && p.findBlock(offset) != nil; offset = p.current.end {
		for ; len(p.current.matches) > 0 && p.current.matches[0].offset < end; p.current.matches = p.current.matches[1:] {
			if found := p.current.matches[0]; found.offset >= start && found.getEnd() <= end {
				matches = append(matches, found)
			}
		}
	}
	return matches
}
