// Package recipe restores a gzip file, byte for byte, from its content and a short recipe.
//
// A compressor finds matches, and then chooses blocks and their Huffman codes. A library's releases change the second step far more
// often than the first. So a recipe names a predictor, which is a known compressor, and has only what the file does otherwise:
//
//	predictor's index, gzip header, blocks, gzip trailer
//	block       its header, and the length of its content; or only an empty header, if both are the predictor's
//	            then, unless it is stored: the count of corrections, corrections
//	correction  bytes since the block's start or the previous correction's end, length, distance
//
// A correction adds a match, which replaces those of the predictor that start inside it. With the length 0 and
// no distance, it only removes one. Numbers are uvarints, and byte strings have a length. The functions keep no state.
package recipe

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

const (
	// A recipe is at most this part of its file, beyond which the file itself takes less airtime than its content and the recipe.
	maxSizeDivisor = 3
	maxRecipeBytes = 64 << 20
	// sampleMatchCount is how many of a file's first matches select its predictor.
	sampleMatchCount = 50_000
	maxHeaderBytes   = 1 << 10
	trailerBytes     = 8
)

var (
	// ErrUnsuitable reports a file for which Build has no recipe.
	ErrUnsuitable = errors.New("no known compressor reproduces the file")
	// ErrMalformed reports a recipe that Build has not made of this content, with these predictors.
	ErrMalformed = errors.New("malformed recipe")
)

// Build returns the recipe for a gzip file and its content, after it has verified that Apply restores the file.
func Build(file, content *io.SectionReader) ([]byte, error) {
	limitBytes, bestIndex := int(min(file.Size()/maxSizeDivisor, maxRecipeBytes)), 0
	bestBytes := math.MaxInt
	for index := range predictors {
		if sample, err := encodeFile(index, file, content, sampleMatchCount, min(limitBytes, bestBytes-1)); err == nil {
			bestIndex, bestBytes = index, len(sample)
		}
	}
	recipe, err := encodeFile(bestIndex, file, content, math.MaxInt, limitBytes)
	expected, actual := sha256.New(), sha256.New()
	if err == nil {
		_, err = io.Copy(expected, io.NewSectionReader(file, 0, file.Size()))
		err = cmp.Or(err, Apply(actual, content, bytes.NewReader(recipe)))
	}
	if err == nil && !bytes.Equal(actual.Sum(nil), expected.Sum(nil)) {
		err = errors.New("it has several members, or an unusual encoding")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsuitable, err)
	}
	return recipe, nil
}

func appendBytes(recipe, data []byte) []byte {
	return append(binary.AppendUvarint(recipe, uint64(len(data))), data...)
}

// readFraming returns the header and the trailer of a gzip file.
func readFraming(file *io.SectionReader) (header, trailer []byte, err error) {
	header, trailer = make([]byte, min(file.Size(), maxHeaderBytes)), make([]byte, trailerBytes)
	_, headerErr := file.ReadAt(header, 0)
	_, trailerErr := file.ReadAt(trailer, file.Size()-trailerBytes)
	rest := bytes.NewReader(header)
	_, err = gzip.NewReader(rest) // It reads no further than the header from an io.ByteReader.
	return header[:len(header)-rest.Len()], trailer, cmp.Or(headerErr, trailerErr, err)
}

// encodeFile stops after the block that reaches maxMatchCount.
func encodeFile(predictorIndex int, file, content *io.SectionReader, maxMatchCount, limitBytes int) ([]byte, error) {
	header, trailer, err := readFraming(file)
	if err != nil {
		return nil, err
	}
	recipe := appendBytes([]byte{byte(predictorIndex)}, header)
	reader, predicted := newBlockReader(io.NewSectionReader(file, int64(len(header)), file.Size()-int64(len(header)))), newPrediction(predictorIndex, content)
	for isFinal := false; !isFinal && maxMatchCount > 0; {
		actual, err := reader.readBlock()
		if err != nil {
			return nil, err
		}
		if recipe = appendBlock(recipe, actual, predicted); len(recipe) > limitBytes {
			return nil, fmt.Errorf("its recipe exceeds %d bytes", limitBytes)
		}
		isFinal, maxMatchCount = actual.isFinal(), maxMatchCount-len(actual.matches)
	}
	return appendBytes(recipe, trailer), predicted.reader.err
}

func appendBlock(recipe []byte, actual *block, predicted *prediction) []byte {
	if expected := predicted.findBlock(actual.start); expected != nil && expected.start == actual.start && expected.end == actual.end && bytes.Equal(expected.header, actual.header) {
		recipe = append(recipe, 0)
	} else {
		recipe = binary.AppendUvarint(appendBytes(recipe, actual.header), uint64(actual.end-actual.start))
	}
	if actual.isStored() {
		return recipe
	}
	corrections, offset := listCorrections(predicted.takeMatches(actual.start, actual.end), actual.matches), actual.start
	recipe = binary.AppendUvarint(recipe, uint64(len(corrections)))
	for _, correction := range corrections {
		if recipe = binary.AppendUvarint(binary.AppendUvarint(recipe, uint64(correction.offset-offset)), uint64(correction.length)); correction.length > 0 {
			recipe = binary.AppendUvarint(recipe, uint64(correction.distance))
		}
		offset = correction.getEnd()
	}
	return recipe
}

