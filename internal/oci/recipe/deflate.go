package recipe

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sort"
)

// This file reads and writes the blocks of RFC 1951 as they are, which compress/flate does not expose.

const (
	typeStored, typeFixed, typeDynamic = 0, 1, 2

	maxCodeBits = 15
	endOfBlock  = 256
	// maxBlockBytes bounds the memory of a block. No common compressor writes one of half that length.
	maxBlockBytes = 16 << 20

	minMatchBytes, maxMatchBytes, maxDistance = 3, 258, 32 << 10
)

var errMalformed = errors.New("malformed or unsupported deflate data")

// valueRange is the meaning of a length or distance symbol.
type valueRange struct{ base, extraBits uint16 }

var (
	lengthRanges    = append(buildRanges(28, 4, minMatchBytes), valueRange{base: maxMatchBytes})
	distanceRanges  = buildRanges(30, 2, 1)
	codeLengthOrder = []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	// repeatRanges has the symbols 16 to 18 of the code lengths.
	repeatRanges         = []valueRange{{3, 2}, {3, 3}, {11, 7}}
	fixedLiteralLengths  = slices.Concat(slices.Repeat([]uint8{8}, 144), slices.Repeat([]uint8{9}, 112), slices.Repeat([]uint8{7}, 24), slices.Repeat([]uint8{8}, 8))
	fixedDistanceLengths = slices.Repeat([]uint8{5}, 32)
)

// buildRanges returns consecutive ranges, whose width doubles after each groupSize of them, except after the first group.
func buildRanges(count, groupSize int, base uint16) (ranges []valueRange) {
	for symbol := range count {
		extraBits := uint16(max(symbol/groupSize-1, 0))
		ranges, base = append(ranges, valueRange{base, extraBits}), base+1<<extraBits
	}
	return ranges
}

// match is a copy of earlier content to offset. All other bytes of a block are literals.
type match struct {
	offset           int64
	length, distance uint16
}

func (m match) getEnd() int64 { return m.offset + int64(m.length) }

// block has the content from start to end. header has its bits up to its symbols or, if it is stored, up to its padding.
type block struct {
	header     []byte
	start, end int64
	matches    []match
}

func (b *block) isFinal() bool { return b.header[0]&1 == 1 }

func (b *block) isStored() bool { return b.header[0]>>1&3 == typeStored }

// code is a Huffman code, with its bits in the order of the stream. An unused symbol has no bits.
type code struct{ value, bitCount uint16 }

func buildCodes(lengths []uint8) []code {
	var counts, nextValues [maxCodeBits + 2]uint16
	for _, length := range lengths {
		counts[length]++
	}
	for length := 1; length < maxCodeBits; length++ {
		nextValues[length+1] = (nextValues[length] + counts[length]) << 1
	}
	codes := make([]code, len(lengths))
	for symbol, length := range lengths {
		if length > 0 {
			codes[symbol] = code{bits.Reverse16(nextValues[length]) >> (16 - length), uint16(length)}
			nextValues[length]++
		}
	}
	return codes
}

// decodingTable maps the next bits to symbol<<4 | bitCount, or to 0.
type decodingTable []uint16

// fillTable reuses the memory of table.
func fillTable(table decodingTable, lengths []uint8) decodingTable {
	table = append(table[:0], make(decodingTable, 1<<slices.Max(lengths))...)
	for symbol, code := range buildCodes(lengths) {
		for index := int(code.value); code.bitCount > 0 && index < len(table); index += 1 << code.bitCount {
			table[index] = uint16(symbol)<<4 | code.bitCount
		}
	}
	return table
}

// bitWriter collects bits in memory.
type bitWriter struct {
	bytes    []byte
	pending  uint64
	bitCount uint16
}

func (w *bitWriter) writeBits(value, bitCount uint16) {
	w.pending |= uint64(value) << w.bitCount
	for w.bitCount += bitCount; w.bitCount >= 8; w.bitCount -= 8 {
		w.bytes, w.pending = append(w.bytes, byte(w.pending)), w.pending>>8
	}
}

func (w *bitWriter) alignToByte() { w.writeBits(0, -w.bitCount%8) }

// blockReader keeps its first error, after which it reads zeros.
type blockReader struct {
	input    *bufio.Reader
	pending  uint64
	bitCount uint16
	err      error
	// copied, unless nil, gets each bit that is consumed.
	copied                      *bitWriter
	offset                      int64
	literalTable, distanceTable decodingTable
}

func newBlockReader(input io.Reader) *blockReader { return &blockReader{input: bufio.NewReader(input)} }