func listCorrections(predicted, actual []match) (corrections []match) {
	for _, found := range append(actual, match{offset: math.MaxInt64}) {
		isPredicted := false
		for ; len(predicted) > 0 && predicted[0].offset < found.getEnd(); predicted = predicted[1:] {
			if isPredicted = isPredicted || predicted[0] == found; predicted[0].offset < found.offset {
				corrections = append(corrections, match{offset: predicted[0].offset})
			}
		}
		if !isPredicted && found.length > 0 {
			corrections = append(corrections, found)
		}
	}
	return corrections
}

// applyCorrections reverses listCorrections. Whatever the corrections are, no match of the result starts before the end of the one before.
func applyCorrections(predicted, corrections []match) (matches []match) {
	for end := int64(0); len(predicted)+len(corrections) > 0; {
		var next match
		if len(corrections) == 0 || len(predicted) > 0 && predicted[0].offset < corrections[0].offset {
			next, predicted = predicted[0], predicted[1:]
		} else {
			next, corrections = corrections[0], corrections[1:]
		}
		if next.offset < end {
			continue
		}
		if end = max(next.getEnd(), next.offset+1); next.length > 0 {
			matches = append(matches, next)
		}
	}
	return matches
}

// recipeReader keeps its first error, after which it reads zeros.
type recipeReader struct {
	input *bufio.Reader
	err   error
}

func (r *recipeReader) readNumber(maxValue int64) int64 {
	value, err := binary.ReadUvarint(r.input)
	if err == nil && value > uint64(maxValue) {
		err = fmt.Errorf("a number is %d, expected at most %d", value, maxValue)
	}
	if r.err = cmp.Or(r.err, err); r.err != nil {
		return 0
	}
	return int64(value)
}

func (r *recipeReader) readBytes() []byte {
	data := make([]byte, r.readNumber(maxHeaderBytes))
	_, err := io.ReadFull(r.input, data)
	r.err = cmp.Or(r.err, err)
	return data
}

func (r *recipeReader) readBlock(start, contentBytes int64, predicted *prediction) *block {
	next := &block{header: r.readBytes(), start: start}
	if len(next.header) > 0 {
		next.end = start + r.readNumber(min(contentBytes-start, maxBlockBytes))
	} else if expected := predicted.findBlock(start); expected != nil {
		next.header, next.end = expected.header, expected.end
	} else {
		r.err = cmp.Or(r.err, fmt.Errorf("the predictor has no block at offset %d", start))
	}
	if r.err != nil || next.isStored() {
		return next
	}
	var corrections []match
	for count, offset := r.readNumber(next.end-start), start; count > 0 && r.err == nil; count-- {
		correction := match{offset: offset + r.readNumber(next.end-offset)}
		if correction.length = uint16(r.readNumber(min(next.end-correction.offset, maxMatchBytes))); correction.length > 0 {
			if correction.distance = uint16(r.readNumber(maxDistance)); correction.length < minMatchBytes || correction.distance == 0 {
				r.err = cmp.Or(r.err, fmt.Errorf("a match has the length %d and the distance %d", correction.length, correction.distance))
			}
		}
		corrections, offset = append(corrections, correction), correction.getEnd()
	}
	next.matches = applyCorrections(predicted.takeMatches(start, next.end), corrections)
	return next
}

// Apply writes the gzip file of content and recipe. The caller verifies its digest, because a predictor can differ in another build.
func Apply(output io.Writer, content *io.SectionReader, recipe io.Reader) error {
	input := &recipeReader{input: bufio.NewReader(recipe)}
	predicted := newPrediction(int(input.readNumber(int64(len(predictors)-1))), content)
	writer := &bitWriter{bytes: input.readBytes()}
	var literals []byte
	for offset, isFinal := int64(0), false; !isFinal; {
		next := input.readBlock(offset, content.Size(), predicted)
		if predicted.reader.err != nil {
			return predicted.reader.err
		} else if input.err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, input.err)
		}
		literals = slices.Grow(literals[:0], int(next.end-offset))[:next.end-offset]
		if _, err := io.ReadFull(io.NewSectionReader(content, offset, next.end-offset), literals); err != nil {
			return err
		}
		if err := writer.writeBlock(next, literals); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if offset, isFinal = next.end, next.isFinal(); isFinal {
			writer.alignToByte()
			writer.bytes = append(writer.bytes, input.readBytes()...)
		}
		if _, err := output.Write(writer.bytes); err != nil {
			return err
		}
		writer.bytes = writer.bytes[:0]
	}
	if input.err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, input.err)
	}
	return nil
}