func (r *blockReader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// peekBits returns the next 16 bits, or fewer at the end of the input.
func (r *blockReader) peekBits() uint16 {
	for r.bitCount < 16 && r.err == nil {
		next, err := r.input.ReadByte()
		if errors.Is(err, io.EOF) {
			break
		}
		r.pending, r.bitCount, r.err = r.pending|uint64(next)<<r.bitCount, r.bitCount+8, err
	}
	return uint16(r.pending)
}

func (r *blockReader) readBits(bitCount uint16) uint16 {
	value := r.peekBits() & (1<<bitCount - 1)
	if bitCount > r.bitCount || r.err != nil {
		r.fail(errMalformed)
		return 0
	}
	if r.pending, r.bitCount = r.pending>>bitCount, r.bitCount-bitCount; r.copied != nil {
		r.copied.writeBits(value, bitCount)
	}
	return value
}

func (r *blockReader) readSymbol(table decodingTable) int {
	entry := table[int(r.peekBits())&(len(table)-1)]
	if r.readBits(entry & 15); entry == 0 {
		r.fail(errMalformed)
	}
	return int(entry >> 4)
}

func (r *blockReader) readValue(ranges []valueRange, symbol int) uint16 {
	if symbol >= len(ranges) {
		r.fail(errMalformed)
		return 0
	}
	return ranges[symbol].base + r.readBits(ranges[symbol].extraBits)
}

// readHeader returns the code lengths of a block, or nils for a stored one or after an error.
func (r *blockReader) readHeader() (literalLengths, distanceLengths []uint8) {
	switch r.readBits(3) >> 1 {
	case typeStored:
		return nil, nil
	case typeFixed:
		return fixedLiteralLengths, fixedDistanceLengths
	case typeDynamic:
	default:
		r.fail(errMalformed)
	}
	literalCount, distanceCount, headerLengths := int(r.readBits(5))+257, int(r.readBits(5))+1, make([]uint8, len(codeLengthOrder))
	for _, symbol := range codeLengthOrder[:r.readBits(4)+4] {
		headerLengths[symbol] = uint8(r.readBits(3))
	}
	var lengths []uint8
	for table := fillTable(nil, headerLengths); len(lengths) < literalCount+distanceCount && r.err == nil; {
		switch symbol := r.readSymbol(table); {
		case symbol <= maxCodeBits:
			lengths = append(lengths, uint8(symbol))
		case symbol == 16 && len(lengths) > 0:
			lengths = append(lengths, slices.Repeat(lengths[len(lengths)-1:], int(r.readValue(repeatRanges, 0)))...)
		default:
			lengths = append(lengths, make([]uint8, r.readValue(repeatRanges, symbol-16))...)
		}
	}
	if r.err != nil {
		return nil, nil
	}
	return lengths[:literalCount], lengths[literalCount : literalCount+distanceCount]
}

// readBlock skips the literals, which the content has.
func (r *blockReader) readBlock() (*block, error) {
	header := &bitWriter{}
	r.copied = header
	literalLengths, distanceLengths := r.readHeader()
	next := &block{start: r.offset}
	header.alignToByte()
	if r.copied, next.header = nil, header.bytes; literalLengths == nil {
		r.readBits(r.bitCount % 8)
		length, _ := r.readBits(16), r.readBits(16)
		for range length {
			r.readBits(8)
		}
		r.offset += int64(length)
	} else {
		r.literalTable, r.distanceTable = fillTable(r.literalTable, literalLengths), fillTable(r.distanceTable, distanceLengths)
		r.readSymbols(next)
	}
	next.end = r.offset
	return next, r.err
}

func (r *blockReader) readSymbols(next *block) {
	for symbol := r.readSymbol(r.literalTable); symbol != endOfBlock && r.err == nil; symbol = r.readSymbol(r.literalTable) {
		if symbol < endOfBlock {
			r.offset++
		} else {
			found := match{r.offset, r.readValue(lengthRanges, symbol-endOfBlock-1), r.readValue(distanceRanges, r.readSymbol(r.distanceTable))}
			next.matches, r.offset = append(next.matches, found), found.getEnd()
		}
		if r.offset-next.start > maxBlockBytes {
			r.fail(errMalformed)
		}
	}
}

// writeBlock takes the block's content. Its matches must be valid, in order and inside it. A symbol without a code gives wrong output, but no error.
func (w *bitWriter) writeBlock(next *block, content []byte) error {
	header := newBlockReader(bytes.NewReader(next.header))
	header.copied = w
	literalLengths, distanceLengths := header.readHeader()
	if literalLengths == nil {
		w.alignToByte()
		w.writeBits(uint16(len(content)), 16)
		w.writeBits(^uint16(len(content)), 16)
		w.bytes = append(w.bytes, content...)
		return header.err
	}
	literalCodes, distanceCodes := make([]code, len(fixedLiteralLengths)), make([]code, len(fixedDistanceLengths))
	copy(literalCodes, buildCodes(literalLengths))
	copy(distanceCodes, buildCodes(distanceLengths))
	offset := next.start
	writeLiterals := func(end int64) {
		for _, literal := range content[offset-next.start : end-next.start] {
			w.writeBits(literalCodes[literal].value, literalCodes[literal].bitCount)
		}
	}
	for _, found := range next.matches {
		writeLiterals(found.offset)
		w.writeValue(literalCodes[endOfBlock+1:], lengthRanges, found.length)
		w.writeValue(distanceCodes, distanceRanges, found.distance)
		offset = found.getEnd()
	}
	writeLiterals(next.end)
	w.writeBits(literalCodes[endOfBlock].value, literalCodes[endOfBlock].bitCount)
	return nil
}

func (w *bitWriter) writeValue(codes []code, ranges []valueRange, value uint16) {
	symbol := sort.Search(len(ranges), func(index int) bool { return ranges[index].base > value }) - 1
	w.writeBits(codes[symbol].value, codes[symbol].bitCount)
	w.writeBits(value-ranges[symbol].base, ranges[symbol].extraBits)
}
